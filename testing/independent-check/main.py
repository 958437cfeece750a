"""Runs 5 controllers and 6 brokers in 3 racks under faults, and checks what the clients observed against the promises."""

import argparse
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import LAUNCHER, NODE_IDS, Cluster
from driver import Driver
from history import HistoryWriter, load_history
from report import print_report
from scenarios import SCENARIOS
from self_test import run_self_test
from workload import Workload

UNSHARE_COMMAND = ["unshare", "--net", "--mount-proc", "--pid", "--fork", "--kill-child"]
USER_NAMESPACE_OPTIONS = ["--user", "--map-root-user"]


def parse_arguments():
    parser = argparse.ArgumentParser(prog="bin/independent-check", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="selects the faults (default: random)")
    parser.add_argument("--minutes", type=float, default=10, help="no scenario starts after this time (default: 10)")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, metavar="NAME",
                        default=[*SCENARIOS, "inject_random_faults", "inject_random_faults"], help=", ".join(SCENARIOS))
    parser.add_argument("--output-directory", type=Path, help="a new directory for the history and the nodes' logs")
    parser.add_argument("--small-limits", action="store_true", help="shrink the nodes' caches and maintenance intervals")
    parser.add_argument("--loop-disks", action="store_true", help="make a power loss drop unsynced writes; needs root")
    parser.add_argument("--check", type=Path, metavar="HISTORY", help="only check the history.jsonl of an earlier run")
    parser.add_argument("--self-test", action="store_true", help="only show that each check can fail")
    return parser.parse_args()


def run_scenarios(driver, names, minutes):
    deadline = time.monotonic() + minutes * 60
    while True:
        for name in driver.random.sample(names, len(names)):
            if time.monotonic() > deadline or not driver.recover_cluster():
                return
            print(f"{time.strftime('%H:%M:%S')} monotonic={time.monotonic():.1f} {name}")
            driver.scenario_name = name
            SCENARIOS[name](driver)


def run_cluster(arguments):
    output_directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="independent-check-")) / "run").resolve()
    if output_directory.exists():
        sys.exit(f"--output-directory {output_directory} exists already")
    output_directory.mkdir(parents=True)
    print(f"seed={arguments.seed} output_directory={output_directory}")
    history = HistoryWriter(output_directory / "history.jsonl")
    cluster = Cluster(output_directory, history, arguments.small_limits, arguments.loop_disks)
    driver = Driver(cluster, history, random.Random(arguments.seed))
    if not driver.recover_cluster():
        sys.exit(f"the cluster did not start; see the logs in {output_directory}")
    workload = Workload(history)
    workload.start_clients(arguments.seed)
    time.sleep(10)
    run_scenarios(driver, arguments.scenarios, arguments.minutes)
    driver.recover_cluster()
    time.sleep(5)
    workload.stop_clients()
    driver.read_final_state()
    cluster.kill_nodes(NODE_IDS)
    is_success = print_report(load_history(output_directory / "history.jsonl"))
    if is_success:
        cluster.delete_data()
    return is_success


def main():
    arguments = parse_arguments()
    if arguments.self_test:
        return run_self_test()
    if arguments.check:
        return print_report(load_history(arguments.check))
    if os.environ.get("INDEPENDENT_CHECK_UNSHARED") != "1" or os.getpid() != 1:
        subprocess.run([LAUNCHER, "--help"], check=True, stdout=subprocess.DEVNULL)  # Builds while Maven still has a network.
        environment = {**os.environ, "QUORUMLOG_SKIP_BUILD": "1", "INDEPENDENT_CHECK_UNSHARED": "1"}
        options = [] if arguments.loop_disks else USER_NAMESPACE_OPTIONS  # A user namespace cannot mount ext4.
        os.execvpe("unshare", [*UNSHARE_COMMAND, *options, sys.executable, *sys.argv], environment)
    return run_self_test() and run_cluster(arguments)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
