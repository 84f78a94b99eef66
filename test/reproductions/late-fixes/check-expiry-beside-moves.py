#!/usr/bin/env python3
"""N435: measures the delay that moves add to a key's expiry, which must never be early. The control moves another type."""

import time

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, wait_until

KEY, TTL_SECONDS = "/registry/pods/default/web", 20
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
lease = wait_until(lambda: cluster.run_etcdctl("lease", "grant", TTL_SECONDS), "a lease")["ID"]
start_time, move_count = time.monotonic(), 0
wait_until(lambda: cluster.run_etcdctl("put", KEY, "value", f"--lease={lease:x}"), "the put")
while cluster.read_values(KEY) != {}:
    move_count += 1
    target = "secrets" if IS_CONTROL else "pods"
    cluster.run_kshard("move", target, "--to", 1 + move_count % 2, is_quiet=True).check_returncode()
delay = time.monotonic() - start_time - TTL_SECONDS
report_result(delay >= 0, "no early expiry", f"a delay of {delay:.2f} s after {move_count} moves")
