"""Checks that no answer was wrong. Each yields one item per case: None if the promise held, and otherwise a description."""

import bisect
import itertools
from collections import Counter

from history import group_by

OFFSET_OUT_OF_RANGE = 1
OUT_OF_ORDER_SEQUENCE_NUMBER = 45
DUPLICATE_SEQUENCE_NUMBER = 46
UNKNOWN_PRODUCER_ID = 59
REMEMBERED_BATCH_COUNT = 5


def select_acknowledged(events):
    return [event for event in events if event.error is None]


def build_floor_function(timed_values):
    """Returns a function from a time to the highest value of `timed_values`, (time, value) pairs, before it, or -1."""
    timed_values = sorted(timed_values)
    times = [time for time, _ in timed_values]
    maxima = [-1, *itertools.accumulate((value for _, value in timed_values), max)]
    return lambda time: maxima[bisect.bisect_left(times, time)]


def get_deletion_limits(history):
    """Returns the offset below which each partition may have lost records to DeleteRecords."""
    requests = group_by(history["delete_records"], "partition")
    return Counter({partition: max(event.requested_offset for event in events) for partition, events in requests.items()})


def check_presence(history, records):
    """Looks for each of `records`, (partition, offset or None, value), in every final read of its partition."""
    deletion_limits = get_deletion_limits(history)
    logs = {
        partition: [(log.broker_id, {value: offset for offset, value, _ in log.records}) for log in events]
        for partition, events in group_by(history["final_log"], "partition").items()
    }
    for partition, offset, value in records:
        if offset is None or offset >= deletion_limits[partition]:
            found = {broker_id: offsets.get(value) for broker_id, offsets in logs.get(partition, [])}
            is_present = found and None not in found.values() and (offset is None or set(found.values()) == {offset})
            yield None if is_present else f"{value} had offset={offset} in {partition}; final offsets by broker: {found}"


def check_acknowledged_records_survive(history):
    return check_presence(history, ((write.partition, write.offset, write.value) for write in select_acknowledged(history["write"])))


def check_read_records_survive(history):
    return check_presence(history, ((read.partition, offset, value) for read in history["read"] for offset, value, _ in read.records))


def check_logs_have_no_gap_or_unsent_record(history):
    sent = {(write.partition, write.value) for write in history["write"]}
    for log in history["final_log"]:
        is_contiguous = [record[0] for record in log.records] == list(range(log.start_offset, log.end_offset))
        unsent_values = [value for _, value, _ in log.records if (log.partition, value) not in sent]
        yield None if is_contiguous and not unsent_values else (
            f"{log.partition} on broker {log.broker_id}: is_contiguous={is_contiguous} unsent_values={unsent_values[:3]}")


def check_records_are_stored_once_in_order(history):
    for log in history["final_log"]:
        values, last_sequences = set(), Counter()
        for offset, value, _ in log.records:
            client, sequence = value.split("/")
            is_in_order = client == "direct" or int(sequence) > last_sequences[client]
            yield None if is_in_order and value not in values else f"{value} is repeated or late at offset={offset} of {log.partition}"
            values.add(value)
            last_sequences[client] = int(sequence)


def check_retries_get_original_offset(history):
    """check_acknowledged_records_survive compares the offsets. This checks the errors that a batch without a gap must not get."""
    for write in history["write"]:
        if hasattr(write, "later_batch_count"):
            is_forgotten = write.error_code == OUT_OF_ORDER_SEQUENCE_NUMBER and write.later_batch_count < REMEMBERED_BATCH_COUNT
            yield str(write) if is_forgotten or write.error_code in (DUPLICATE_SEQUENCE_NUMBER, UNKNOWN_PRODUCER_ID) else None


def check_backlog_reads_match_final_log(history):
    """Each read starts at or below a high watermark that a broker has reported, in a log from which nothing is deleted."""
    logs = {log.partition: log for log in history["final_log"]}
    for read in history["backlog_read"]:
        log = logs.get(read.partition)
        expected_records = log and log.records[read.offset - log.start_offset:][:len(read.records)]
        yield None if read.records == expected_records and read.error_code != OFFSET_OUT_OF_RANGE else str(read)


def check_compaction_keeps_last_values(history):
    """All updates come from one idempotent producer, and a failed one is a client error, so each key's last update counts."""
    expected_values = {update.key: update.value for update in sorted(history["update"], key=lambda update: update.sequence)}
    for read_index, logs in (group_by(history["final_compacted_log"], "read_index") or {0: []}).items():
        values = {key: value for log in logs for _, key, value in log.records}
        for key in expected_values.keys() | values.keys():
            yield None if values.get(key) == expected_values.get(key) else (
                f"key={key} has value={values.get(key)} instead of {expected_values.get(key)} in final read {read_index}")


