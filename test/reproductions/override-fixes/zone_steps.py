"""Steps for a cluster whose nodes are assigned to zones a, b and c in the order of their IDs."""

import time

from witness_cluster import PROGRAM, Cluster, wait_until


def create_cluster(storage_nodes: tuple[int, ...], coordinators: tuple[int, ...] = (1, 2, 3)) -> Cluster:
    roles = dict.fromkeys(coordinators, "coordinator") | dict.fromkeys(storage_nodes, "storage") | {19: "gateway"}
    zones = {node: "abc"[(node - 1) % 3] for node in roles}
    return Cluster(roles, zones=zones, settings="balancer: false, dead_node_timeout: 1m")


def start_cluster(storage_nodes: tuple[int, ...], program: str = PROGRAM) -> Cluster:
    cluster = create_cluster(storage_nodes)
    cluster.start_nodes(1, 2, 3, *storage_nodes, cluster.gateway, program=program)
    cluster.wait_until_safe()
    time.sleep(12)
    return cluster


def check_zone_b_failure(cluster: Cluster, *returning_nodes: int) -> bool:
    """Stops zone b, starts returning_nodes, and returns whether no put stalls for 15 s."""
    if not wait_until(lambda: cluster.put_value("before-zone-b-failure"), 10):
        raise TimeoutError("no put succeeds before zone b fails")
    replica_nodes = cluster.get_status()["shards"][-1]["replicas"]
    cluster.stop_nodes(*(node for node in cluster.processes if node % 3 == 2))
    cluster.start_nodes(*returning_nodes)
    if sum(node in cluster.processes for node in replica_nodes) * 2 <= len(replica_nodes):
        raise RuntimeError(f"the shard on nodes {replica_nodes} has no running majority")
    longest_stall = cluster.measure_longest_stall(45)
    print(*cluster.find_in_log(returning_nodes[0], ".*WARN.*")[-2:], sep="\n")
    return longest_stall < 15
