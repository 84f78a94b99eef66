"""Creates backups of a routed cluster, and empties it for the next restore."""

import hashlib
import json
import os
import subprocess
from pathlib import Path

from routed_cluster import PROGRAM, Cluster, get_host, run_shell, wait_until


def start_cluster(layout: str, header: str, program: str = PROGRAM, has_disks: bool = False) -> Cluster:
    run_shell(f"go -C {Path(__file__).parent}/../promise-record build -buildvcs=false -o $TMPDIR/bin/ ./packet-router")
    os.environ["XDG_STATE_HOME"] = os.environ["TMPDIR"]
    cluster = Cluster(layout, header, has_disks)
    cluster.programs = dict.fromkeys(cluster.roles, program)
    cluster.start_nodes(*cluster.roles)
    if not cluster.wait_until_safe(60):
        raise TimeoutError("the cluster is not safe after 60 s")
    return cluster


def put_value(cluster: Cluster, key: str, value: str) -> None:
    command = ["etcdctl", f"--endpoints={get_host(cluster.list_nodes('g')[0])}:2379", "put", key]
    subprocess.run(command, input=value, text=True, check=True, stdout=subprocess.DEVNULL)


def read_digest(cluster: Cluster) -> tuple[str, int]:
    """Returns a digest of all keys, values and revisions, and the current revision."""
    for _ in range(5):
        if output := cluster.run_client("etcdctl get / --prefix -w json --command-timeout 20s", 25).stdout:
            response = json.loads(output)
            return hashlib.sha256(str(response.get("kvs")).encode()).hexdigest(), response["header"]["revision"]
    raise TimeoutError("5 lists of all keys have failed")


def delete_all_keys(cluster: Cluster) -> None:
    if not wait_until(
        lambda: not cluster.run_client("etcdctl del / --prefix --command-timeout 50s", 60).returncode, 60
    ):
        raise TimeoutError("the range delete fails after 60 s")
