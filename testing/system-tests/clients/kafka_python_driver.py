"""Drives kafka-python as README.md describes."""

import logging
import sys
import threading
import time

from kafka import ConsumerRebalanceListener, KafkaConsumer, KafkaProducer

SETTING_NAMES = {
    "sasl.username": "sasl_plain_username",
    "sasl.password": "sasl_plain_password",
    "ssl.ca.location": "ssl_cafile",
}


class RebalancePrinter(ConsumerRebalanceListener):
    def on_partitions_assigned(self, assigned):
        print_partitions("Assigned", assigned)

    def on_partitions_revoked(self, revoked):
        print_partitions("Revoked", revoked)


def print_partitions(event, partitions):
    print(f"{event}:{','.join(str(p.partition) for p in partitions)}", flush=True)


def print_record(value, position):
    # One write, because the callback of a completed send runs on the caller's thread.
    print(f"Partition:{position.partition}\tOffset:{position.offset}\t{value}\n", end="", flush=True)


def produce_records(topic, settings):
    producer = KafkaProducer(acks="all", enable_idempotence=True, **settings)
    futures = []
    for line in sys.stdin:
        key, value = line.rstrip("\n").split("\t")
        futures.append(producer.send(topic, value.encode(), key.encode()).add_callback(print_record, value))
    for future in futures:
        future.get()
    producer.close()


def produce_transactions(topic, settings):
    producer = KafkaProducer(**settings)
    producer.init_transactions()
    producer.begin_transaction()
    for line in sys.stdin:
        key, value = line.rstrip("\n").split("\t")
        if key == "commit":
            # It sends no offset: 2.3.0 hangs at any error in a TxnOffsetCommit response.
            time.sleep(2)
            producer.commit_transaction()
            print(f"Committed:{value}", flush=True)
            producer.begin_transaction()
        else:
            print_record(value, producer.send(topic, value.encode(), key.encode()).get())
    producer.close()


def consume_records(topic, settings):
    consumer = KafkaConsumer(auto_offset_reset="earliest", **settings)
    consumer.subscribe([topic], listener=RebalancePrinter())
    input_reader = threading.Thread(target=sys.stdin.read, daemon=True)
    input_reader.start()
    while input_reader.is_alive():
        for records in consumer.poll(timeout_ms=1000).values():
            for record in records:
                print_record(record.value.decode(), record)
    consumer.close()


def parse_settings(arguments):
    pairs = (argument.split("=", 1) for argument in arguments)
    return {SETTING_NAMES.get(key, key.replace(".", "_")): value for key, value in pairs}


if __name__ == "__main__":
    logging.basicConfig(level=logging.WARNING)
    run_mode = {"produce": produce_records, "transact": produce_transactions, "consume": consume_records}[sys.argv[1]]
    run_mode(sys.argv[2], parse_settings(sys.argv[3:]))
