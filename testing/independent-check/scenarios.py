"""Fault sequences within the fault model of docs/guarantees.md. Each starts on a healthy cluster, and may leave faults active."""

import threading
import time

import direct_clients
from broker_connection import EARLIEST_TIMESTAMP, BrokerConnection
from cluster import BROKER_IDS, CONTROLLER_IDS, NODE_IDS, RACKS, exclude_ids
from direct_clients import DIRECT_ASSIGNMENTS, DIRECT_TOPIC
from driver import find_health_problem, try_brokers, wait_until

# The documents say "within seconds". The simulator's bound in docs/development/testing.md is the only number.
FAILOVER_BOUND_SECONDS = 8
TAKEOVER_BOUND_SECONDS = 1
REFUSAL_DELAY_SECONDS = 2


def inject_node_fault(driver, node_ids):
    """Makes `node_ids` fail in a random way, and returns the time at which they had failed."""
    cluster = driver.cluster
    action = driver.random.choice(["kill", "power", "pause", "drop", "reject"])
    if action in ("drop", "reject"):
        cluster.cut_links(node_ids, exclude_ids(NODE_IDS, node_ids), action)
        return time.monotonic()
    start = time.monotonic()
    {"kill": cluster.kill_nodes, "power": cluster.cut_power, "pause": cluster.pause_nodes}[action](node_ids)
    return start


def fail_active_controller(driver):
    time.sleep(8)  # Leaderships must have returned to their preferred replicas.
    controller_id = driver.get_active_controller()
    if driver.random.random() < 0.25:
        driver.cluster.cut_links([controller_id], BROKER_IDS, driver.random.choice(["drop", "reject"]))
        start = time.monotonic()
    else:
        start = inject_node_fault(driver, [controller_id])
    driver.expect_metadata_change(start, TAKEOVER_BOUND_SECONDS, BROKER_IDS)
    time.sleep(4)
    driver.expect("stable_leaders", start - 0.5)


def fail_broker_or_rack(driver):
    node_ids = driver.random.choice([*RACKS, *([broker_id] for broker_id in BROKER_IDS[:3])])
    start = inject_node_fault(driver, node_ids)
    driver.expect_writable(start, FAILOVER_BOUND_SECONDS, broker_ids=exclude_ids(BROKER_IDS, node_ids))
    time.sleep(2)


def fail_controller_majority(driver):
    inject_node_fault(driver, driver.random.sample(CONTROLLER_IDS, driver.random.randint(3, 5)))
    outage_start = time.monotonic()
    for _ in range(3):
        time.sleep(4)
        driver.expect_writable(time.monotonic(), 2)
    driver.expect("no_metadata_change", outage_start)


def roll_back_two_replicas(driver):
    """All nodes fail, two replicas return on old images, and the only intact one returns 15 s later."""
    cluster = driver.cluster
    replica_ids = driver.random.sample(driver.choose_partition()[1], 3)
    sparse_topic = f"sparse-{driver.random.getrandbits(32)}"
    try_brokers(BROKER_IDS, lambda connection: connection.create_topic(sparse_topic, assignments=[replica_ids] * 3) is None)
    has_controller_outage = driver.random.random() < 0.5
    if has_controller_outage:
        cluster.kill_nodes(CONTROLLER_IDS)
        time.sleep(5)
    for broker_id in replica_ids[:2]:
        cluster.save_image(broker_id)
    for index in range(3):
        try_brokers(replica_ids, lambda connection: direct_clients.write_record(driver.history, connection, f"{sparse_topic}:{index}"), 5)
    time.sleep(driver.random.choice([0, 1, 5]))
    # The promise needs an intact replica in every ISR, and the pauses for the images may have shrunk some.
    if not has_controller_outage and not wait_until(lambda: find_health_problem() is None, 60):
        return
    driver.random.choice([cluster.cut_power, cluster.cut_power, cluster.kill_nodes])(NODE_IDS)
    for broker_id in replica_ids[:2]:
        cluster.restore_image(broker_id)
    early_ids = exclude_ids(NODE_IDS, replica_ids[2:])
    cluster.start_nodes(early_ids)
    driver.wait_for_listeners(early_ids)
    time.sleep(15)


