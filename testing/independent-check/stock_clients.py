"""librdkafka clients with default timeouts: an idempotent producer, and a consumer group of each protocol."""

import itertools
import random
import time

from confluent_kafka import Consumer, Producer

from cluster import BROKER_IDS, CLIENT_PORT
from direct_clients import COMMITTED_PARTITION, DIRECT_TOPIC
from network import get_address

STOCK_TOPIC = "stock"
STOCK_PARTITION_COUNT = 48
COMPACTED_TOPIC = "compacted"
COMPACTED_PARTITION_COUNT = 6
COMPACTED_TOPIC_SETTINGS = [("cleanup.policy", "compact"), ("segment.ms", "1"), ("min.cleanable.dirty.ratio", "0.05"),
                            ("delete.retention.ms", "3000")]
GROUP_PROTOCOLS = ["classic", "consumer"]
BOOTSTRAP_SERVERS = ",".join(f"{get_address(broker_id)}:{CLIENT_PORT}" for broker_id in BROKER_IDS)


def build_configuration(history, client):
    def record_error(error):
        if error.fatal():
            history.record_event("client_error", client=client, error=str(error))

    return {"bootstrap.servers": BOOTSTRAP_SERVERS, "client.id": client, "error_cb": record_error, "log_level": 0}


def run_producer(history, stop_event, client, seed):
    """Sends up to 250 records/s, with a Zipf distribution over the partitions."""
    generator = random.Random(f"{seed}/{client}")
    producer = Producer({**build_configuration(history, client), "enable.idempotence": True, "acks": "all"})
    weights = [1 / rank**1.5 for rank in range(1, STOCK_PARTITION_COUNT + 1)]
    sequence = 0

    def send_record(index, value):
        start = time.monotonic()

        def record_delivery(error, message):
            # librdkafka reports no offset for a batch that it takes as acknowledged because a later one was.
            offset = message.offset() if not error and (message.offset() or 0) >= 0 else None
            history.record_event("write", start=start, broker_id=None, partition=f"{STOCK_TOPIC}:{index}", value=value,
                                 offset=offset, error=error and str(error))
            if error:
                history.record_event("client_error", client=client, error=str(error))

        size_bytes = 100_000 if generator.random() < 0.001 else 100
        producer.produce(STOCK_TOPIC, value.ljust(size_bytes), partition=index, on_delivery=record_delivery)

    while not stop_event.wait(0.02):
        for index in generator.choices(range(STOCK_PARTITION_COUNT), weights, k=5):
            sequence += 1
            send_record(index, f"{client}/{sequence}")
        producer.poll(0)
    flush_producer(history, producer, client)


def run_keyed_producer(history, stop_event, seed):
    """Sends 100 updates/s to the compacted topic, with a Zipf distribution over 3,000 keys. A third are tombstones."""
    client = "keyed-producer"
    generator = random.Random(f"{seed}/{client}")
    producer = Producer({**build_configuration(history, client), "enable.idempotence": True, "compression.type": "gzip"})
    cumulative_weights = list(itertools.accumulate(1 / rank for rank in range(1, 3001)))
    sequences = itertools.count()

    def send_update(key, sequence, value):
        def record_delivery(error, _):
            history.record_event("update", key=key, sequence=sequence, value=value)
            if error:
                history.record_event("client_error", client=client, error=str(error))

        producer.produce(COMPACTED_TOPIC, value, key, on_delivery=record_delivery)

    while not stop_event.wait(0.05):
        for key, sequence in zip(generator.choices(range(3000), cum_weights=cumulative_weights, k=5), sequences):
            send_update(str(key), sequence, None if generator.random() < 1 / 3 else str(sequence))
        producer.poll(0)
    flush_producer(history, producer, client)


def flush_producer(history, producer, client):
    if pending_count := producer.flush(90):
        history.record_event("client_error", client=client, error=f"pending_count={pending_count} after flush")


def run_consumer(history, stop_event, protocol):
    """Reads in the group named `protocol` until `stop_event` is set and no record has arrived for 10 s."""

    def record_commit(error, partitions):
        for partition in partitions:
            is_recorded = f"{partition.topic}:{partition.partition}" == COMMITTED_PARTITION and partition.offset >= 0
            if is_recorded and not error and not partition.error:
                history.record_event("commit", group=protocol, offset=partition.offset)

    consumer = Consumer({**build_configuration(history, protocol), "group.id": protocol, "group.protocol": protocol,
                         "auto.offset.reset": "earliest", "auto.commit.interval.ms": 500, "on_commit": record_commit})
    consumer.subscribe([STOCK_TOPIC, DIRECT_TOPIC], on_revoke=lambda *_: history.record_event("revocation", group=protocol))
    last_read_time = time.monotonic()
    while not stop_event.is_set() or time.monotonic() - last_read_time < 10:
        records = {}
        for message in consumer.consume(5000, 0.3):
            if not message.error():
                record = (message.offset(), message.value().decode().rstrip(), message.leader_epoch())
                records.setdefault(f"{message.topic()}:{message.partition()}", []).append(record)
                last_read_time = time.monotonic()
        for partition, partition_records in records.items():
            history.record_event("read", client=protocol, broker_id=None, partition=partition, records=partition_records)
    consumer.close()
