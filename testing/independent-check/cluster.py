"""The node processes and their disks. By default the configuration has only ids, addresses, racks and the broker count."""

import base64
import os
import shutil
import signal
import struct
import subprocess
import time
import urllib.request
from pathlib import Path

from loop_disk import LoopDisk
from network import Network, get_address, run_shell

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "quorumlog"
BROKER_IDS = [1, 2, 3, 4, 5, 6]
CONTROLLER_IDS = [9001, 9002, 9003, 9004, 9005]
NODE_IDS = BROKER_IDS + CONTROLLER_IDS
RACKS = [[1, 4, 9001, 9004], [2, 5, 9002, 9005], [3, 6, 9003]]
CLIENT_PORT = 9092
CONTROLLER_PORT = 9093
HTTP_PORT = 9400
DATA_PATH = "disk/data"
STOP_TIMEOUT_SECONDS = 90
# With these, a run of minutes has snapshots, checkpoints, merges, scrubs, evicted producers and reads from disk.
SMALL_NODE_LIMITS = {"metadata.log.max.entries.between.snapshots": 200}
SMALL_BROKER_LIMITS = {
    "log.cache.bytes": 1 << 20, "log.checkpoint.bytes": 1 << 19, "log.wal.file.bytes": 1 << 20, "log.checkpoint.interval.ms": 5000,
    "log.retention.check.interval.ms": 2000, "log.scrub.interval.ms": 5000, "offsets.checkpoint.interval.bytes": 16384,
    "log.wal.bypass.bytes": 128,
}


def exclude_ids(node_ids, excluded_ids):
    return [node_id for node_id in node_ids if node_id not in excluded_ids]


