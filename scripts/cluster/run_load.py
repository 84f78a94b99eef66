#!/usr/bin/env python3
"""Run one kshard-bench process on this machine's gateways. Run it on all gateway machines.

Arguments after -- go to kshard-bench, starting with the subcommand. Each process writes
report-INDEX.json, log-INDEX.txt and, except for `load`, summary-INDEX.bin under the run's name.
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from cluster_file import list_hosts, read_nodes
from monitor import DEFAULT_PORT, download_file

START_TIMEOUT_SECONDS = 3600
FINISH_TIMEOUT_SECONDS = 3600


def run_generator(command: list[str], directory: Path, index: int) -> int:
    """Run one process and return its exit status. Its report appears only when it has ended."""
    unfinished = directory / f"report-{index}.partial"
    with unfinished.open("wb") as report, (directory / f"log-{index}.txt").open("wb") as log:
        status = subprocess.run(command, stdout=report, stderr=log, check=False).returncode
    unfinished.rename(unfinished.with_suffix(".json"))
    return status


def main() -> int:
    """Wait for the processes of all machines, and return the exit status of the local one."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster-file", type=Path, required=True)
    parser.add_argument("--host", required=True, help="this machine's name in the cluster file")
    parser.add_argument("--kshard-bench", type=Path, required=True, help="path of the kshard-bench program")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--monitor-port", type=int, default=DEFAULT_PORT)
    parser.add_argument("--name", required=True, help="name of the run, which must be new")
    parser.add_argument("--start-delay", type=float, default=10, help="seconds for the initial list of all objects")
    parser.add_argument("bench_arguments", nargs="+")
    arguments = parser.parse_args()
    hosts = list_hosts(arguments.cluster_file, "gateway")
    directory: Path = arguments.output_directory / arguments.name
    directory.mkdir(parents=True)

    # The first gateway's machine chooses the start, so the machines' wall clocks must agree.
    first_host = hosts[0]
    if arguments.host == first_host:
        (directory / "start.partial").write_text(str(time.time() + arguments.start_delay))
        (directory / "start.partial").rename(directory / "start")
    start = float(download_file(first_host, arguments.monitor_port, f"{arguments.name}/start", START_TIMEOUT_SECONDS))

    index = hosts.index(arguments.host)
    gateways = read_nodes(arguments.cluster_file, host=arguments.host, role="gateway")
    command = [str(arguments.kshard_bench), *arguments.bench_arguments, "--output=json"]
    command += [f"--process-index={index}", f"--process-count={len(hosts)}"]
    command.append(f"--endpoints={','.join(gateway['client_address'] for gateway in gateways)}")
    if arguments.bench_arguments[0] != "load":
        command += ["--strict-revisions", f"--summary={directory}/summary-{index}.bin"]
        command.append(f"--start-delay={max(start - time.time(), 0):.3f}s")
    status = run_generator(command, directory, index)
    # A run that began while another machine still wrote would report those writes as violations.
    for index, host in enumerate(hosts):
        path = f"{arguments.name}/report-{index}.json"
        download_file(host, arguments.monitor_port, path, FINISH_TIMEOUT_SECONDS, method="HEAD")
    return status


if __name__ == "__main__":
    sys.exit(main())