def replace_disks_of_rack(driver):
    """Each node of a rack returns on an empty disk or an old image, while the other nodes keep running or all restart."""
    cluster = driver.cluster
    rack = driver.random.choice(RACKS)
    for node_id in rack:
        cluster.save_image(node_id)
    time.sleep(3)
    if not wait_until(lambda: find_health_problem() is None, 60):
        return
    cluster.cut_power(driver.random.choice([rack, NODE_IDS]))
    for node_id in rack:
        driver.random.choice([cluster.restore_image, cluster.restore_image, cluster.wipe_disk])(node_id)


def restart_controller_without_rack(driver):
    rack = driver.random.choice(RACKS[:2])
    controller_id = driver.random.choice(exclude_ids(CONTROLLER_IDS, rack))
    driver.cluster.stop_nodes([controller_id])
    time.sleep(1)
    driver.cluster.cut_power(rack)
    time.sleep(2)
    driver.cluster.start_nodes([controller_id])
    start = driver.wait_for_listeners([controller_id])
    driver.expect_metadata_change(start, TAKEOVER_BOUND_SECONDS, exclude_ids(BROKER_IDS, rack))
    driver.expect_writable(start, FAILOVER_BOUND_SECONDS)


def restart_cluster_without_rack(driver):
    has_power_loss = driver.random.random() < 0.5
    (driver.cluster.cut_power if has_power_loss else driver.cluster.kill_nodes)(NODE_IDS)
    node_ids = exclude_ids(NODE_IDS, driver.random.choice(RACKS[:2]))
    driver.cluster.start_nodes(node_ids)
    start = driver.wait_for_listeners(node_ids)
    driver.expect_metadata_change(start, FAILOVER_BOUND_SECONDS, exclude_ids(node_ids, CONTROLLER_IDS))
    if not has_power_loss:
        driver.expect_writable(start, FAILOVER_BOUND_SECONDS)


def isolate_leader(driver):
    """The leader, alone or with a follower, reaches only clients, while its partition moves and loses its first records."""
    partition, replica_ids = driver.choose_partition()
    isolated_ids = replica_ids[: driver.random.choice([1, 2, 2])]
    connected_ids = exclude_ids(BROKER_IDS, isolated_ids)
    action = driver.random.choice(["drop", "reject"])
    driver.cluster.cut_links(isolated_ids, exclude_ids(NODE_IDS, isolated_ids), action)
    start = time.monotonic()
    time.sleep(3)
    driver.reassign_partition(partition, [replica_ids[2], *exclude_ids(BROKER_IDS, replica_ids)[:2]], connected_ids)
    driver.expect_writable(time.monotonic(), FAILOVER_BOUND_SECONDS, [partition], connected_ids)
    driver.delete_first_records(partition, connected_ids)
    read_start = time.monotonic()
    time.sleep(8)
    driver.expect("consumed", read_start, FAILOVER_BOUND_SECONDS, partition=partition)
    driver.cluster.restore_links(BROKER_IDS)
    time.sleep(5)
    driver.expect("refusal", start + REFUSAL_DELAY_SECONDS, broker_id=replica_ids[0], partition=partition)
    driver.reassign_partition(partition, DIRECT_ASSIGNMENTS[partition], connected_ids)


def read_old_records_from_isolated_leader(driver):
    """After a restart the first records are on disk only. A fetch of them must not get an empty response."""
    driver.cluster.kill_nodes(BROKER_IDS)
    if not driver.recover_cluster():
        return
    time.sleep(5)
    partition, replica_ids = driver.choose_partition()
    offset = try_brokers(replica_ids, lambda connection: [connection.query_offset(partition, EARLIEST_TIMESTAMP)])[0]
    driver.cluster.cut_links(replica_ids[:2], exclude_ids(NODE_IDS, replica_ids[:2]))
    time.sleep(REFUSAL_DELAY_SECONDS)
    start = time.monotonic()
    try_brokers(replica_ids[:1], lambda connection: direct_clients.read_records(driver.history, connection, partition, offset), 3)
    driver.expect("refusal", start, broker_id=replica_ids[0], partition=partition)


