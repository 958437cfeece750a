"""Thousands of idempotent producers that resend old batches, and a reader of their records at random offsets."""

import random
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass

from broker_connection import BrokerConnection, RequestError, build_batch
from cluster import BROKER_IDS

RETRY_TOPIC = "retry"
RETRY_PARTITION_COUNT = 72


@dataclass
class Batch:
    sequence: int
    first_send_time: float
    send_count: int = 0
    is_acknowledged: bool = False


def find_led_indexes(connection):
    """Returns the indexes of the partitions of RETRY_TOPIC that the broker leads according to itself."""
    partitions = connection.describe_partitions([RETRY_TOPIC])
    return [int(name.split(":")[1]) for name, fields in partitions.items() if fields[0] == connection.broker_id]


def choose_batch(generator, batches):
    """Returns the last of one producer's `batches` in a partition if it is unacknowledged, and otherwise an old or a new one."""
    if batches and not batches[-1].is_acknowledged:
        return batches[-1]
    if batches and generator.random() < 0.4:
        return generator.choice(batches[-generator.choice([5, 8, 100]):])
    batches.append(Batch(len(batches), time.monotonic()))
    return batches[-1]


def send_batches(history, connection, generator, producer_id, batches_by_index):
    batches = {index: choose_batch(generator, batches_by_index[index]) for index in find_led_indexes(connection)}
    if not batches:
        return
    values = {index: f"producer-{producer_id}/{batch.sequence + 1}" for index, batch in batches.items()}
    results = {}
    with suppress(RequestError):
        results = connection.write_batches(RETRY_TOPIC, {
            index: build_batch(values[index], producer_id=producer_id, producer_epoch=0, base_sequence=batch.sequence)
            for index, batch in batches.items()})
    for index, batch in batches.items():
        error_code, offset = results.get(index, (None, None))
        # The broker that answers a retry need not have led when the batch was stored, so the event names none.
        history.record_event(
            "write", start=batch.first_send_time, broker_id=None, partition=f"{RETRY_TOPIC}:{index}", value=values[index], offset=offset,
            error=None if error_code == 0 else f"error_code={error_code}", error_code=error_code, send_count=batch.send_count,
            later_batch_count=len(batches_by_index[index]) - 1 - batch.sequence, sent_to=connection.broker_id)
        batch.send_count += 1
        batch.is_acknowledged |= error_code == 0


def run_producers(history, stop_event, seed):
    """Each request is from a new producer, one of the first 20 or any other, and has a batch for each partition of one leader."""
    generator = random.Random(seed)
    connections = [BrokerConnection(broker_id) for broker_id in BROKER_IDS]
    producers = []
    while not stop_event.wait(0.05):
        with suppress(RequestError):
            if not producers or generator.random() < 0.4:
                connection = generator.choice(connections)
                producers.append((connection.create_producer_id(), defaultdict(list), connection))
                producer_id, batches_by_index, _ = producers[-1]
            else:
                producer_id, batches_by_index, connection = generator.choice(generator.choice([producers[:20], producers]))
                connection = generator.choice([connection, generator.choice(connections)])
            send_batches(history, connection, generator, producer_id, batches_by_index)


def run_backlog_reader(history, stop_event, seed):
    generator = random.Random(seed)
    connections = [BrokerConnection(broker_id) for broker_id in BROKER_IDS]
    high_watermarks = defaultdict(int)
    while not stop_event.wait(0.1):
        connection = generator.choice(connections)
        with suppress(RequestError):
            offsets = {index: generator.randint(0, high_watermarks[index]) for index in find_led_indexes(connection)}
            limits = generator.choice([1, 300, 300, 2000]), generator.choice([1, 2000, 1 << 20])
            for index, (error_code, high_watermark, records) in connection.read_partitions(RETRY_TOPIC, offsets, *limits).items():
                high_watermarks[index] = max(high_watermarks[index], high_watermark)
                history.record_event("backlog_read", broker_id=connection.broker_id, partition=f"{RETRY_TOPIC}:{index}",
                                     offset=offsets[index], error_code=error_code, records=records)
