"""One network namespace per node, joined by a bridge on which the clients run. No rule affects the clients."""

import subprocess
from collections import defaultdict

CLIENT_ADDRESS = "10.213.0.254"
NFT_ACTIONS = {"drop": "drop", "reject": "meta l4proto tcp reject with tcp reset"}


def get_address(node_id):
    return f"10.213.{node_id // 1000}.{node_id % 1000}"


def run_shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


class Network:
    """Must be created in private network and mount namespaces."""

    def __init__(self, node_ids):
        self._filtered_ids = set()
        run_shell(f"""mount -t tmpfs tmpfs /run; ip link set lo up
            ip link add bridge0 type bridge; ip addr add {CLIENT_ADDRESS}/16 dev bridge0; ip link set bridge0 up""")
        for node_id in node_ids:
            run_shell(f"""ip netns add n{node_id}; ip link add v{node_id} type veth peer name eth0 netns n{node_id}
                ip link set v{node_id} master bridge0 up; ip -n n{node_id} addr add {get_address(node_id)}/16 dev eth0
                ip -n n{node_id} link set eth0 up; ip -n n{node_id} link set lo up""")

    def cut_links(self, source_ids, target_ids, action="drop", is_one_way=False):
        """Drops or rejects the packets from `source_ids` to `target_ids`, and those back unless `is_one_way`."""
        blocked_ids = defaultdict(set)
        for source_id in source_ids:
            for target_id in set(target_ids) - {source_id}:
                blocked_ids[target_id].add(source_id)
                if not is_one_way:
                    blocked_ids[source_id].add(target_id)
        commands = {}
        for node_id, peer_ids in blocked_ids.items():
            peers = "ip saddr { " + ", ".join(map(get_address, peer_ids)) + " }"
            # The reset with which a peer rejects a packet must pass this node's own rule.
            accept_resets = f"{peers} tcp flags rst accept;" if action == "reject" else ""
            commands[node_id] = (
                "table ip faults { chain input { type filter hook input priority 0; "
                f"{accept_resets} {peers} {NFT_ACTIONS[action]}; }}; }}"
            )
        self._filtered_ids.update(commands)
        self._run_nft(commands)

    def restore_links(self, node_ids):
        """Removes the rules of `node_ids`. The rules of other nodes still block what `node_ids` send to them."""
        self._run_nft(dict.fromkeys(self._filtered_ids & set(node_ids), "flush ruleset"))
        self._filtered_ids -= set(node_ids)

    @staticmethod
    def _run_nft(commands):
        processes = [
            subprocess.Popen(["nsenter", f"--net=/run/netns/n{node_id}", "nft", command])
            for node_id, command in commands.items()
        ]
        for process in processes:
            if process.wait() != 0:
                raise RuntimeError(f"exit status {process.returncode} of {process.args}")
