"""Shows that a correct history passes every check, and that each check rejects an edited one. Needs no cluster."""

import availability_checks as availability
import safety_checks as safety
from history import index_events
from report import CHECKS

PARTITION = "direct:0"
RECORDS = [[1, "producer/1", 0], [2, "producer/2", 0], [3, "direct/1", 0], [4, "direct/2", 1]]


def build_event(kind, start, **fields):
    return {"kind": kind, "start": start, "end": start + 0.5, "partition": PARTITION, "broker_id": 1, "error": None, **fields}


def build_expectation(condition, start, end, **fields):
    return build_event("expectation", start, end=end, condition=condition, bound_seconds=1, **fields)


VALID_EVENTS = {
    "subscription": build_event("subscription", 0, group="classic", topics=["direct"]),
    "deletion": build_event("delete_records", 0, requested_offset=1),
    "stock_write": build_event("write", 1, broker_id=None, value="producer/1", offset=1),
    "write_without_offset": build_event("write", 2, broker_id=None, value="producer/2", offset=None),
    "old_leader_write": build_event("write", 3, value="direct/1", offset=3),
    "new_leader_write": build_event("write", 5, broker_id=2, value="direct/2", offset=4),
    "refused_write": build_event("write", 7, value="direct/3", offset=None, error="error_code=6"),
    "recent_retry": build_event("write", 1, end=7, broker_id=None, value="producer/1", offset=1, error_code=0, later_batch_count=4),
    "old_retry": build_event("write", 1, value="producer/2", error="error_code=45", error_code=45, later_batch_count=5),
    "backlog_read": build_event("backlog_read", 7, offset=2, error_code=0, records=RECORDS[1:3]),
    "first_update": build_event("update", 1, key="a", sequence=0, value="0"),
    "tombstone": build_event("update", 2, key="a", sequence=1, value=None),
    "last_update": build_event("update", 3, key="b", sequence=2, value="2"),
    "final_compacted_log": build_event("final_compacted_log", 9, read_index=0, records=[[2, "b", "2"]]),
    "revocation": build_event("revocation", 9, group="classic"),
    "read": build_event("read", 5.2, broker_id=None, client="classic", records=RECORDS),
    "end_offset": build_event("end_offset", 7, broker_id=2, offset=5),
    "start_offset": build_event("start_offset", 7, broker_id=2, offset=1),
    "leaders": build_event("leaders", 7, partitions={PARTITION: [2, 1]}),
    "later_leaders": build_event("leaders", 8, partitions={PARTITION: [2, 1]}),
    "commit": build_event("commit", 1, group="classic", offset=3),
    "committed_offset": build_event("committed_offset", 2, group="classic", offset=3),
    "resent_commit": build_event("commit", 3, group="classic", offset=2),
    "lowered_offset": build_event("committed_offset", 4, group="classic", offset=2),
    "next_commit": build_event("commit", 5, group="classic", offset=4),
    "later_commit": build_event("commit", 6, group="classic", offset=0),
    "first_creation": build_event("create", 1, topic="a"),
    "second_creation": build_event("create", 2, topic="b"),
    "topic_deletion": build_event("delete", 4, topic="a"),
    "refused_creation": build_event("create", 7, topic="c", error="error_code=7"),
    "topics": build_event("topics", 3, topics=["a", "b"], is_final=False),
    "final_topics": build_event("topics", 9, topics=["b"], is_final=True),
    "final_log": build_event("final_log", 9, start_offset=1, end_offset=5, records=RECORDS),
    "takeover": build_expectation("metadata_change", 1.9, 9),
    "writable": build_expectation("writable", 4.9, 9, partitions=[PARTITION]),
    "consumed": build_expectation("consumed", 4.9, 9),
    "stable_leaders": build_expectation("stable_leaders", 6, 9),
    "no_metadata_change": build_expectation("no_metadata_change", 6, 9),
    "refusal": build_expectation("refusal", 6, 9),
    "no_rebalance": build_expectation("no_rebalance", 6, 9),
    "recovery": build_event("recovery", 9, problem=None),
    "exit": build_event("exit", 9, is_requested=True, status=0),
}

