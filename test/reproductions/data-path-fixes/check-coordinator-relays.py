#!/usr/bin/env python3
"""Checks moves, range deletes and new shards while one coordinator after another lacks all storage nodes."""

import os
import time
from pathlib import Path

from routed_cluster import Cluster

cluster = Cluster("c,c,c,s,s,s,s,s,s,s,s,s,g,g", "shards: 2\nsettings: {balancer: false}")
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
failure_count = 0


def set_links(node: int, peers: list[int], delay_ms: int = 0, loss_percent: int = 0) -> None:
    for peer in peers:
        cluster.set_link(node, peer, delay_ms, loss_percent=loss_percent)
        cluster.set_link(peer, node, delay_ms, loss_percent=loss_percent)


def check_command(command: str) -> None:
    global failure_count
    start_time = time.monotonic()
    result = cluster.run_client(command, 20)
    failure_count += result.returncode != 0
    print(f"{command}: status {result.returncode} after {time.monotonic() - start_time:.1f} s")


set_links(3, [1, 2], int(os.environ.get("DELAY_MS", "175")))
for coordinator in 1, 2, 3:
    print(f"coordinator {coordinator} loses the storage nodes")
    set_links(coordinator, cluster.list_nodes("s"), loss_percent=100)
    check_command("kshard shard add")
    for shard in 2 + coordinator, 1, 2:
        check_command("etcdctl put /registry/pods/a/key value --command-timeout=15s")
        check_command(f"kshard move /registry/pods/a/ --to {shard}")
        check_command("etcdctl del --prefix /registry/pods/ --command-timeout=15s")
    set_links(coordinator, cluster.list_nodes("s"))
    time.sleep(3)
lines = [line for path in Path().glob("node-*.log") for line in path.read_text().splitlines()]
withdrawals = [line for line in lines if "sheds its clients" in line]
print(f"{sum('is_relayed=true' in line for line in lines)} links were relayed")
print(f"expected no failure or withdrawal, got {failure_count=} and {withdrawals=}")
os._exit(int(bool(failure_count or withdrawals)))
