"""Gives nodes small disks. It needs the mount namespace of run.sh."""

import shutil

from operator_harness import Cluster, run_command


def mount_disks(cluster: Cluster, size_mib: int, *nodes: int) -> None:
    for node in nodes:
        directory = cluster.get_data_directory(node)
        directory.mkdir()
        options = f"size={size_mib}m,mode=700"
        run_command("mount", "-t", "tmpfs", "-o", options, "tmpfs", directory, is_quiet=True).check_returncode()


def get_free_mib(cluster: Cluster, node: int) -> int:
    return shutil.disk_usage(cluster.get_data_directory(node)).free >> 20


def load_objects(cluster: Cluster, object_count: int) -> None:
    """Each object takes about 6 kB on disk."""
    flags = [f"--endpoints={cluster.endpoints}", f"--objects={object_count}", "--value-size=20000"]
    run_command("kshard-bench", "load", *flags, is_quiet=True).check_returncode()
