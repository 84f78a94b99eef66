"""Run the programs that accompany the generators: real API servers and a continuous backup."""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster_file import list_hosts, read_nodes
from launch import list_client_tls_flags, start_detached, terminate_process
from monitor import DEFAULT_PORT, download_file

FIRST_API_SERVER_PORT = 6443
REPORT_TIMEOUT_SECONDS = 300
BASE_MESSAGE = "saved a base"


def list_api_servers(arguments: argparse.Namespace) -> list[tuple[str, Path]]:
    """Return the machine and the program of each API server. They begin at the second gateway machine."""
    hosts = list_hosts(arguments.cluster_file, "gateway")
    return [(hosts[(index + 1) % len(hosts)], program) for index, program in enumerate(arguments.api_server)]


@contextmanager
def run_api_servers(arguments: argparse.Namespace) -> Iterator[None]:
    """Run this machine's API servers for the duration of the context, and then publish their reports."""
    drivers = {}
    for index, (host, program) in enumerate(list_api_servers(arguments)):
        if host == arguments.host:
            command = [sys.executable, str(Path(__file__).with_name("run_apiserver.py")), f"--host={host}"]
            command += [f"--cluster-file={arguments.cluster_file}", f"--kube-apiserver={program}"]
            command.append(f"--port={FIRST_API_SERVER_PORT + index}")
            command += [f"--pki-directory={arguments.pki_directory}"] if arguments.pki_directory else []
            path = arguments.output_directory / f"{arguments.name}-apiserver-{index}.log"
            with path.open("wb") as log:
                drivers[path] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
    try:
        yield
    finally:
        for path, driver in drivers.items():
            driver.terminate()
            report = driver.communicate()[0].strip()
            path.with_suffix(".partial").write_text(json.dumps({"status": driver.returncode, "report": report}))
            path.with_suffix(".partial").rename(path.with_suffix(".json"))


def collect_api_servers(arguments: argparse.Namespace) -> tuple[str, int]:
    """Return the reports of all API servers, and a non-zero exit status if one of their checks failed."""
    text, status = "", 0
    for index, (host, program) in enumerate(list_api_servers(arguments)):
        path = f"{arguments.name}-apiserver-{index}.json"
        result = json.loads(download_file(host, DEFAULT_PORT, path, REPORT_TIMEOUT_SECONDS))
        text += f"{program.name} on {host}: exit status {result['status']}, {result['report']}\n"
        status = status or result["status"]
    return text, status


def is_backup_host(arguments: argparse.Namespace) -> bool:
    """Return whether this is the last gateway machine, which runs the backup."""
    if not arguments.backup_location:
        sys.exit(f"step {arguments.step} needs --backup-location")
    return bool(arguments.host == list_hosts(arguments.cluster_file, "gateway")[-1])


def start_backup(arguments: argparse.Namespace) -> int:
    """Start a continuous backup, and wait for its first base. The backup continues afterwards."""
    if not is_backup_host(arguments):
        return 0
    gateways = read_nodes(arguments.cluster_file, host=arguments.host, role="gateway")
    command = [str(arguments.kshard), "backup", arguments.backup_location, "--continuous", *arguments.bench_arguments]
    command.append(f"--endpoints={','.join(gateway['client_address'] for gateway in gateways)}")
    log_path = arguments.output_directory / "backup.log"
    log_path.unlink(missing_ok=True)
    process = start_detached(command + list_client_tls_flags(arguments.pki_directory, "reader"), log_path)
    log_path.with_suffix(".pid").write_text(str(process.pid))
    while BASE_MESSAGE not in log_path.read_text() and process.poll() is None:
        time.sleep(1)
    print(log_path.read_text(), end="")
    return process.returncode or 0


def verify_backup(arguments: argparse.Namespace) -> int:
    """Stop the continuous backup, and return the exit status of its verification."""
    if not is_backup_host(arguments):
        return 0
    log_path = arguments.output_directory / "backup.log"
    was_running = terminate_process(log_path.with_suffix(".pid"), "--continuous")
    print(log_path.read_text(), "" if was_running else "the backup had exited before this step", flush=True)
    command = [arguments.kshard, "restore", arguments.backup_location, "--verify-only", *arguments.bench_arguments]
    return subprocess.run(command, check=False).returncode or int(not was_running)