def reconnect_deposed_leader_to_brokers(driver):
    partition, (leader_id, *_) = driver.choose_partition()
    driver.cluster.cut_links([leader_id], NODE_IDS)
    start = time.monotonic()
    driver.expect_writable(start, FAILOVER_BOUND_SECONDS, broker_ids=exclude_ids(BROKER_IDS, [leader_id]))
    time.sleep(3)
    driver.cluster.restore_links(BROKER_IDS)
    driver.delete_first_records(partition, exclude_ids(BROKER_IDS, [leader_id]))
    time.sleep(6)
    driver.expect("refusal", start + REFUSAL_DELAY_SECONDS, broker_id=leader_id, partition=partition)


def kill_follower_under_partial_cut(driver):
    _, replica_ids = driver.choose_partition()
    controller_ids = driver.random.sample(CONTROLLER_IDS, 5)
    action = driver.random.choice(["drop", "reject"])
    driver.cluster.cut_links(replica_ids[:1], controller_ids[:3], action)
    driver.cluster.cut_links(exclude_ids(BROKER_IDS, replica_ids)[:1], controller_ids[3:], action)
    time.sleep(driver.random.choice([0, 3]))
    start = time.monotonic()
    driver.cluster.kill_nodes(replica_ids[1:2])
    driver.expect_writable(start, FAILOVER_BOUND_SECONDS)


def stop_replicas_in_turn(driver):
    replica_ids = driver.random.sample(driver.choose_partition()[1], 3)
    for broker_id in replica_ids:
        driver.cluster.stop_nodes([broker_id])
        time.sleep(1)
    driver.cluster.cut_power(replica_ids)
    driver.cluster.start_nodes(replica_ids[:2])
    driver.expect_writable(driver.wait_for_listeners(replica_ids[:2]), FAILOVER_BOUND_SECONDS)


def crash_controllers_after_fencing(driver):
    partition, (leader_id, follower_id, _) = driver.choose_partition()
    driver.cluster.pause_nodes([follower_id])
    try_brokers([leader_id], lambda connection: follower_id not in connection.describe_partitions([DIRECT_TOPIC])[partition][3])
    driver.cluster.kill_nodes(CONTROLLER_IDS)
    driver.cluster.resume_nodes([follower_id])
    driver.expect_writable(time.monotonic(), FAILOVER_BOUND_SECONDS, [partition])


def wait_for_isr(partition, broker_id, is_expected_isr):
    connection = BrokerConnection(broker_id)
    return wait_until(lambda: is_expected_isr(connection.describe_partitions([DIRECT_TOPIC])[partition][3]), 30, 0.005)


def disconnect_leader_from_replicas(driver):
    """The leader reaches only the controllers. It may first become the sole ISR member, with one follower in the ELR."""
    cluster = driver.cluster
    partition, (leader_id, first_id, second_id) = driver.choose_partition()
    if driver.random.random() < 0.7:
        cluster.kill_nodes([second_id])
        wait_for_isr(partition, leader_id, lambda isr: second_id not in isr)
        driver.random.choice([cluster.pause_nodes, cluster.kill_nodes])([first_id])
        wait_for_isr(partition, leader_id, lambda isr: first_id not in isr)
    cluster.cut_links([leader_id], BROKER_IDS, driver.random.choice(["drop", "reject"]))
    cluster.resume_nodes([first_id])
    cluster.start_nodes([first_id, second_id])
    driver.expect_writable(driver.wait_for_listeners([first_id, second_id]), FAILOVER_BOUND_SECONDS, [partition])
    time.sleep(2)


