#!/usr/bin/env python3
"""AP3, AP7: a range delete that has deleted keys gets the error that means "Nothing changed"."""

import json
import subprocess
import time

from site_cluster import IS_CONTROL, Cluster, run_scenario

KEY_COUNT, LIST_COUNT = 20000, 0 if IS_CONTROL else 12


def check_deletion() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage")
    roles |= dict.fromkeys((4, 5, 6), "storage") | {7: "gateway"}
    cluster = Cluster(roles, {}, "balancer: false")
    cluster.start_nodes(*roles)
    cluster.wait_until_ready()
    cluster.run_kshard("shard add --nodes 1,2,3")
    cluster.run_kshard("shard add --nodes 4,5,6")
    cluster.run_kshard("move pods --to 2")
    cluster.run_kshard("move pods -n z --to 3")
    cluster.put_keys("/registry/pods/a/pod-", KEY_COUNT, 100)

    def start_etcdctl(arguments: str) -> subprocess.Popen[str]:
        command = f"etcdctl --endpoints {cluster.endpoint} --command-timeout 40s -w json {arguments}"
        return subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    deletion = start_etcdctl("del --prefix /registry/pods/")
    time.sleep(1.5)
    for node in 4, 5, 6:
        cluster.processes[node].kill()
    time.sleep(1)
    for _ in range(LIST_COUNT):
        start_etcdctl("get --prefix /registry/pods/z/")
    error = (deletion.communicate()[1] or "success").splitlines()[-1]
    output = start_etcdctl("get --prefix --limit 1 /registry/pods/a/").communicate()[0]
    deleted_count = KEY_COUNT - json.loads(output).get("count", 0)
    print(f"{deleted_count} of {KEY_COUNT} keys deleted; the answer was: {error}")
    return not (deleted_count and "too many requests" in error)


run_scenario(check_deletion)
