#!/usr/bin/env python3
"""Pauses the leader's node, whose gateway has open writes of a key that other clients keep changing.

CONTROL=1 gives the open writes another key.
"""

import os
import signal
import time

from key_load import get_leader, read_summary, start_cluster, start_load
from routed_cluster import IS_CONTROL

KEY, STALL_LIMIT = "/registry/configmaps/default/shared", 10
PAUSE_SECONDS = int(os.environ.get("PAUSE_SECONDS", "15"))
WRITER_FLAGS = os.environ.get("WRITER_FLAGS", "-clients=8 -value-bytes=16000 -interval=5ms")
OPEN_FLAGS = os.environ.get("OPEN_FLAGS", "-operation=put -clients=500")
cluster = start_cluster("csg,csg,csg", "shards: 1")
leader = get_leader(cluster, 1)
healthy_node = leader % 3 + 1
probe = start_load(
    healthy_node, f"-key=/registry/leases/a/b -duration={PAUSE_SECONDS + 60}s -interval=50ms -timeout=3s"
)
writer = start_load(healthy_node, f"-key={KEY} -duration={PAUSE_SECONDS + 1}s {WRITER_FLAGS}")
open_writes = start_load(leader, f"-key={KEY}{'-other' * IS_CONTROL} {OPEN_FLAGS} -duration=3s -interval=1s")
time.sleep(0.8)
cluster.signal_nodes(signal.SIGSTOP, leader)
time.sleep(PAUSE_SECONDS)
cluster.signal_nodes(signal.SIGCONT, leader)
read_summary("writes through a healthy node", writer)
read_summary("writes through the paused node", open_writes)
stall_seconds = read_summary("writes of an unrelated key", probe)["max_gap"]
print(f"expected a stall of at most {STALL_LIMIT} s, got {stall_seconds:.1f} s")
os._exit(1 if stall_seconds > STALL_LIMIT else 0)