def fail_active_controller_during_load(driver):
    """A standby starts behind 40,000 partition changes, and the active controller fails as soon as that one listens."""
    cluster = driver.cluster
    standby_ids = driver.random.sample(exclude_ids(CONTROLLER_IDS, [driver.get_active_controller()]), driver.random.choice([1, 2]))
    cluster.kill_nodes(standby_ids)
    for _ in range(20):
        topic = f"change-large-{driver.random.getrandbits(32)}"
        try_brokers(BROKER_IDS, lambda connection: connection.create_topic(topic, 1000) is None, 5)
        try_brokers(BROKER_IDS, lambda connection: connection.delete_topic(topic) is None, 5)
    controller_id = driver.get_active_controller()
    cluster.start_nodes(standby_ids[:1])
    driver.wait_for_listeners(standby_ids[:1])
    driver.expect_metadata_change(inject_node_fault(driver, [controller_id]), TAKEOVER_BOUND_SECONDS, BROKER_IDS)


def wipe_replicas_after_isr_entry(driver):
    """As soon as a restarted broker is in a partition's ISR, the other two replicas lose their disks."""
    cluster = driver.cluster
    partition, (leader_id, follower_id, returning_id) = driver.choose_partition()
    driver.random.choice([cluster.kill_nodes, cluster.cut_power, cluster.stop_nodes])([returning_id])
    if driver.random.random() < 0.4:
        cluster.wipe_disk(returning_id)
    time.sleep(3)
    cluster.start_nodes([returning_id])
    wait_for_isr(partition, leader_id, lambda isr: returning_id in isr)
    cluster.cut_power([leader_id, follower_id])
    time.sleep(2)
    # The promise needs an intact ISR member in every partition, and some may not have admitted the broker yet.
    partitions = try_brokers([returning_id], BrokerConnection.describe_partitions)
    if partitions and all(exclude_ids(isr, [leader_id, follower_id]) for *_, isr in partitions.values()):
        cluster.wipe_disk(leader_id)
        cluster.wipe_disk(follower_id)


def damage_files(driver):
    """One broker and one controller restart with damaged files. That broker then is the only one to serve some partitions."""
    cluster = driver.cluster
    _, replica_ids = driver.choose_partition()
    node_ids = [replica_ids[0], driver.random.choice(CONTROLLER_IDS)]
    driver.random.choice([cluster.kill_nodes, cluster.cut_power, cluster.stop_nodes])(node_ids)
    for node_id in node_ids + driver.random.choices(node_ids[:1], k=3):
        cluster.damage_file(node_id, driver.random)
    if not driver.recover_cluster():
        return
    time.sleep(10)
    cluster.kill_nodes(replica_ids[1:])
    time.sleep(3)
    # Without frequent scrubs the damage may be undiscovered, and would add to the disk faults of later scenarios.
    if not cluster.has_small_limits and driver.recover_cluster():
        cluster.kill_nodes(replica_ids[:1])
        cluster.wipe_disk(replica_ids[0])


def lose_producer_files(driver):
    """A broker restarts without its spilled producers, and leads again. Short runs have such files only with --small-limits."""
    cluster = driver.cluster
    broker_id = driver.random.choice(BROKER_IDS)
    time.sleep(10)
    cluster.kill_nodes([broker_id])
    cluster.delete_producer_files(broker_id)
    if driver.recover_cluster():
        time.sleep(25)
    # No scrub reads these files, so an undiscovered loss would add to the disk faults of later scenarios.
    if driver.recover_cluster():
        cluster.kill_nodes([broker_id])
        cluster.wipe_disk(broker_id)


def replace_voter_during_failover(driver):
    cluster = driver.cluster
    voter_id = driver.random.choice(CONTROLLER_IDS)
    directory_id = cluster.read_directory_id(voter_id)
    for change_voters in (BrokerConnection.remove_voter, BrokerConnection.add_voter):
        controller_id = driver.get_active_controller()
        fault = threading.Timer(driver.random.uniform(0, 0.03), cluster.kill_nodes, [exclude_ids([controller_id], [voter_id])])
        fault.start()
        driver.change_voters(lambda connection: change_voters(connection, voter_id, directory_id))
        fault.join()
        cluster.start_nodes(CONTROLLER_IDS)
        driver.wait_for_listeners(CONTROLLER_IDS)
        time.sleep(2)


