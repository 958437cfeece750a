"""Drives confluent-kafka, and so librdkafka, as README.md describes."""

import sys
import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition


def print_record(message):
    print(f"Partition:{message.partition()}\tOffset:{message.offset()}\t{message.value().decode()}", flush=True)


def produce_records(topic, settings, input_ended):
    producer = Producer(settings)

    def handle_delivery(error, message):
        if error:
            raise KafkaException(error)
        # librdkafka knows no offset for a batch that only a later acknowledgement confirmed.
        if message.offset() is not None:
            print_record(message)

    def send_input():
        for line in sys.stdin:
            key, value = line.rstrip("\n").split("\t")
            producer.produce(topic, value, key, on_delivery=handle_delivery)
        input_ended.set()

    threading.Thread(target=send_input, daemon=True).start()
    while not input_ended.is_set():
        producer.poll(0.1)
    producer.flush()


def produce_transactions(topic, settings, _):
    producer = Producer(settings)
    consumer = Consumer({"group.id": topic, "log_level": 0})
    group_metadata = consumer.consumer_group_metadata()
    consumer.close()
    producer.init_transactions()
    producer.begin_transaction()
    for line in sys.stdin:
        key, value = line.rstrip("\n").split("\t")
        if key == "commit":
            producer.send_offsets_to_transaction([TopicPartition(topic, 0, int(value))], group_metadata)
            time.sleep(2)
            producer.commit_transaction()
            print(f"Committed:{value}", flush=True)
            producer.begin_transaction()
        else:
            producer.produce(topic, value, key, on_delivery=lambda _, message: print_record(message))
            producer.flush()


def consume_records(topic, settings, input_ended):
    def create_listener(event):
        return lambda _, partitions: print(f"{event}:{','.join(str(p.partition) for p in partitions)}", flush=True)

    consumer = Consumer({"auto.offset.reset": "earliest", **settings})
    consumer.subscribe(
        [topic],
        on_assign=create_listener("Assigned"),
        on_revoke=create_listener("Revoked"),
        on_lost=create_listener("Lost"),
    )
    threading.Thread(target=lambda: (sys.stdin.read(), input_ended.set()), daemon=True).start()
    while not input_ended.is_set():
        message = consumer.poll(0.1)
        if message is not None and message.error():
            raise KafkaException(message.error())
        if message is not None:
            print_record(message)
    consumer.close()


def copy_records(topic, settings, _):
    """Any exception ends the process, whose next instance continues from the committed offsets."""
    output_topic = settings.pop("group.id")
    producer = Producer({"transaction.timeout.ms": 10000, **settings})
    del settings["transactional.id"]
    group_settings = {"group.id": output_topic, "session.timeout.ms": 6000, "heartbeat.interval.ms": 500}
    consumer = Consumer({"auto.offset.reset": "earliest", "enable.auto.commit": False, **group_settings, **settings})
    producer.init_transactions()
    messages = []
    # The next owner of a revoked partition reads its uncommitted messages again.
    consumer.subscribe([topic], on_revoke=lambda *_: messages.clear())
    while True:
        message = consumer.poll(0 if messages else 0.1)
        if message is not None and not message.error():
            messages.append(message)
        elif messages:
            producer.begin_transaction()
            for message in messages:
                producer.produce(output_topic, message.value(), message.key())
            end_offsets = {message.partition(): message.offset() + 1 for message in messages}
            offsets = [TopicPartition(topic, index, offset) for index, offset in end_offsets.items()]
            producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata())
            producer.commit_transaction()
            messages.clear()


if __name__ == "__main__":
    modes = {"produce": produce_records, "transact": produce_transactions, "consume": consume_records, "copy": copy_records}
    run_mode = modes[sys.argv[1]]
    run_mode(sys.argv[2], dict(argument.split("=", 1) for argument in sys.argv[3:]), threading.Event())
