#!/usr/bin/env python3
"""Watches on overlapping ranges must not stall the writes to another shard. In the control, all watches have the same range."""

import subprocess

from gateway_cluster import IS_CONTROL, Cluster, get_parameter, run_scenario

LIMIT_MIB = get_parameter("LIMIT_MIB", 512)


def check_other_shard() -> tuple[bool, str]:
    suffix = "%T" if IS_CONTROL else "%06d"  # %T is the same for every index.
    with Cluster(LIMIT_MIB) as cluster:
        command = [
            "range-watches",
            f"-watches={get_parameter('WATCH_COUNT', 5000)}",
            f"-start=/registry/secrets/a{suffix}",
            f"-end=/registry/secrets/z{suffix}",
        ]
        watcher = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert watcher.stdout and watcher.stdout.readline() == b"created\n"
        writer = subprocess.Popen(
            [
                "transfer-client",
                "-size=1400000",
                "-workers=3",
                "-duration=40s",
                "-interval=200ms",
                "-quiet",
            ]
        )
        command = [
            "transfer-client",
            "-types=leases",
            "-namespace=other",
            "-size=100",
            "-duration=40s",
            "-interval=100ms",
        ]
        exit_status = subprocess.run(command, check=False).returncode
        writer.kill()
        watcher.kill()
        assert exit_status in (0, 1), exit_status
        election_count = sum(path.read_text().count("is_leader=true") for path in cluster.directory.glob("*.log"))
        return (
            exit_status == 0,
            f"expected 0 failed puts to the other shard; {election_count} elections since the start",
        )


run_scenario(check_other_shard)
