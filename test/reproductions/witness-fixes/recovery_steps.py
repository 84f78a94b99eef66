"""Loop volumes with block-level snapshots, and the steps of a catalog recovery."""

import re
import subprocess
from collections.abc import Iterable

from witness_cluster import PROGRAM, run_shell

# The layout of deploy/cluster.yaml.
SAMPLE_ROLES = {node: "coordinator" if node <= 3 else "storage, gateway" for node in range(1, 7)}


def create_volume(node: int, size: str = "8G") -> None:
    run_shell(f"""mkdir data-{node}; truncate --size={size} volume-{node}.img
        mkfs.ext4 -q -m 0 -E lazy_itable_init=1,lazy_journal_init=1 volume-{node}.img
        mount -o loop,noinit_itable volume-{node}.img data-{node}""")


def take_snapshot(node: int) -> None:
    run_shell(f"""fsfreeze --freeze data-{node}
        cp --sparse=always volume-{node}.img snapshot-{node}.img
        fsfreeze --unfreeze data-{node}""")


def restore_snapshot(node: int) -> None:
    run_shell(f"umount data-{node}; mount -o loop,noinit_itable snapshot-{node}.img data-{node}")


def erase_disks(*nodes: int) -> None:
    for node in nodes:
        run_shell(f"find data-{node} -mindepth 1 -delete")


def recover_catalog(nodes: Iterable[int], plan_path: str = "recovery.plan") -> str:
    """Runs inspect, plan and apply on the stopped nodes, and returns the text of the plan."""
    command = f"{PROGRAM} recover catalog"
    flags = {node: f"--cluster-file cluster.yaml --id {node} --data-dir data-{node}" for node in nodes}
    for node, node_flags in flags.items():
        run_shell(f"{command} inspect {node_flags} >{node}.report 2>>recovery.log")
    plan_command = f"{command} plan --cluster-file cluster.yaml --output {plan_path} ./*.report"
    text = subprocess.getoutput(plan_command)
    print(text)
    run_shell(f"{plan_command} {re.findall('--confirm [0-9a-f]+', text)[0]} >>recovery.log")
    for node_flags in flags.values():
        run_shell(f"{command} apply {plan_path} {node_flags} >>recovery.log")
    return text
