#!/usr/bin/env python3
"""Usage: check-interrupted-command.py CASE

Interrupts the first command of CASE at a paused gateway, and runs the other commands through other gateways.
Settings, rules and replicas must not change when the gateway continues. The control restarts the gateway instead.
"""

import signal
import sys
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, start_process, wait_until
from pausing_proxy import PausingProxy
from private_state import isolate_state

RESTART_COORDINATORS = "restart coordinators"
EVICT_RECEIPTS = "evict receipts"
# Each value has the bytes at which the proxy pauses the gateway, the interrupted command, and the later commands.
CASES = {
    "unchanged-setting": ["settings", "settings --min-retention=0s", "settings --min-retention=30m"],
    "restart": ["settings", "settings --min-retention=0s", "settings --min-retention=1h", RESTART_COORDINATORS],
    "eviction": ["settings", "settings --min-retention=0s", "settings --min-retention=1h", EVICT_RECEIPTS],
    "balancer": ["balancer", "balancer off", "balancer on"],
    "cancel-removal": ["remove", "shard remove 3", "cancel --shard 3"],
    "cancel-drain": ["drain", "node drain 7", "cancel --node 7"],
    "cancel-move": ["secrets", "move secrets --to 2", "cancel secrets"],
    "remove-spread": ["remove", "shard remove 3", "rule spread secrets --over 3"],
    "remove-split": ["remove", "shard remove 3", "split secrets --parts 3"],
    "reserve-spread": ["events", "rule reserve events --shards 3", "rule spread secrets --over 3"],
    "clear-move": ["clear", "rule clear --all", "move secrets --to 3"],
}


def get_configuration() -> list[object]:
    status = wait_until(cluster.get_status, "the status")
    outputs = [cluster.run_kshard(*command.split(), is_quiet=True).stdout for command in ("settings", "rule list")]
    shard_ids = [shard["id"] for shard in status["shards"]]
    pinned_nodes = [sorted(shard["replicas"]) for shard in status["shards"] if shard["id"] > cluster.shard_count]
    return [*outputs, shard_ids, pinned_nodes, {key: value for key, value in status.items() if "balancer" in key}]


marker, first_command, *later_commands = CASES[sys.argv[1]]
isolate_state()
cluster = Cluster({**SAMPLE_ROLES, 7: "storage"}, shard_count=3)
cluster.start_all_nodes()
cluster.run_kshard("status", "--wait-until-safe=60s", is_quiet=True).check_returncode()
for namespace in "adhlptx":
    cluster.put_key(f"/registry/secrets/{namespace}/key", "value")
proxy = PausingProxy(cluster.processes[4], cluster.get_endpoint(4), marker.encode())
cluster.endpoints = f"{cluster.get_endpoint(5)},{cluster.get_endpoint(6)}"
process = start_process(["kshard", *first_command.split(), f"--endpoints={proxy.endpoint}"], Path("log"))
wait_until(proxy.paused.is_set, "the pause of gateway 4", timeout=15)
process.send_signal(signal.SIGINT)
print(f"`{first_command}` exited with status {process.wait(30)}: {Path('log').read_text()}")
for later_command in later_commands:
    if later_command == RESTART_COORDINATORS:
        cluster.kill_nodes(1, 2, 3)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_ready()
    elif later_command == EVICT_RECEIPTS:
        for _ in range(400):
            cluster.run_kshard("balancer", "on", is_quiet=True).check_returncode()
    else:
        cluster.run_kshard(*later_command.split()).check_returncode()
expected = get_configuration()
if IS_CONTROL:
    cluster.kill_nodes(4)
    cluster.start_nodes(4)
cluster.processes[4].send_signal(signal.SIGCONT)
time.sleep(12)
actual = get_configuration()
report_result(actual == expected, str(expected), str(actual))
