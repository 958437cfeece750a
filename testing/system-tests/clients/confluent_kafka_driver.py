"""Drives confluent-kafka, and so librdkafka, as README.md describes."""

import sys
import threading

from confluent_kafka import Consumer, KafkaException, Producer


def print_record(message):
    print(f"Partition:{message.partition()}\tOffset:{message.offset()}\t{message.value().decode()}", flush=True)


def produce_records(topic, settings, input_ended):
    producer = Producer(settings)
    if "transactional.id" in settings:
        producer.init_transactions()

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


if __name__ == "__main__":
    run_mode = {"produce": produce_records, "consume": consume_records}[sys.argv[1]]
    run_mode(sys.argv[2], dict(argument.split("=", 1) for argument in sys.argv[3:]), threading.Event())
