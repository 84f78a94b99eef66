#!/usr/bin/env python3
"""Kills a gateway before it commits a range delete, while one of three coordinators is ROUND_TRIP_MS away.

CONTROL=1 omits the delay.
"""

import os
import random
import signal
import subprocess
import time

from routed_cluster import IS_CONTROL, Cluster, get_host, wait_until

ROUND_TRIP_MS = 0 if IS_CONTROL else int(os.environ.get("ROUND_TRIP_MS", "1200"))
PREFIX, STALL_LIMIT = "/registry/pods/default/", 10
DELETING_GATEWAY, OTHER_GATEWAY, DISTANT_NODE = 6, 7, 8


def start_etcdctl(gateway: int, arguments: str) -> subprocess.Popen[bytes]:
    command = f"etcdctl --endpoints {get_host(gateway)}:2379 --command-timeout 60s {arguments}".split()
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def put_key() -> bool:
    return start_etcdctl(OTHER_GATEWAY, f"put {PREFIX}object value").wait() == 0


def pause_during_deletion() -> bool:
    """Returns True, with the gateway still paused, if the pause began between the start and the commit."""
    wait_until(put_key, 30)
    with open(f"node-{DELETING_GATEWAY}.log") as log:
        log.read()
        deletion = start_etcdctl(DELETING_GATEWAY, f"del --prefix {PREFIX}")
        while "range deletion started" not in log.read() and deletion.poll() is None:
            time.sleep(0.001)
    time.sleep(random.uniform(0.02, 0.15))
    cluster.signal_nodes(signal.SIGSTOP, DELETING_GATEWAY)
    put = start_etcdctl(OTHER_GATEWAY, f"put {PREFIX}object value")
    if not wait_until(lambda: put.poll() is not None, 1.5):
        return True
    cluster.signal_nodes(signal.SIGCONT, DELETING_GATEWAY)
    deletion.wait()
    time.sleep(1)
    return False


cluster = Cluster("c,c,s,s,s,g,g,c", "shards: 1")
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
for node in set(cluster.roles) - {DISTANT_NODE}:
    cluster.set_link(node, DISTANT_NODE, ROUND_TRIP_MS // 2)
    cluster.set_link(DISTANT_NODE, node, ROUND_TRIP_MS // 2)
for node in set(cluster.roles) - {DISTANT_NODE, DELETING_GATEWAY}:  # Lengthens the time before the commit.
    cluster.set_link(DELETING_GATEWAY, node, 20)
time.sleep(15)
start_time = time.monotonic()
assert put_key()
print(f"a put without a fault takes {time.monotonic() - start_time:.2f} s")
if not wait_until(pause_during_deletion, 90):
    raise TimeoutError("no pause has hit an undecided range delete within 90 s")
start_time = time.monotonic() - 1.5
cluster.stop_nodes(DELETING_GATEWAY)
wait_until(put_key, 120)
stall = time.monotonic() - start_time
print(f"expected a stall of at most {STALL_LIMIT} s, got {stall:.1f} s")
os._exit(1 if stall > STALL_LIMIT else 0)