def fetch_page(node_id, path):
    """Returns the body of the node's HTTP response, or None if the request fails."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{get_address(node_id)}:{HTTP_PORT}{path}", timeout=2) as response:
            return response.read().decode()
    except OSError:
        return None


def find_active_controller():
    for node_id in CONTROLLER_IDS:
        for line in (fetch_page(node_id, "/metrics") or "").splitlines():
            if line.split("{")[0].split(" ")[0] == "quorumlog_controller_active" and float(line.split()[-1]) == 1:
                return node_id
    return None


class Cluster:
    def __init__(self, output_directory, history, has_small_limits, has_loop_disks):
        self.has_small_limits = has_small_limits
        self._loop_disks = {}
        self._directory = output_directory
        self._history = history
        self._processes = {}
        self._network = Network(NODE_IDS)
        run_shell("mount -t tmpfs tmpfs /dev/shm")
        if has_loop_disks:
            # Each node has a copy of this mount namespace, which would otherwise keep an unmounted file system in use.
            run_shell(f"mount --bind '{output_directory}' '{output_directory}'; mount --make-shared '{output_directory}'")
        subprocess.run([LAUNCHER, "create-secret", output_directory / "cluster.secret"], check=True, capture_output=True)
        for node_id in NODE_IDS:
            self._get_path(node_id, "disk").mkdir(parents=True)
            if has_loop_disks:
                self._loop_disks[node_id] = LoopDisk(self._get_path(node_id, "disk.ext4"), self._get_path(node_id, "disk"))
            self._get_path(node_id, DATA_PATH).mkdir()
            self._sync_disk(node_id)
            self._get_path(node_id, "node.properties").write_text(self._format_configuration(node_id))

    def _get_path(self, node_id, name):
        return self._directory / f"node-{node_id}" / name

    def _format_configuration(self, node_id):
        address = get_address(node_id)
        properties = {
            "node.id": node_id,
            "log.dirs": self._get_path(node_id, DATA_PATH),
            "cluster.secret.file": self._directory / "cluster.secret",
            "controller.quorum.voters": ",".join(f"{voter_id}@{get_address(voter_id)}:{CONTROLLER_PORT}" for voter_id in CONTROLLER_IDS),
            "http.listener": f"{address}:{HTTP_PORT}",
        }
        if node_id in BROKER_IDS:
            properties["listeners"] = f"PLAINTEXT://{address}:{CLIENT_PORT},INTERNAL://{address}:9192"
            properties["broker.rack"] = next(f"rack-{index}" for index, rack in enumerate(RACKS) if node_id in rack)
        else:
            properties["cluster.initial.broker.count"] = len(BROKER_IDS)
        if self.has_small_limits:
            properties |= SMALL_NODE_LIMITS | (SMALL_BROKER_LIMITS if node_id in BROKER_IDS else {})
        return "".join(f"{key}={value}\n" for key, value in properties.items())

    def _record_fault(self, action, node_ids, **details):
        self._history.record_event("fault", action=action, node_ids=list(node_ids), wall_time=time.time(), **details)

    def record_exits(self):
        """Records the nodes that have exited by themselves."""
        for node_id, process in list(self._processes.items()):
            if process.poll() is not None:
                self._history.record_event("exit", node_id=node_id, status=process.returncode, is_requested=False)
                del self._processes[node_id]

    def _send_signal(self, node_ids, signal_number):
        self.record_exits()
        running_ids = [node_id for node_id in node_ids if node_id in self._processes]
        for node_id in running_ids:
            self._processes[node_id].send_signal(signal_number)
        self._record_fault(signal_number.name, running_ids)
        return running_ids

    def start_nodes(self, node_ids):
        """Starts those of `node_ids` that do not run. Each has its own /dev/shm, as on its own machine."""
        self.record_exits()
        stopped_ids = exclude_ids(node_ids, self._processes)
        self._record_fault("start", stopped_ids)
        for node_id in stopped_ids:
            os.makedirs(f"/dev/shm/{node_id}", exist_ok=True)
            role = "broker" if node_id in BROKER_IDS else "controller"
            with open(self._get_path(node_id, "node.log"), "a") as log_file:
                self._processes[node_id] = subprocess.Popen(
                    ["ip", "netns", "exec", f"n{node_id}", "sh", "-ec", f'mount --bind /dev/shm/{node_id} /dev/shm; exec "$@"',
                     "sh", LAUNCHER, role, "--config", self._get_path(node_id, "node.properties")],
                    stdout=log_file, stderr=log_file, start_new_session=True,
                )

    def kill_nodes(self, node_ids):
        for node_id in self._send_signal(node_ids, signal.SIGKILL):
            self._processes.pop(node_id).wait()

    def stop_nodes(self, node_ids):
        self.resume_nodes(node_ids)
        for node_id in self._send_signal(node_ids, signal.SIGTERM):
            process = self._processes.pop(node_id)
            try:
                process.wait(STOP_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                process.kill()
            self._history.record_event("exit", node_id=node_id, status=process.wait(), is_requested=True)

    def pause_nodes(self, node_ids):
        self._send_signal(node_ids, signal.SIGSTOP)

    def resume_nodes(self, node_ids):
        self._send_signal(node_ids, signal.SIGCONT)

    def cut_power(self, node_ids):
        """Kills the nodes and erases their shared memory. Unsynced writes are lost only on loop disks."""
        self.kill_nodes(node_ids)
        self._record_fault("erase_shared_memory", node_ids)
        for node_id in node_ids:
            shutil.rmtree(f"/dev/shm/{node_id}", ignore_errors=True)
            if node_id in self._loop_disks:
                self._loop_disks[node_id].discard_unsynced_writes()

    def throttle_nodes(self, node_ids, pause_seconds, duration_seconds):
        """Lets the nodes run for only 20 ms after each `pause_seconds`."""
        self._record_fault("throttle", node_ids, pause_seconds=pause_seconds)
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            for signal_number, sleep_seconds in ((signal.SIGSTOP, pause_seconds), (signal.SIGCONT, 0.02)):
                for node_id in self._processes.keys() & node_ids:
                    self._processes[node_id].send_signal(signal_number)
                time.sleep(sleep_seconds)

    def cut_links(self, source_ids, target_ids, action="drop", is_one_way=False):
        self._network.cut_links(source_ids, target_ids, action, is_one_way)
        self._record_fault(action, source_ids, target_ids=list(target_ids), is_one_way=is_one_way)

    def restore_links(self, node_ids=NODE_IDS):
        self._network.restore_links(node_ids)
        self._record_fault("restore_links", node_ids)

    def has_image(self, node_id):
        return self._get_path(node_id, "image").exists()

    def save_image(self, node_id):
        """Copies the data directory while the node is paused."""
        self.pause_nodes([node_id])
        time.sleep(0.05)  # System calls that are in progress must end first.
        self._replace_directory(node_id, DATA_PATH, "image")
        self.resume_nodes([node_id])

    def restore_image(self, node_id):
        self._record_fault("restore_image", [node_id])
        self._replace_directory(node_id, "image", DATA_PATH)

    def wipe_disk(self, node_id):
        self._record_fault("wipe_disk", [node_id])
        shutil.rmtree(self._get_path(node_id, DATA_PATH))
        self._get_path(node_id, DATA_PATH).mkdir()
        self._sync_disk(node_id)

    def damage_file(self, node_id, generator):
        """Flips a bit of, truncates or deletes one file with records or metadata. The node must not run."""
        paths = sorted(path for path in self._get_path(node_id, DATA_PATH).glob("*/*") if path.is_file() and path.stat().st_size > 0)
        path = generator.choice(paths)
        action = generator.choice(["flip_bit", "flip_bit", "truncate_file", "delete_file"])
        position = generator.randrange(max(1, len(path.read_bytes().rstrip(b"\0"))))
        self._record_fault(action, [node_id], file=path.name, position=position)
        if action == "delete_file":
            path.unlink()
        elif action == "truncate_file":
            os.truncate(path, position)
        else:
            contents = bytearray(path.read_bytes())
            contents[position] ^= 1 << generator.randrange(8)
            path.write_bytes(contents)

    def delete_producer_files(self, broker_id):
        self._record_fault("delete_producer_files", [broker_id])
        for path in self._get_path(broker_id, DATA_PATH).glob("records/producers-*"):
            path.unlink()

    def read_directory_id(self, controller_id):
        text = (self._get_path(controller_id, DATA_PATH) / "meta.properties").read_text()
        return struct.unpack(">qq", base64.urlsafe_b64decode(text.split("directory.id=")[1].split()[0] + "=="))

    def delete_data(self):
        for disk in self._loop_disks.values():
            disk.delete()
        for node_id in NODE_IDS:
            for name in (DATA_PATH, "image"):
                shutil.rmtree(self._get_path(node_id, name), ignore_errors=True)

    def _replace_directory(self, node_id, source_name, target_name):
        target = self._get_path(node_id, target_name)
        shutil.rmtree(target, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self._get_path(node_id, source_name), target], check=True)
        self._sync_disk(node_id)

    def _sync_disk(self, node_id):
        """Keeps a later power loss from damaging what the harness has written."""
        if node_id in self._loop_disks:
            subprocess.run(["sync", "--file-system", self._get_path(node_id, "disk")], check=True)
