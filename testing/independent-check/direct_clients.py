"""Clients that ignore metadata and ask every broker all the time, so that a deposed or cut-off leader is always tested."""

import itertools
import time
from contextlib import suppress

from broker_connection import EARLIEST_TIMESTAMP, LATEST_TIMESTAMP, BrokerConnection, RequestError
from cluster import BROKER_IDS

DIRECT_TOPIC = "direct"
DIRECT_ASSIGNMENTS = {f"{DIRECT_TOPIC}:{index}": [(index + step) % 6 + 1 for step in range(3)] for index in range(6)}
DIRECT_GROUP = "direct"
COMMITTED_PARTITION = "stock:0"
_unique_numbers = itertools.count()


def attempt_request(history, kind, connection, send_request, **fields):
    """Records a request that may take effect even if it fails. Returns whether it was acknowledged."""
    start = time.monotonic()
    result = error = None
    try:
        result = send_request()
    except RequestError as request_error:
        error = str(request_error)
    history.record_event(kind, start=start, broker_id=connection.broker_id, offset=result, error=error, **fields)
    return error is None


def write_record(history, connection, partition):
    number = next(_unique_numbers)
    value = f"direct/{number}"
    acks = 1 if number % 4 == 0 else -1
    return attempt_request(
        history, "write", connection, lambda: connection.write_record(partition, value, acks), partition=partition, value=value)


def read_records(history, connection, partition, offset):
    start = time.monotonic()
    records = connection.read_records(partition, offset)
    history.record_event("read", start=start, client="direct", broker_id=connection.broker_id, partition=partition, records=records)
    return records


def create_topic(history, connection):
    """Returns the name of the new topic, or None if its creation was not acknowledged."""
    topic = f"change-{next(_unique_numbers)}"
    return topic if attempt_request(history, "create", connection, lambda: connection.create_topic(topic, 1), topic=topic) else None


def run_writer(history, stop_event, broker_id, partition):
    connection = BrokerConnection(broker_id)
    while not stop_event.wait(0.03 if write_record(history, connection, partition) else 0.15):
        pass


def run_reader(history, stop_event, broker_id, partition):
    connection = BrokerConnection(broker_id)
    fields = {"broker_id": broker_id, "partition": partition}
    next_offset = 0
    while not stop_event.wait(0.25):
        for kind, timestamp in (("end_offset", LATEST_TIMESTAMP), ("start_offset", EARLIEST_TIMESTAMP)):
            with suppress(RequestError):
                start = time.monotonic()
                offset = connection.query_offset(partition, timestamp)
                history.record_event(kind, start=start, offset=offset, **fields)
                next_offset = max(next_offset, offset - 50 if kind == "end_offset" else offset)
        with suppress(RequestError):
            next_offset += len(read_records(history, connection, partition, next_offset))


def run_metadata_reader(history, stop_event, broker_id):
    connection = BrokerConnection(broker_id)
    for iteration in itertools.count():
        if stop_event.wait(0.25):
            return
        with suppress(RequestError):
            start = time.monotonic()
            partitions = connection.describe_partitions([DIRECT_TOPIC])
            history.record_event("leaders", start=start, broker_id=broker_id, partitions=partitions)
            if iteration % 8 == 0:
                topics = [name.split(":")[0] for name in connection.describe_partitions() if name.startswith("change-")]
                history.record_event("topics", start=start, broker_id=broker_id, topics=topics, is_final=False)


def run_commit_reader(history, stop_event, broker_id, groups):
    connection = BrokerConnection(broker_id)
    while not stop_event.wait(0.2):
        for group in groups:
            with suppress(RequestError):
                start = time.monotonic()
                offset = connection.fetch_committed_offset(group, COMMITTED_PARTITION)
                history.record_event("committed_offset", start=start, broker_id=broker_id, group=group, offset=offset)


def run_committer(history, stop_event):
    """Commits rising offsets, one at a time, and tries the next broker after each failure."""
    connections = itertools.cycle(map(BrokerConnection, BROKER_IDS))
    connection = next(connections)
    while not stop_event.wait(0.05):
        offset = next(_unique_numbers)
        try:
            connection.commit_offset(DIRECT_GROUP, COMMITTED_PARTITION, offset)
            history.record_event("commit", group=DIRECT_GROUP, offset=offset)
        except RequestError:
            connection = next(connections)


def run_administrator(history, stop_event):
    """Creates topics through each broker in turn, and later deletes most of them."""
    topics = []
    for iteration, connection in enumerate(itertools.cycle(map(BrokerConnection, BROKER_IDS))):
        if stop_event.wait(0.5):
            return
        if (topic := create_topic(history, connection)) and iteration % 7 != 0:
            topics.append(topic)
        if len(topics) > 30:
            topic = topics.pop(0)
            attempt_request(history, "delete", connection, lambda: connection.delete_topic(topic), topic=topic)
