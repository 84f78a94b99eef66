#!/usr/bin/env python3
"""Distant TLS clients that connect at once must be served within 10 s plus 20 round trips. The control has no delay."""

from link_cluster import (
    IS_CONTROL,
    PROGRAM,
    Cluster,
    get_parameter,
    run_scenario,
    run_shell,
)


def check_connections() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    cluster = Cluster(roles, dict.fromkeys(roles, 2))
    run_shell(f"{PROGRAM} certs --cluster-file=cluster.yaml --output-dir=pki >/dev/null")
    cluster.start_node(4, limit_mib=get_parameter("LIMIT_MIB", 256))
    cluster.start_remaining_nodes()
    round_trip_seconds = 0 if IS_CONTROL else get_parameter("ROUND_TRIP_MS", 600) / 1000
    cluster.round_trip_seconds.value = round_trip_seconds
    client_count = get_parameter("CLIENT_COUNT", 3000)
    return cluster.run_client(
        f"-pki-directory=pki -size=100 -workers={client_count} -clients={client_count}"
        f" -max-latency={10 + 20 * round_trip_seconds}s"
    )


run_scenario(check_connections)
