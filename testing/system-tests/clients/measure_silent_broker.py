#!/usr/bin/env python3
"""Measures how long clients with different timeouts stall when a broker freezes.

All clients run at once against the running three-broker cluster in CLUSTER_DIRECTORY. Each broker in turn gets SIGSTOP,
and SIGCONT after PAUSE_SECONDS. A stall is the longest time from a record's scheduled send until its acknowledgement
(producer) or its delivery (consumer), so one near PAUSE_SECONDS means that the client did not recover by itself.
"""

import argparse
import json
import os
import signal
import subprocess
import threading
import time
import uuid
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
SEND_INTERVAL_SECONDS = 0.02
RECOVERY_SECONDS = 15
JAVA_TIMEOUTS = "request.timeout.ms={0} socket.connection.setup.timeout.ms={1} socket.connection.setup.timeout.max.ms={1}"
LIBRDKAFKA_TIMEOUTS = "socket.timeout.ms={0} request.timeout.ms={0} socket.connection.setup.timeout.ms=1000 fetch.wait.max.ms=100"
PROFILES = [
    ("java", ""),
    ("java", "request.timeout.ms=1000"),
    ("java", JAVA_TIMEOUTS.format(2000, 1000)),
    ("java", JAVA_TIMEOUTS.format(1000, 500)),
    ("java", JAVA_TIMEOUTS.format(500, 250) + " fetch.max.wait.ms=100"),
    ("librdkafka", ""),
    ("librdkafka", LIBRDKAFKA_TIMEOUTS.format(2000) + " topic.metadata.refresh.interval.ms=1000"),
    ("librdkafka", LIBRDKAFKA_TIMEOUTS.format(1000)),
    ("librdkafka", LIBRDKAFKA_TIMEOUTS.format(1000) + " topic.metadata.refresh.interval.ms=1000"),
]


class ClientPair:
    """A producer and a consumer on a topic of their own. A record's value is its scheduled send time."""

    def __init__(self, name, program, settings):
        self.name = name
        topic = f"silent-{uuid.uuid4()}"
        # The first record creates the topic, without which a librdkafka consumer fails.
        subprocess.run([*program, "produce", topic, *settings], input=b"0\t0\n", capture_output=True, check=True)
        self.arrival_times = [{}, {}]
        commands = [["produce", topic, *settings], ["consume", topic, f"group.id={topic}", *settings]]
        self.processes = [
            subprocess.Popen(program + command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
            for command in commands
        ]
        for process, arrival_times in zip(self.processes, self.arrival_times):
            threading.Thread(target=record_arrivals, args=(process, arrival_times), daemon=True).start()

    def compute_stalls(self, send_times):
        return [max(times.get(sent, float("inf")) - sent for sent in send_times) for times in self.arrival_times]


def record_arrivals(process, arrival_times):
    for line in process.stdout:
        if line.startswith("Partition:"):
            arrival_times.setdefault(float(line.split("\t")[2]), time.monotonic())


def send_records(pairs, duration_seconds):
    start_time = time.monotonic()
    send_times = [start_time + index * SEND_INTERVAL_SECONDS for index in range(int(duration_seconds / SEND_INTERVAL_SECONDS))]
    for send_time in send_times:
        time.sleep(max(0, send_time - time.monotonic()))
        for pair in pairs:
            if any(process.poll() is not None for process in pair.processes):
                raise RuntimeError(f"a client of '{pair.name}' has exited")
            print(f"{send_time}\t{send_time}", file=pair.processes[0].stdin, flush=True)
    return send_times


def measure_stalls(pairs, broker_pids, pause_seconds):
    """Returns the send times of each pause."""
    send_records(pairs, RECOVERY_SECONDS)
    pauses = []
    for pid in broker_pids:
        in_flight = send_records(pairs, 1)
        os.kill(pid, signal.SIGSTOP)
        try:
            pauses.append(in_flight + send_records(pairs, pause_seconds))
        finally:
            os.kill(pid, signal.SIGCONT)
        send_records(pairs, RECOVERY_SECONDS)
    return pauses


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("--pause-seconds", type=int, default=70)
    parser.add_argument("--python", default=Path.home() / ".cache/quorumlog/clients/python/bin/python", help="has confluent-kafka")
    arguments = parser.parse_args()
    manifest = json.loads((arguments.cluster_directory / "cluster.json").read_text())
    java = subprocess.check_output(ROOT / "bin/find-jdk", text=True).strip() + "/bin/java"
    class_path = f"{ROOT}/testing/system-tests/target/test-classes:{ROOT}/tools/cli/target/lib/*"
    programs = {
        "java": [java, "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", class_path, "io.quorumlog.systemtests.clients.JavaDriver"],
        "librdkafka": [arguments.python, ROOT / "testing/system-tests/clients/confluent_kafka_driver.py"],
    }
    servers = f"bootstrap.servers={manifest['bootstrapServers']}"
    pairs = [ClientPair(f"{client} {settings or 'defaults'}", programs[client], [servers, *settings.split()]) for client, settings in PROFILES]
    try:
        pauses = measure_stalls(pairs, [node["pid"] for node in manifest["nodes"] if node["role"] == "broker"], arguments.pause_seconds)
    finally:
        for pair in pairs:
            for process in pair.processes:
                process.kill()
    for pair in pairs:
        print(pair.name)
        for role, stalls in zip(["producer", "consumer"], zip(*map(pair.compute_stalls, pauses))):
            print(f"  {role} stalls in seconds:", *(f"{stall:.2f}" for stall in stalls))


if __name__ == "__main__":
    main()
