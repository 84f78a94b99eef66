#!/usr/bin/env python3
"""The disks of the leader and of one follower of a shard with five replicas stall. The control omits the follower.

About half of the runs exceed the limit.
"""

import os

from key_load import get_leader
from routed_cluster import IS_CONTROL
from stalled_leader import check_stalled_leader, start_disk_cluster

cluster = start_disk_cluster(os.environ.get("LAYOUT", "c,c,c,s,s,s,s,s,g"), "shards: 1\nreplicas: 5")
leader = get_leader(cluster, 1)
follower = next(node for node in cluster.list_nodes("s") if node != leader)
os._exit(check_stalled_leader(cluster, [leader] if IS_CONTROL else [leader, follower]))