def check_one_leader_per_epoch(history):
    epochs = {(log.partition, value): epoch for log in history["final_log"] for _, value, epoch in log.records}
    claims = [(write.partition, epochs.get((write.partition, write.value)), write.broker_id)
              for write in select_acknowledged(history["write"]) if write.broker_id is not None]
    claims += [(partition, epoch, leader_id) for event in history["leaders"]
               for partition, (leader_id, epoch, *_) in event.partitions.items() if leader_id >= 0]
    leader_ids = {}
    for partition, epoch, broker_id in claims:
        if epoch is not None:
            leader_id = leader_ids.setdefault((partition, epoch), broker_id)
            yield None if leader_id == broker_id else f"brokers {leader_id} and {broker_id} led {partition} in leader_epoch={epoch}"


def build_offset_floors(history):
    """Returns, by partition, the function from a time to the highest offset that had been acknowledged or read."""
    timed_offsets = {}
    for write in select_acknowledged(history["write"]):
        if write.offset is not None:
            timed_offsets.setdefault(write.partition, []).append((write.end, write.offset))
    for read in history["read"]:
        if read.records:
            timed_offsets.setdefault(read.partition, []).append((read.end, read.records[-1][0]))
    return {partition: build_floor_function(pairs) for partition, pairs in timed_offsets.items()}


def check_offsets_exceed_floor(history, events):
    floors = build_offset_floors(history)
    for event in events:
        floor = floors[event.partition](event.start) if event.partition in floors else -1
        yield None if event.offset > floor else f"offset={floor} was committed before {event}"


def check_deposed_leader_acknowledges_nothing(history):
    """A deposed leader would assign an offset at or below one that its successor had already acknowledged."""
    return check_offsets_exceed_floor(history, [write for write in select_acknowledged(history["write"]) if write.offset is not None])


def check_end_offsets_are_current(history):
    return check_offsets_exceed_floor(history, history["end_offset"])


def check_start_offsets_are_current(history):
    deletion_limits = get_deletion_limits(history)
    deletions = group_by(select_acknowledged(history["delete_records"]), "partition")
    for partition, queries in group_by(history["start_offset"], "partition").items():
        get_floor = build_floor_function((event.end, event.requested_offset) for event in deletions[partition])
        for query in queries:
            floor, limit = get_floor(query.start), deletion_limits[partition]
            yield None if floor <= query.offset <= limit else f"expected an offset from {floor} to {limit} in {query}"


def check_committed_offsets_are_current(history):
    """After a coordinator change, librdkafka resends an older commit behind a newer one. The later acknowledgement then counts."""
    commits = group_by(history["commit"], "group")
    for group, queries in group_by(history["committed_offset"], "group").items():
        get_floor = build_floor_function((commit.end, commit.offset) for commit in commits[group])
        ordered_commits = sorted(commits[group], key=lambda commit: commit.end)
        for query in queries:
            last_index = bisect.bisect_left(ordered_commits, query.start, key=lambda commit: commit.end) - 1
            # Only acknowledgements have a time. The first one after the query may be of a commit that was in flight.
            next_index = bisect.bisect_right(ordered_commits, query.end, key=lambda commit: commit.end)
            is_current = query.offset >= get_floor(query.start) or any(
                commit.offset == query.offset for commit in ordered_commits[last_index:next_index + 1])
            yield None if is_current else f"{ordered_commits[last_index]} was acknowledged before {query}"


def check_topic_changes_are_durable_and_ordered(history):
    """A broker that lists a topic has applied every change that was acknowledged before that topic's creation began."""
    creation_starts = {event.topic: event.start for event in history["create"]}
    deletion_starts = {event.topic: event.start for event in history["delete"]}
    creations, deletions = select_acknowledged(history["create"]), select_acknowledged(history["delete"])
    for listing in history["topics"]:
        topics = set(listing.topics)
        applied_until = listing.start if listing.is_final else max((creation_starts.get(topic, 0) for topic in topics), default=0)
        missing = [event.topic for event in creations if event.end < applied_until and event.topic not in topics
                   and deletion_starts.get(event.topic, listing.end) >= listing.end]
        undeleted = [event.topic for event in deletions if event.end < applied_until and event.topic in topics]
        yield None if not missing and not undeleted else (
            f"broker {listing.broker_id} at {listing.end:.3f}: missing={missing[:3]} undeleted={undeleted[:3]}")


def check_groups_read_every_record(history):
    deletion_limits = get_deletion_limits(history)
    reads = group_by(history["read"], "client")
    for subscription in history["subscription"]:
        values = {value for read in reads[subscription.group] for _, value, _ in read.records}
        for write in select_acknowledged(history["write"]):
            is_deleted = write.offset is not None and write.offset < deletion_limits[write.partition]
            if write.partition.split(":")[0] in subscription.topics and not is_deleted:
                yield None if write.value in values else f"group {subscription.group} never read {write}"


SAFETY_CHECKS = [
    check_acknowledged_records_survive, check_read_records_survive, check_logs_have_no_gap_or_unsent_record,
    check_records_are_stored_once_in_order, check_one_leader_per_epoch, check_deposed_leader_acknowledges_nothing,
    check_end_offsets_are_current, check_start_offsets_are_current, check_committed_offsets_are_current,
    check_topic_changes_are_durable_and_ordered, check_groups_read_every_record, check_retries_get_original_offset,
    check_backlog_reads_match_final_log, check_compaction_keeps_last_values,
]