# The check that must fail, the event to edit, and its new fields.
EDITS = [
    (safety.check_acknowledged_records_survive, "final_log", {"records": RECORDS[:-1]}),
    (safety.check_acknowledged_records_survive, "final_log", {"partition": "direct:1"}),
    (safety.check_acknowledged_records_survive, "stock_write", {"offset": 2}),
    (safety.check_acknowledged_records_survive, "write_without_offset", {"value": "producer/3"}),
    (safety.check_read_records_survive, "read", {"records": [[4, "direct/3", 0]]}),
    (safety.check_logs_have_no_gap_or_unsent_record, "final_log", {"records": RECORDS[:1] + RECORDS[2:]}),
    (safety.check_logs_have_no_gap_or_unsent_record, "old_leader_write", {"value": "direct/9"}),
    (safety.check_records_are_stored_once_in_order, "final_log", {"records": [*RECORDS, [5, "direct/2", 1]]}),
    (safety.check_records_are_stored_once_in_order, "final_log", {"records": [[1, "producer/2", 0], [2, "producer/1", 0]]}),
    (safety.check_acknowledged_records_survive, "recent_retry", {"offset": 2}),
    (safety.check_retries_get_original_offset, "recent_retry", {"error_code": 45}),
    (safety.check_retries_get_original_offset, "old_retry", {"error_code": 46}),
    (safety.check_backlog_reads_match_final_log, "backlog_read", {"offset": 1}),
    (safety.check_backlog_reads_match_final_log, "backlog_read", {"records": [RECORDS[1], RECORDS[3]]}),
    (safety.check_backlog_reads_match_final_log, "backlog_read", {"error_code": 1, "records": []}),
    (safety.check_compaction_keeps_last_values, "final_compacted_log", {"records": []}),
    (safety.check_compaction_keeps_last_values, "final_compacted_log", {"records": [[0, "a", "0"], [2, "b", "2"]]}),
    (safety.check_one_leader_per_epoch, "new_leader_write", {"broker_id": 3}),
    (safety.check_deposed_leader_acknowledges_nothing, "refused_write", {"offset": 4, "error": None}),
    (safety.check_end_offsets_are_current, "end_offset", {"offset": 4}),
    (safety.check_start_offsets_are_current, "start_offset", {"offset": 0}),
    (safety.check_start_offsets_are_current, "start_offset", {"offset": 2}),
    (safety.check_committed_offsets_are_current, "committed_offset", {"offset": 1}),
    (safety.check_committed_offsets_are_current, "lowered_offset", {"offset": 0}),
    (safety.check_committed_offsets_are_current, "resent_commit", {"end": 0.5}),
    (safety.check_topic_changes_are_durable_and_ordered, "topics", {"topics": ["b"]}),
    (safety.check_topic_changes_are_durable_and_ordered, "final_topics", {"topics": []}),
    (safety.check_topic_changes_are_durable_and_ordered, "final_topics", {"topics": ["a", "b"]}),
    (safety.check_groups_read_every_record, "read", {"records": RECORDS[1:]}),
    (availability.check_controller_serves_in_time, "second_creation", {"end": 3}),
    (availability.check_partitions_are_writable_in_time, "new_leader_write", {"error": "error_code=6"}),
    (availability.check_consumers_follow_leader, "read", {"records": RECORDS[:-1]}),
    (availability.check_controller_fault_moves_no_leader, "later_leaders", {"partitions": {PARTITION: [3, 2]}}),
    (availability.check_minority_changes_no_metadata, "refused_creation", {"error": None}),
    (availability.check_cut_off_leader_stops_serving, "end_offset", {"broker_id": 1}),
    (availability.check_cut_off_leader_stops_serving, "leaders", {"partitions": {PARTITION: [1, 0]}}),
    (availability.check_cut_off_leader_stops_serving, "read", {"start": 7, "end": 8, "broker_id": 1, "records": []}),
    (availability.check_coordinator_change_causes_no_rebalance, "revocation", {"end": 7}),
    (availability.check_cluster_recovers, "recovery", {"problem": "nodes [1] are not ready"}),
    (availability.check_nodes_and_clients_do_not_fail, "exit", {"is_requested": False}),
    (availability.check_nodes_and_clients_do_not_fail, "exit", {"kind": "client_error"}),
]


def run_self_test():
    """Returns whether the checks accept the valid history and reject every edit."""
    failures = []
    for check in CHECKS:
        cases = list(check(index_events(VALID_EVENTS.values())))
        if not cases or any(cases):
            failures.append(f"{check.__name__} returned {cases} for the valid history")
        if all(edited_check is not check for edited_check, _, _ in EDITS):
            failures.append(f"{check.__name__} has no entry in EDITS")
    for check, name, fields in EDITS:
        if not any(check(index_events({**VALID_EVENTS, name: {**VALID_EVENTS[name], **fields}}.values()))):
            failures.append(f"{check.__name__} accepted {fields} in event {name}")
    print("\n".join(failures) or f"Self-test: {len(CHECKS)} checks accept a valid history and reject {len(EDITS)} edited ones.")
    return not failures