def restart_brokers_in_turn(driver):
    """Every group's coordinator changes, and each broker fails during the failback to the previous one."""
    time.sleep(5)  # Members that an earlier scenario had removed must have rejoined.
    start = time.monotonic()
    for broker_id in driver.random.sample(BROKER_IDS, len(BROKER_IDS)):
        driver.random.choice([driver.cluster.kill_nodes, driver.cluster.stop_nodes, driver.cluster.cut_power])([broker_id])
        driver.expect_writable(time.monotonic(), FAILOVER_BOUND_SECONDS)
        if not driver.recover_cluster():
            return
        time.sleep(driver.random.uniform(0, 2))
    driver.expect("no_rebalance", start)


def fail_broker_beside_slow_brokers(driver):
    """Late acknowledgements stretch the replication tick, and make the controller move work off a single slow broker."""
    slow_ids = driver.random.sample(BROKER_IDS, driver.random.choice([1, 1, 4]))
    driver.cluster.throttle_nodes(slow_ids, driver.random.choice([0.03, 0.08, 0.2]), 8)
    fail_broker_or_rack(driver)


def inject_random_faults(driver):
    """Overlapping faults. One broker and one controller may lose their disks, and at most one of the two is rolled back."""
    cluster, generator = driver.cluster, driver.random
    disk_fault_ids = [generator.choice(BROKER_IDS), generator.choice(CONTROLLER_IDS)]
    rollback_id = generator.choice(disk_fault_ids)
    if generator.random() < 0.6 or not cluster.has_image(rollback_id):
        cluster.save_image(rollback_id)

    def choose_nodes():
        return generator.choice([
            [generator.choice(BROKER_IDS)], [generator.choice(NODE_IDS)], generator.choice(RACKS),
            generator.sample(NODE_IDS, generator.randint(2, 5)), generator.choice(list(DIRECT_ASSIGNMENTS.values())),
        ])

    def replace_disk():
        node_id = generator.choice(disk_fault_ids)
        generator.choice([cluster.kill_nodes, cluster.cut_power])([node_id])
        (cluster.restore_image if node_id == rollback_id else cluster.wipe_disk)(node_id)
        cluster.start_nodes([node_id])

    def cut_links():
        node_ids = choose_nodes()
        other_ids = exclude_ids(NODE_IDS, node_ids)
        sides = generator.sample([node_ids, generator.choice([other_ids, generator.sample(other_ids, 3)])], 2)
        cluster.cut_links(*sides, generator.choice(["drop", "reject"]), is_one_way=generator.random() < 0.3)

    def move_partition():
        partition, replica_ids = generator.choice(list(DIRECT_ASSIGNMENTS)), [generator.choice(rack[:2]) for rack in RACKS]
        driver.reassign_partition(partition, generator.sample(replica_ids, 3), timeout_seconds=1)

    actions = [
        lambda: cluster.kill_nodes(choose_nodes()), lambda: cluster.cut_power(choose_nodes()),
        lambda: cluster.pause_nodes(choose_nodes()), lambda: cluster.stop_nodes([generator.choice(NODE_IDS)]),
        replace_disk, replace_disk, cut_links, cut_links, move_partition, cluster.restore_links, cluster.restore_links,
        lambda: cluster.resume_nodes(NODE_IDS), lambda: cluster.start_nodes(NODE_IDS), lambda: cluster.start_nodes(NODE_IDS),
    ]
    for action in generator.sample(actions, len(actions)):
        action()
        time.sleep(generator.choice([0, 0.2, 0.5, 1.5, 4]))


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (
        fail_active_controller, fail_broker_or_rack, fail_controller_majority, roll_back_two_replicas, replace_disks_of_rack,
        restart_controller_without_rack, restart_cluster_without_rack, isolate_leader, reconnect_deposed_leader_to_brokers,
        kill_follower_under_partial_cut, stop_replicas_in_turn, crash_controllers_after_fencing, inject_random_faults,
        read_old_records_from_isolated_leader, disconnect_leader_from_replicas, fail_active_controller_during_load,
        wipe_replicas_after_isr_entry, damage_files, replace_voter_during_failover, restart_brokers_in_turn, fail_broker_beside_slow_brokers,
        lose_producer_files,
    )
}
