#!/usr/bin/env python3
"""Write the cluster file, the certificates and scenario.py's flags for one of the full-size runs.

The machines are HOST_PREFIX0, HOST_PREFIX1 and so on, in the printed order.
journal/full-size-runs.md derives the sizes.
"""

import argparse
import json
import subprocess
from dataclasses import dataclass, replace
from itertools import count, cycle, islice
from pathlib import Path

from cluster_file import build_nodes

COORDINATOR_COUNT = 6
API_SERVERS = ("kube-apiserver", "kshard-apiserver")


@dataclass(frozen=True)
class Layout:
    """The machines, processes and scenario.py flags of a run."""

    gateway_machine_count: int
    gateway_count: int
    storage_machine_count: int
    storage_count: int
    shard_count: int
    object_store_machine_count: int
    flags: str
    api_servers: tuple[str, ...] = API_SERVERS


LAYOUTS = {
    "hour": Layout(6, 6, 24, 24, 16, 5, "--start-delay=60 --event-delay=190 --move-shard-count=8 --timeline-step=60"),
    "headroom": Layout(21, 21, 30, 30, 50, 0, "--objects=50000000 --scale=4 --start-delay=100 --timeline-step=10"),
    "many-nodes": Layout(27, 80, 48, 915, 305, 0, "--start-delay=70 --event-delay=70"),
    # These have disks for about ten and three minutes of history.
    "short-hour": Layout(
        6, 6, 12, 12, 12, 1, "--start-delay=45 --event-delay=70 --list-delay=150 --storm-delay=230 --move-shard-count=4"
    ),
    "short-headroom": Layout(21, 21, 24, 24, 48, 0, "--objects=50000000 --scale=4 --start-delay=100"),
    "storm": Layout(6, 6, 12, 12, 12, 0, "--start-delay=45 --event-delay=40", api_servers=()),
}
SMALL_FLAGS = (
    "--objects=20000 --scale=0.004 --memory-limit=256MiB --move-shard-count=2 --timeline-step=5"
    " --start-delay=12 --event-delay=13 --list-delay=20 --storm-delay=25 --downtime=8"
)


def shrink_layout(layout: Layout) -> Layout:
    """Return layout at the size of a rehearsal on one machine, with at most 6 gateways and 12 storage nodes."""
    has_shared_machines = layout.storage_count > layout.storage_machine_count
    return replace(
        layout,
        gateway_machine_count=2,
        gateway_count=6 if has_shared_machines else 2,
        storage_machine_count=3 if has_shared_machines else 6,
        storage_count=12 if has_shared_machines else 6,
        shard_count=4,
        object_store_machine_count=min(layout.object_store_machine_count, 2),
        flags=f"{layout.flags} {SMALL_FLAGS}",
    )


def main() -> None:
    """Write the files, and print the machines of each role."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", choices=LAYOUTS)
    parser.add_argument("--host-prefix", required=True)
    parser.add_argument("--first-index", type=int, default=0, help="number of the first machine")
    parser.add_argument("--program-directory", type=Path, required=True, help="has kshard and the other programs")
    parser.add_argument("--output-directory", type=Path, required=True, help="must be new")
    parser.add_argument("--small", action="store_true", help="for a rehearsal on one machine")
    arguments = parser.parse_args()
    layout = shrink_layout(LAYOUTS[arguments.run]) if arguments.small else LAYOUTS[arguments.run]
    host_names = (f"{arguments.host_prefix}{index}" for index in count(arguments.first_index))
    machine_counts = {
        "gateway": layout.gateway_machine_count,
        "coordinator": COORDINATOR_COUNT,
        "storage": layout.storage_machine_count,
        "object-store": layout.object_store_machine_count,
    }
    hosts = {role: list(islice(host_names, machine_count)) for role, machine_count in machine_counts.items()}
    node_counts = {"coordinator": COORDINATOR_COUNT, "gateway": layout.gateway_count, "storage": layout.storage_count}
    nodes = build_nodes({role: list(islice(cycle(hosts[role]), total)) for role, total in node_counts.items()})
    directory, programs = arguments.output_directory, arguments.program_directory
    cluster_file, pki_directory = directory / "cluster.json", directory / "pki"
    directory.mkdir(parents=True)
    cluster_file.write_text(json.dumps({"name": arguments.run, "shards": layout.shard_count, "nodes": nodes}))
    command = [programs / "kshard", "certs", f"--cluster-file={cluster_file}", f"--output-dir={pki_directory}"]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    (pki_directory / "ca.key").unlink()
    flags = [
        f"--cluster-file={cluster_file}",
        f"--pki-directory={pki_directory}",
        "--split-keys",
        *layout.flags.split(),
    ]
    flags += [f"--{name}={programs / name}" for name in ("kshard", "kshard-bench")]
    flags += [f"--api-server={programs / name}" for name in layout.api_servers]
    for host in hosts["object-store"][:1]:  # The port and the bucket are those of start_object_store.sh.
        flags.append(f"--backup-location=s3://backups/{arguments.run}?region=us-east-1&endpoint=http://{host}:6500")
    (directory / "flags").write_text("\n".join(flags) + "\n")
    for role, role_hosts in hosts.items():
        print(f"{role}:", *role_hosts)


if __name__ == "__main__":
    main()
