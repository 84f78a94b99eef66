"""Starts a routed cluster whose links have an MTU of 9001, and makes some of them drop large packets."""

from routed_cluster import Cluster, get_host, run_shell


def start_jumbo_cluster(layout: str, header: str) -> Cluster:
    cluster = Cluster(layout, header)
    for node, prefix in cluster.prefixes.items():
        run_shell(f"{prefix} ip link set tun{node} mtu 9001")
    cluster.start_nodes(*cluster.roles)
    if not cluster.wait_until_safe(60):
        raise TimeoutError("the new cluster is not safe after 60 s")
    return cluster


def drop_large_packets(cluster: Cluster, node: int, peers: list[int], max_packet_bytes: int) -> None:
    """Drops the packets above max_packet_bytes between node and peers, in both directions and without an ICMP error."""
    for peer in set(peers) - {node}:
        for source, target in (node, peer), (peer, node):
            run_shell(
                f"{cluster.prefixes[target]} nft 'add table ip fault;"
                " add chain ip fault input { type filter hook input priority 0; };"
                f" add rule ip fault input ip saddr {get_host(source)} meta length > {max_packet_bytes} drop'"
            )
