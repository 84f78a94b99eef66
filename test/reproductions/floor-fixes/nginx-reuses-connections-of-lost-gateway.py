#!/usr/bin/env python3
"""N575: the machine of one of two gateways is lost while nginx has idle connections to it.

CONTROL=1 omits the concurrent puts that open those connections.
"""

import signal

from firewall import add_input_rule
from key_load import read_summary, start_load
from nginx_cluster import PUT_FLAGS, check_recovery, start_nginx_cluster
from routed_cluster import IS_CONTROL

cluster = start_nginx_cluster()
if not IS_CONTROL:
    read_summary("before", start_load(0, f"{PUT_FLAGS} -requests=1000 -clients=100"))
add_input_rule(cluster, 5, "drop")
cluster.signal_nodes(signal.SIGSTOP, 5)  # A kill would close the idle connections, which a lost machine cannot.
check_recovery()
