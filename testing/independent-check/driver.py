"""What scenarios do besides injecting faults: administrative requests, waits, and recording what they expect."""

import os
import time
from contextlib import suppress

import direct_clients
from broker_connection import EARLIEST_TIMESTAMP, LATEST_TIMESTAMP, BrokerConnection, RequestError, parse_batches
from cluster import BROKER_IDS, NODE_IDS, fetch_page, find_active_controller
from direct_clients import DIRECT_ASSIGNMENTS, DIRECT_TOPIC
from stock_clients import COMPACTED_TOPIC

RECOVERY_TIMEOUT_SECONDS = 150


def wait_until(get_result, timeout_seconds, interval_seconds=0.1):
    """Returns the first true result of `get_result`, or None after the timeout. A RequestError counts as false."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with suppress(RequestError):
            if result := get_result():
                return result
        time.sleep(interval_seconds)
    return None


def try_brokers(broker_ids, send_request, timeout_seconds=30):
    """Sends a request to each of `broker_ids` in turn, until its result is true."""
    connections = [BrokerConnection(broker_id) for broker_id in broker_ids]

    def try_next_broker():
        connections.append(connections.pop(0))
        return send_request(connections[-1])

    return wait_until(try_next_broker, timeout_seconds, 0.02)


def find_health_problem():
    """Returns why the cluster is not fully replicated and ready, or None."""
    try:
        for broker_id in BROKER_IDS:
            for partition, (leader_id, _, replica_ids, isr) in BrokerConnection(broker_id).describe_partitions().items():
                if leader_id < 0 or len(isr) != 3 or len(replica_ids) != 3:
                    return f"broker {broker_id} reports {partition} with leader_id={leader_id} replicas={replica_ids} isr={isr}"
    except RequestError as error:
        return f"Metadata request failed: {error}"
    unready_ids = [node_id for node_id in NODE_IDS if fetch_page(node_id, "/health/ready") is None]
    return f"nodes {unready_ids} are not ready" if unready_ids else None


def read_log(connection, partition):
    start_offset = connection.query_offset(partition, EARLIEST_TIMESTAMP)
    end_offset = connection.query_offset(partition, LATEST_TIMESTAMP)
    records = []
    while batch := connection.read_records(partition, records[-1][0] + 1 if records else start_offset):
        records += batch
    return {"broker_id": connection.broker_id, "start_offset": start_offset, "end_offset": end_offset, "records": records}


def read_compacted_log(connection, partition):
    """Returns (offset, key, value or None) for each record."""
    offset = connection.query_offset(partition, EARLIEST_TIMESTAMP)
    end_offset = connection.query_offset(partition, LATEST_TIMESTAMP)
    records = []
    while offset < end_offset and (batches := parse_batches(connection.fetch_bytes(partition, offset))):
        records += [(record.offset, record.key.decode(), record.value and record.value.decode())
                    for batch in batches for record in batch if record.offset >= offset]
        offset = batches[-1].next_offset
    return {"broker_id": connection.broker_id, "end_offset": end_offset, "records": records}


class Driver:
    def __init__(self, cluster, history, generator):
        self.cluster = cluster
        self.history = history
        self.random = generator
        self.scenario_name = "start"

    def expect(self, condition, start, bound_seconds=None, **fields):
        """Records that `condition` of availability_checks must hold between `start` and now."""
        self.history.record_event("expectation", condition=condition, scenario=self.scenario_name, start=start,
                                  bound_seconds=bound_seconds, load_average=os.getloadavg()[0], **fields)

    def expect_writable(self, start, bound_seconds, partitions=tuple(DIRECT_ASSIGNMENTS), broker_ids=BROKER_IDS):
        """Waits until each of `partitions` has acknowledged a write, or for 30 s."""
        for partition in partitions:
            try_brokers(broker_ids, lambda connection: direct_clients.write_record(self.history, connection, partition),
                        start + 30 - time.monotonic())
        self.expect("writable", start, bound_seconds, partitions=list(partitions))

    def expect_metadata_change(self, start, bound_seconds, broker_ids):
        try_brokers(broker_ids, lambda connection: direct_clients.create_topic(self.history, connection))
        self.expect("metadata_change", start, bound_seconds)

    def wait_for_listeners(self, node_ids):
        """Returns the time at which the JVMs of `node_ids` had started."""
        for node_id in node_ids:
            wait_until(lambda: fetch_page(node_id, "/health/live") is not None, 90)
        return time.monotonic()

    def get_active_controller(self):
        return wait_until(find_active_controller, 30)

    def choose_partition(self):
        """Returns a partition of the direct topic, and its replica ids with the leader first."""
        partition = self.random.choice(list(DIRECT_ASSIGNMENTS))
        leader_id, _, replica_ids, _ = try_brokers(
            BROKER_IDS, lambda connection: connection.describe_partitions([DIRECT_TOPIC]).get(partition))
        return partition, sorted(replica_ids, key=lambda replica_id: replica_id != leader_id)

    def reassign_partition(self, partition, replica_ids, broker_ids=BROKER_IDS, timeout_seconds=30):
        try_brokers(broker_ids, lambda connection: connection.reassign_partition(partition, replica_ids) is None, timeout_seconds)

    def delete_first_records(self, partition, broker_ids):
        def delete_records(connection):
            offset = connection.query_offset(partition, EARLIEST_TIMESTAMP) + 2
            return direct_clients.attempt_request(
                self.history, "delete_records", connection, lambda: connection.delete_records(partition, offset),
                partition=partition, requested_offset=offset)

        try_brokers(broker_ids, delete_records)

    def change_voters(self, send_request):
        """Repeats `send_request` until it succeeds, and records a failed recovery if that takes 30 s."""
        start = time.monotonic()
        is_done = try_brokers(BROKER_IDS, lambda connection: send_request(connection) is None)
        self.history.record_event("recovery", scenario=self.scenario_name, start=start, problem=None if is_done else "the voters did not change")

    def recover_cluster(self):
        """Ends all faults, and returns whether the cluster then became healthy."""
        start = time.monotonic()
        self.cluster.restore_links()
        self.cluster.resume_nodes(NODE_IDS)
        self.cluster.start_nodes(NODE_IDS)
        self.wait_for_listeners(NODE_IDS)
        is_healthy = wait_until(lambda: find_health_problem() is None, RECOVERY_TIMEOUT_SECONDS, 0.5)
        problem = None if is_healthy else find_health_problem()
        self.cluster.record_exits()
        self.history.record_event("recovery", scenario=self.scenario_name, start=start, problem=problem)
        return problem is None

    def read_final_state(self):
        """Reads every log three times, with each replica in turn as the preferred leader, and every broker's topics."""
        described = try_brokers(BROKER_IDS, BrokerConnection.describe_partitions) or {}
        replicas = {name: fields[2] for name, fields in described.items() if not name.startswith(("change-", "__"))}
        for index in range(3):
            for partition, replica_ids in replicas.items():
                self.reassign_partition(partition, replica_ids[index:] + replica_ids[:index])
            deadline = time.monotonic() + 20
            for partition, replica_ids in replicas.items():
                is_compacted = partition.startswith(COMPACTED_TOPIC)

                def read_partition(connection):
                    return (read_compacted_log if is_compacted else read_log)(connection, partition)

                log = try_brokers([replica_ids[index]], read_partition, deadline - time.monotonic())
                if log := log or try_brokers(replica_ids, read_partition, 2):
                    self.history.record_event("final_compacted_log" if is_compacted else "final_log", partition=partition, read_index=index, **log)
        for broker_id in BROKER_IDS:
            start = time.monotonic()
            if partitions := try_brokers([broker_id], BrokerConnection.describe_partitions):
                topics = [name.split(":")[0] for name in partitions]
                self.history.record_event("topics", start=start, broker_id=broker_id, topics=topics, is_final=True)
