"""Overlapping process, disk and link faults of a minority of the nodes."""

import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from routed_cluster import Cluster, get_host, run_shell

MAX_IMAGE_COUNT = 3
LINK_STATES = [(0, 0), (0, 0), (0, 0), (0, 100), (0, 100), (0, 20), (60, 5), (250, 0), (500, 0)]  # delay_ms, loss
FILTER_RULES = {
    "mtu": "meta length > 1400 drop",
    "jumbo": "meta length > 8500 drop",
    "syn": "tcp flags & (syn | ack) == syn drop",
    "reject": "meta l4proto tcp reject with tcp reset",
    "police": "limit rate over 50 kbytes/second burst 64 kbytes drop",
}


class CompoundFault:
    """Applies random actions to targets. No action waits for the end of an earlier one.

    The saved disk images outlast the fault, so a later fault can restore one of any age, and more than once.
    """

    def __init__(self, cluster: Cluster, targets: list[int], log_action: Callable[[str], None]) -> None:
        self.cluster, self.targets, self.log_action = cluster, targets, log_action
        self.tracers: dict[int, subprocess.Popen[bytes]] = {}

    def run_actions(self, actions: list[str], duration: float, interval: float) -> None:
        """Returns with all targets running. The caller must restore the links."""
        deadline = time.time() + duration
        while time.time() < deadline:
            node, action = random.choice(self.targets), random.choice(actions)
            if node not in self.cluster.processes and action not in ("links", "cut", *FILTER_RULES):
                action = "start"
            elif node in self.cluster.processes and self.cluster.processes[node].poll() is not None:
                break  # The caller reports the exit.
            self.log_action(f"compound {action} {node}")
            self.apply_action(action, node)
            time.sleep(max(0, min(interval * random.random() ** 3, deadline - time.time())))
        for node in self.targets:
            self.set_filter(node, "")
            self.apply_action("resume" if node in self.cluster.processes else "start", node)

    def apply_action(self, action: str, node: int) -> None:
        cluster = self.cluster
        if action in ("links", "cut", "heal"):
            self.change_links(action, node)
            return
        if action in FILTER_RULES:
            self.set_filter(node, FILTER_RULES[action])
            return
        if tracer := self.tracers.pop(node, None):
            tracer.kill()
            tracer.wait()
        if action == "start":
            cluster.start_nodes(node)
            time.sleep(0.05)
        elif action == "kill":
            cluster.stop_nodes(node)
        elif action in ("pause", "resume"):
            cluster.signal_nodes(signal.SIGSTOP if action == "pause" else signal.SIGCONT, node)
        elif action == "slowsync":
            self.tracers[node] = cluster.delay_syncs(node, random.choice([20, 200, 900, 3000]))
        elif action == "save":
            cluster.save_snapshot(node)
            os.rename(f"{node}.snapshot", f"{node}.saved-{random.randrange(MAX_IMAGE_COUNT)}")
        else:
            self.replace_disk(action, node)
            self.apply_action("start", node)

    def set_filter(self, node: int, rule: str) -> None:
        """Applies the nftables rule to the traffic between node and random peers. An empty rule removes the filter."""
        peers = [get_host(peer) for peer in self.cluster.roles if peer != node]
        addresses = ",".join(random.choice([peers, random.sample(peers, random.randint(1, len(peers)))]))
        script = "flush ruleset; add table ip fault"
        for hook, field in random.sample([("input", "saddr"), ("output", "daddr")], random.randint(1, 2) * bool(rule)):
            script += f"; add chain ip fault {hook} {{ type filter hook {hook} priority 0; }}"
            script += f"; add rule ip fault {hook} ip {field} {{ {addresses} }} {rule}"
            self.log_action(f"links {node} {hook} {addresses}: {rule}")
        run_shell(f"{self.cluster.prefixes[node]} nft '{script}'")

    def change_links(self, action: str, node: int) -> None:
        self.set_filter(node, "")
        for peer in sorted(set(self.cluster.roles) - {node}):
            states = [(0, 100 * (action == "cut" and random.random() < 0.4))] * 2
            if action == "links":
                states = random.choices(LINK_STATES, k=2)
            for pair, (delay_ms, loss_percent) in zip([(node, peer), (peer, node)], states, strict=True):
                self.cluster.set_link(*pair, delay_ms, delay_ms // 5, loss_percent)
            if states != [(0, 0)] * 2:
                self.log_action(f"links {node} to and from {peer}: (delay_ms, loss) {states}")

    def replace_disk(self, action: str, node: int) -> None:
        """Stops node. With the action exchange, its current image becomes a saved one, and can return later."""
        images = list(Path().glob(f"{node}.saved-*"))
        if action in ("restore", "exchange") and images:
            image = random.choice(images)
            self.log_action(f"fault: {image} is {time.time() - image.stat().st_mtime:.0f} s old")
            run_shell(f"cp --sparse=always {image} {node}.snapshot")
            if action == "exchange":
                run_shell(f"ln -f {node}.img {image}")
            self.cluster.cut_power(node, restores_snapshot=True)
        elif action == "power":
            self.cluster.cut_power(node)
        else:
            self.cluster.stop_nodes(node)
            if action == "wipe":
                if self.cluster.has_disks:
                    self.apply_action("save", node)
                shutil.rmtree(f"disk-{node}/data", ignore_errors=True)
