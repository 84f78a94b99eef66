#!/usr/bin/env python3
"""P8: an undo treats the new refusal for a shard without a leader as fatal, instead of retrying for 2 minutes."""

import subprocess
import time

from site_cluster import IS_CONTROL, PROGRAM, Cluster, run_scenario, wait_until

KEY_COUNT, OUTAGE_SECONDS = 10000, 4 if IS_CONTROL else 12
PREFIX = "/registry/secrets/shop/"


def check_undo() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage")
    roles |= dict.fromkeys((4, 5, 6), "storage") | {7: "gateway"}
    cluster = Cluster(roles, {}, "balancer: false")
    cluster.start_nodes(*roles)
    cluster.wait_until_ready()
    first_shard = cluster.get_status()["shards"][0]
    nodes = set(range(1, 7)) - set(first_shard["replicas"])
    cluster.run_kshard(f"shard add --nodes {','.join(map(str, nodes))}")
    cluster.run_kshard("move secrets --to 2")
    cluster.put_keys(PREFIX, KEY_COUNT, 200)
    cluster.run_kshard("backup before.backup")
    if not cluster.run_etcdctl(f"del --prefix {PREFIX}", 60):
        raise RuntimeError(f"the deletion of {PREFIX} failed")

    def count_keys() -> int:
        command = f"etcdctl --endpoints {cluster.endpoint} get --keys-only --prefix {PREFIX}"
        return len(subprocess.check_output(command.split()).split())

    command = f"{PROGRAM} restore before.backup --prefix {PREFIX} --endpoints {cluster.endpoint}"
    undo = subprocess.Popen(command.split(), stdout=subprocess.DEVNULL)
    if not wait_until(count_keys, 30) or undo.poll() is not None:
        raise RuntimeError("the undo is not writing keys")
    stopped_nodes = sorted(nodes)[1:]
    for node in stopped_nodes:
        cluster.processes[node].kill()
    time.sleep(OUTAGE_SECONDS)
    cluster.start_nodes(*stopped_nodes)
    exit_status = undo.wait(120)
    cluster.wait_until_ready()
    print(f"exit status {exit_status}, {count_keys()} of {KEY_COUNT} keys restored")
    return exit_status == 0


run_scenario(check_undo)
