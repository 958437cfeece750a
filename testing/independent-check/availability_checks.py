"""Checks of what the scenarios expected in a period, and of recovery. They yield the same items as the safety checks."""

import math

from safety_checks import select_acknowledged


def select_expectations(history, condition):
    return [event for event in history["expectation"] if event.condition == condition]


def select_within(events, period):
    return [event for event in events if period.start <= event.start and event.end <= period.end]


def measure_delay(history, expectation):
    """Returns the seconds until the condition of `expectation` held, or infinity if it did not hold in its period."""
    if expectation.condition == "metadata_change":
        alternatives = [select_within(select_acknowledged(history["create"]), expectation)]
    else:
        writes = select_within(select_acknowledged(history["write"]), expectation)
        if expectation.condition == "writable":
            alternatives = [[write for write in writes if write.partition == partition] for partition in expectation.partitions]
        else:
            values = {write.value for write in writes if write.partition == expectation.partition}
            alternatives = [
                [read for read in history["read"] if read.client == subscription.group and expectation.start < read.end <= expectation.end
                 and any(value in values for _, value, _ in read.records)]
                for subscription in history["subscription"]
            ]
    return max(min((event.end for event in events), default=math.inf) for events in alternatives) - expectation.start


def check_delays(history, condition):
    for expectation in select_expectations(history, condition):
        delay_seconds = measure_delay(history, expectation)
        yield None if delay_seconds <= expectation.bound_seconds else f"delay_seconds={delay_seconds:.2f} for {expectation}"


def check_controller_serves_in_time(history):
    return check_delays(history, "metadata_change")


def check_partitions_are_writable_in_time(history):
    return check_delays(history, "writable")


def check_consumers_follow_leader(history):
    return check_delays(history, "consumed")


def check_controller_fault_moves_no_leader(history):
    for expectation in select_expectations(history, "stable_leaders"):
        epochs = {(partition, fields[1]) for event in select_within(history["leaders"], expectation)
                  for partition, fields in event.partitions.items()}
        yield None if len(epochs) == len(dict(epochs)) else f"leader epochs {sorted(epochs)} in {expectation}"


def check_minority_changes_no_metadata(history):
    for expectation in select_expectations(history, "no_metadata_change"):
        changes = select_within(select_acknowledged(history["create"] + history["delete"]), expectation)
        yield f"{changes[0]} in {expectation}" if changes else None


def check_cut_off_leader_stops_serving(history):
    for expectation in select_expectations(history, "refusal"):
        broker_id, partition = expectation.broker_id, expectation.partition
        responses = select_acknowledged(history["write"]) + history["end_offset"] + history["start_offset"]
        responses += [read for read in history["read"] if not read.records]
        responses = [event for event in responses if event.partition == partition]
        responses += [event for event in history["leaders"] if event.partitions.get(partition, [-1])[0] == broker_id]
        served = [event for event in select_within(responses, expectation) if event.broker_id == broker_id]
        yield f"{len(served)} responses, such as {served[0]}, in {expectation}" if served else None


def check_coordinator_change_causes_no_rebalance(history):
    for expectation in select_expectations(history, "no_rebalance"):
        revocations = [event for event in history["revocation"] if expectation.start <= event.end <= expectation.end]
        yield f"{revocations[0]} in {expectation}" if revocations else None


def check_cluster_recovers(history):
    return (event.problem and str(event) for event in history["recovery"])


def check_nodes_and_clients_do_not_fail(history):
    # A JVM that gets SIGTERM before it has installed its handler exits with 143, and the launcher script with -15.
    yield from (None if event.is_requested and event.status in (0, 143, -15) else str(event) for event in history["exit"])
    yield from map(str, history["client_error"])


AVAILABILITY_CHECKS = [
    check_controller_serves_in_time, check_partitions_are_writable_in_time, check_consumers_follow_leader,
    check_controller_fault_moves_no_leader, check_minority_changes_no_metadata, check_cut_off_leader_stops_serving,
    check_coordinator_change_causes_no_rebalance, check_cluster_recovers, check_nodes_and_clients_do_not_fail,
]
