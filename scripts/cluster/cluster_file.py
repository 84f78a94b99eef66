#!/usr/bin/env python3
"""Write the cluster file of a multi-machine test. The other scripts read it.

The file is JSON, which `kshard node` reads as YAML. A host that is listed N times runs N processes,
except that a storage host's coordinator runs in its first storage process. No two processes have the same ports,
so loopback addresses can stand in for machines.
"""

import argparse
import json
from collections import Counter
from pathlib import Path
from typing import Any, NotRequired, TypedDict

DEFAULT_FIRST_PORT = 7000
PORTS_PER_NODE = 3
ZONE_COUNT = 3
COORDINATOR_ONLY = ["coordinator"]


class Node(TypedDict):
    """One element of the file's nodes."""

    id: int
    roles: list[str]
    zone: str
    peer_address: str
    metrics_address: str
    client_address: NotRequired[str]


def get_host(node: Node) -> str:
    """Return the machine of node."""
    return node["peer_address"].rpartition(":")[0]


def read_nodes(path: Path, *, host: str | None = None, role: str | None = None) -> list[Node]:
    """Return the nodes of the cluster file at path that match host and role."""
    nodes: list[Node] = json.loads(path.read_text())["nodes"]
    return [node for node in nodes if host in (None, get_host(node)) and role in (None, *node["roles"])]


def list_hosts(path: Path, role: str | None = None) -> list[str]:
    """Return the machines that run a node with role, each once, in the order of the cluster file at path."""
    return list(dict.fromkeys(map(get_host, read_nodes(path, role=role))))


def build_nodes(hosts_by_role: dict[str, list[str]], first_port: int = DEFAULT_FIRST_PORT) -> list[Node]:
    """Number the processes from 1. The hosts of each role take the zones in rotation.

    A host's further gateways take the following zones, so that its clients keep an endpoint when a zone is lost.
    """
    nodes: list[Node] = []
    gateway_counts: Counter[str] = Counter()
    zone_indexes: dict[str, int] = {}
    for role, hosts in hosts_by_role.items():
        zone_indexes = {host: index for index, host in enumerate(dict.fromkeys(hosts))} | zone_indexes
        for host in hosts:
            coordinator = next(
                (node for node in nodes if (get_host(node), node["roles"]) == (host, COORDINATOR_ONLY)), None
            )
            if role == "storage" and coordinator:
                coordinator["roles"].append(role)
                continue
            port = first_port + PORTS_PER_NODE * len(nodes)
            zone_index = zone_indexes[host] + (gateway_counts[host] if role == "gateway" else 0)
            node = Node(
                id=len(nodes) + 1,
                roles=[role],
                zone=f"zone-{zone_index % ZONE_COUNT}",
                peer_address=f"{host}:{port}",
                metrics_address=f"127.0.0.1:{port + 1}",
            )
            if role == "gateway":
                node["client_address"] = f"{host}:{port + 2}"
                gateway_counts[host] += 1
            nodes.append(node)
    return nodes


def main() -> None:
    """Print the cluster file."""
    parser = argparse.ArgumentParser(description=__doc__)
    for flag in ("--coordinators", "--storage", "--gateways"):
        parser.add_argument(flag, nargs="+", required=True, metavar="HOST")
    parser.add_argument("--name", default="benchmark")
    parser.add_argument("--shards", type=int, required=True)
    parser.add_argument("--first-port", type=int, default=DEFAULT_FIRST_PORT)
    parser.add_argument("--settings", type=json.loads, default={}, help="the file's settings, as a JSON object")
    arguments = parser.parse_args()
    # Storage comes last, so that adding storage hosts changes no ID.
    hosts_by_role = {"coordinator": arguments.coordinators, "gateway": arguments.gateways, "storage": arguments.storage}
    document: dict[str, Any] = {
        "name": arguments.name,
        "shards": arguments.shards,
        "settings": arguments.settings,
        "nodes": build_nodes(hosts_by_role, arguments.first_port),
    }
    print(json.dumps(document, indent=1))


if __name__ == "__main__":
    main()
