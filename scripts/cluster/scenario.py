#!/usr/bin/env python3
"""Run one step of the full-scale test. Run the same command on every machine at about the same time.

The first gateway's machine prints the result and saves it as NAME.txt in the output directory.
@FILE reads arguments from FILE, one a line. Arguments after -- go to `kshard-bench run` and override the scenario's.
In start-backup and verify-backup they go to `kshard backup` and `kshard restore`.
"""

import argparse
import json
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from background import start_step, wait_for_step
from cluster_file import get_host, list_hosts, read_nodes
from companions import collect_api_servers, run_api_servers, start_backup, verify_backup
from launch import (
    add_node_arguments,
    list_client_tls_flags,
    list_local_nodes,
    start_detached,
    stop_nodes,
    terminate_process,
)
from monitor import DEFAULT_PORT, PID_FILE_NAME, download_file

SCRIPT_DIRECTORY = Path(__file__).parent
FORMATION_TIMEOUT_SECONDS = 300
STEP_TIMEOUT_SECONDS = 3600
PARTS_PER_SHARD = 3
MAX_PART_COUNT = 1024  # `kshard split` refuses more
WARMUP_SECONDS = 10
STATUS_INTERVAL_SECONDS = 60
LOST_ZONE = "zone-0"
RECOVERY_SECONDS = 5
MOVED_TYPES = ("leases", "events")

REFERENCE_FLAGS = f"--api-servers=80 --keys-only-snapshots --warmup={WARMUP_SECONDS}s --compact-interval=1m"
SCENARIO_FLAGS = {
    "peak": "--duration=15m",
    "hour": "--duration=1h --compact-interval=5m --list-type=pods --list-page-size=5000 --list-count=3",
    "restart": "--duration=45s --restart-downtime=5s",
    "storm": "--duration=15m",
    "list": "--duration=2m --list-type=pods --page-size=5000",
    "fan-out": "--duration=20s --fan-out --read-rate=0",
    "move": "--duration=4m",
    "lose-storage": "--duration=3m",
    "lose-coordinator": "--duration=45s",
    "lose-zone": "--duration=5m",
    "lose-shard": "--duration=75s",
    "pause-gateway": "--duration=70s",
    "rolling-restart": "--duration=4m",
    "cold-start": "--duration=45s --warmup=0s",
}
# Seconds from the kill of a scenario's victims to their restart.
DOWNTIMES = {"lose-storage": 150, "lose-coordinator": 20, "lose-shard": 12, "lose-zone": 45}
RESTART_INTERVAL_SECONDS = 2
PAUSE_SECONDS = 10
ROLLING_RESTART_INTERVAL_SECONDS = 10
# The nodes of a cold start stop and start this long before the load.
COLD_STOP_SECONDS, COLD_START_SECONDS = 10, 2
SECONDS_PER_UNIT = {"h": 3600, "m": 60, "s": 1, "ms": 1e-3, "µs": 1e-6, "ns": 1e-9}


class Machine:
    """This machine's part in a step."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.gateways = read_nodes(arguments.cluster_file, role="gateway")
        self.gateway_hosts = list_hosts(arguments.cluster_file, "gateway")
        self.is_first = arguments.host == self.gateway_hosts[0]
        self.nodes = list_local_nodes(arguments)
        # Wall times at which the result begins a new period.
        self.event_times: list[float] = []

    def build_command(self, script: str, *flags: str) -> list[str]:
        """Return the command line of a sibling script."""
        arguments = self.arguments
        paths = [f"--cluster-file={arguments.cluster_file}", f"--output-directory={arguments.output_directory}"]
        return [sys.executable, str(SCRIPT_DIRECTORY / script), *paths, *flags]

    def run_admin_command(self, *words: str) -> str:
        """Run a kshard subcommand against the first machine's gateways, and return its output."""
        addresses = [node["client_address"] for node in self.gateways if get_host(node) == self.gateway_hosts[0]]
        command = [self.arguments.kshard, *words, f"--endpoints={','.join(addresses)}"]
        command += list_client_tls_flags(self.arguments.pki_directory, "admin")
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def get_status(self) -> dict[str, Any]:
        """Return the output of `kshard status`."""
        return dict(json.loads(self.run_admin_command("status", "--output=json")))

    def print_statuses(self, start_time: float) -> None:
        """Print a line of the cluster's status at intervals, until the process ends."""
        while True:
            try:
                status = self.get_status()
            except subprocess.CalledProcessError as error:
                summary = str(error)
            else:
                lags = [round(backup["lag_seconds"]) for backup in status.get("continuous_backups", [])]
                problems = [
                    problem["description"][:100]
                    for problem in status["problems"] or []
                    if not problem.get("is_advisory")
                ]
                summary = (
                    f"compacted to {status['compact_revision']}, {len(status['moves'] or [])} moves, backup lags {lags}"
                )
                summary += f", {len(problems)} problems {problems[:1]}"
            print(f"second {time.time() - start_time - WARMUP_SECONDS:.0f}: {summary}", flush=True)
            time.sleep(STATUS_INTERVAL_SECONDS)

    def get_max_history_age(self) -> float:
        """Return the seconds after which the cluster now compacts without a Compact call, or 0 for never."""
        settings = json.loads(self.run_admin_command("settings", "--output=json"))
        max_age, min_retention = (parse_duration(settings[key]) for key in ("max_history_age", "min_retention"))
        return max(max_age, min_retention) if max_age else 0

    def build_check_flags(self, initial_age: float) -> list[str]:
        """Return collect.py's --max-history-age if the cluster's has dropped below initial_age during the step."""
        try:
            final_age = self.get_max_history_age()
        except subprocess.CalledProcessError:
            return []  # The results of a cluster that has failed are still needed.
        is_lower = final_age > 0 and (initial_age == 0 or final_age < initial_age)
        return [f"--max-history-age={final_age:f}s"] if is_lower else []

    def start_generators(self, flags: list[str], bench_arguments: list[str]) -> subprocess.Popen[bytes] | None:
        """Start run_load.py if this machine has a gateway."""
        arguments = self.arguments
        if arguments.host not in self.gateway_hosts:
            return None
        flags = [f"--host={arguments.host}", f"--kshard-bench={arguments.kshard_bench}", *flags]
        size = [f"--scale={arguments.scale}", f"--objects={arguments.objects}"]
        tls_flags = list_client_tls_flags(arguments.pki_directory, "client")
        bench_arguments = [bench_arguments[0], *size, *tls_flags, *bench_arguments[1:]]
        return subprocess.Popen(self.build_command("run_load.py", *flags, "--", *bench_arguments))

    def download_first_file(self, path: str) -> bytes:
        """Wait for a file of the first gateway's machine."""
        return download_file(self.gateway_hosts[0], DEFAULT_PORT, path, STEP_TIMEOUT_SECONDS)

    def wait_for_formation(self) -> None:
        """Return once the cluster has formed."""
        deadline = time.monotonic() + FORMATION_TIMEOUT_SECONDS
        while True:
            try:
                if self.get_status()["is_ready"]:
                    return
            except subprocess.CalledProcessError:
                pass  # The gateway or the catalog is still starting.
            if time.monotonic() > deadline:
                sys.exit(f"the cluster did not form within {FORMATION_TIMEOUT_SECONDS} s")
            time.sleep(1)

    def split_keys(self) -> None:
        """Divide the keys by expected load."""
        shard_count = len(self.get_status()["shards"])
        part_count = min(PARTS_PER_SHARD, max(MAX_PART_COUNT // shard_count, 1)) * shard_count
        flags = [f"--objects={self.arguments.objects}", f"--parts={part_count}", "--allow-unsafe-split"]
        keys = subprocess.check_output([self.arguments.kshard_bench, "partition", *flags], text=True).split()
        self.run_admin_command("split", "/registry", f"--at-key={','.join(keys)}", "--allow-unsafe-split")

    def start_machine(self) -> int:
        """Start the nodes and the monitor, unless they run."""
        arguments = self.arguments
        if not self.nodes:
            return 0
        arguments.data_directory.mkdir(parents=True, exist_ok=True)
        for node in self.nodes:
            node.start_process()
        flags = [f"--host={arguments.host}", f"--data-directory={arguments.data_directory}"]
        flags += [f"--pki-directory={arguments.pki_directory}"] if arguments.pki_directory else []
        # If an earlier monitor still holds the port, it takes over and the new one exits.
        start_detached(self.build_command("monitor.py", *flags), arguments.output_directory / "monitor.log")
        return 0

    def create_cluster(self) -> int:
        """Start the nodes and the monitor, and create the objects."""
        arguments = self.arguments
        self.start_machine()
        if self.is_first:
            self.wait_for_formation()
            if arguments.split_keys:
                self.split_keys()
        generators = self.start_generators([f"--name={arguments.name}"], ["load", "--concurrency=768"])
        status = generators.wait() if generators else 0
        if self.is_first and status == 0:
            subprocess.run(
                self.build_command(
                    "collect.py", f"--kshard-bench={arguments.kshard_bench}", f"--fill-name={arguments.name}"
                ),
                check=True,
            )
        return status

    def kill_machine(self) -> int:
        """Kill the local nodes, and stop the monitor."""
        stop_nodes(self.nodes, signal.SIGKILL)
        terminate_process(self.arguments.output_directory / PID_FILE_NAME, "monitor.py")
        return 0

    def destroy_cluster(self) -> int:
        """Kill the local nodes, and delete their data."""
        self.kill_machine()
        for node in self.nodes:
            if node.data_directory.exists():
                shutil.rmtree(node.data_directory)
        return 0

    def select_victims(self) -> list[int]:
        """Return the IDs of the nodes that the scenario kills."""
        if self.arguments.step == "lose-zone":
            return [node["id"] for node in read_nodes(self.arguments.cluster_file) if node["zone"] == LOST_ZONE]
        status = self.get_status()
        if self.arguments.step == "lose-coordinator":
            return [status["catalog"]["leader"]]
        event_shard = next(item["shards"][-1] for item in status["types"] if item["name"] == "events")
        shard = next(shard for shard in status["shards"] if shard["id"] == event_shard)
        return list(shard["replicas"]) if self.arguments.step == "lose-shard" else [shard["leader"]]

    def move_types(self) -> None:
        """Divide MOVED_TYPES among --move-shard-count new shards, and print the time that each takes."""
        self.event_times.append(time.time())
        shard_count = self.arguments.move_shard_count
        for _ in range(shard_count):
            self.run_admin_command("shard", "add")
        shard_ids = sorted(shard["id"] for shard in self.get_status()["shards"])[-shard_count:]
        for name in MOVED_TYPES:
            start = time.monotonic()
            self.run_admin_command("rule", "pin", name, f"--shards={','.join(map(str, shard_ids))}", "--no-wait")
            self.run_admin_command("split", name, f"--parts={shard_count}", "--allow-unsafe-split")
            owners = next(item["shards"] for item in self.get_status()["types"] if item["name"] == name)
            print(
                f"moved {name} to {owners} of the new shards {shard_ids} in {time.monotonic() - start:.0f} s",
                flush=True,
            )
        self.event_times.append(time.time())

    def kill_victims(self, event_time: float) -> None:
        """Kill this machine's victims at event_time, and start them after the scenario's downtime."""
        arguments = self.arguments
        victims_path = f"{arguments.name}/victims.json"
        if self.is_first:
            sleep_until(event_time - 3)
            partial_path = arguments.output_directory / f"{victims_path}.partial"
            partial_path.write_text(json.dumps(self.select_victims()))
            partial_path.rename(partial_path.with_suffix(""))
        victim_ids = json.loads(self.download_first_file(victims_path))
        victims = [node for node in self.nodes if node.id in victim_ids]
        return_time = event_time + (arguments.downtime or DOWNTIMES[arguments.step])
        self.event_times += [moment + delay for moment in (event_time, return_time) for delay in (0, RECOVERY_SECONDS)]
        sleep_until(event_time)
        stop_nodes(victims, signal.SIGKILL)
        for node in victims:
            sleep_until(return_time)
            node.start_process()

    def restart_in_turn(self, event_time: float) -> None:
        """Restart the coordinators and storage nodes one at a time. A generator has no second gateway."""
        name = self.arguments.name
        cluster_nodes = [node for node in read_nodes(self.arguments.cluster_file) if "gateway" not in node["roles"]]
        node_ids = [node["id"] for node in cluster_nodes]
        for node in self.nodes:
            if node.id in node_ids:
                sleep_until(event_time + ROLLING_RESTART_INTERVAL_SECONDS * node_ids.index(node.id))
                for earlier in cluster_nodes[: node_ids.index(node.id)]:
                    path = f"{name}-restarted-{earlier['id']}"
                    download_file(get_host(earlier), DEFAULT_PORT, path, STEP_TIMEOUT_SECONDS)
                self.run_admin_command("status", "--wait-until-safe=1m")
                node.stop_process(signal.SIGTERM)
                node.start_process()
                (self.arguments.output_directory / f"{name}-restarted-{node.id}").touch()

    def verify_restarts(self, event_time: float) -> None:
        """Take part in the rolling restart, and fail unless every node without a gateway has a new process."""
        previous = {(node["id"], node["pid"]) for node in self.get_status()["nodes"] if "gateway" not in node["roles"]}
        self.restart_in_turn(event_time)
        sleep_until(event_time + ROLLING_RESTART_INTERVAL_SECONDS * len(previous))
        unchanged, deadline = previous, time.monotonic() + FORMATION_TIMEOUT_SECONDS
        while unchanged and time.monotonic() < deadline:
            time.sleep(1)
            unchanged = previous & {(node["id"], node["pid"]) for node in self.get_status()["nodes"]}
        if unchanged:
            sys.exit(
                f"nodes {sorted(node_id for node_id, _ in unchanged)} have not restarted; see their machines' output"
            )

    def restart_before_load(self, start_time: float) -> None:
        """Restart all nodes with an empty page cache, which needs root."""
        sleep_until(start_time - COLD_STOP_SECONDS)
        stop_nodes(self.nodes, signal.SIGTERM)
        Path("/proc/sys/vm/drop_caches").write_text("1")
        sleep_until(start_time - COLD_START_SECONDS)
        for node in self.nodes:
            node.start_process()

    def cause_event(self, start_time: float) -> None:
        """Carry out this machine's part of the scenario's move or fault."""
        step, event_time = self.arguments.step, start_time + self.arguments.event_delay
        if step in DOWNTIMES:
            self.kill_victims(event_time)
        elif step == "rolling-restart" and self.is_first:
            self.verify_restarts(event_time)
        elif step == "rolling-restart":
            self.restart_in_turn(event_time)
        elif step == "cold-start":
            self.restart_before_load(start_time)
        elif step == "pause-gateway" and self.is_first:
            for delay, number in ((0, signal.SIGSTOP), (PAUSE_SECONDS, signal.SIGCONT)):
                sleep_until(event_time + delay)
                self.nodes[0].send_signal(number)
        elif step in ("move", "hour") and self.is_first:
            sleep_until(event_time)
            self.move_types()

    def run_scenario(self) -> int:
        """Apply the load with the scenario's event, and return the exit status of the joint check."""
        arguments = self.arguments
        bench_arguments = ["run", *REFERENCE_FLAGS.split(), *SCENARIO_FLAGS[arguments.step].split()]
        max_history_age = self.get_max_history_age() if arguments.host in self.gateway_hosts else 0
        bench_arguments.append(f"--max-history-age={max_history_age:f}s")
        if arguments.step == "restart" and arguments.host in self.gateway_hosts:
            delay = RESTART_INTERVAL_SECONDS * self.gateway_hosts.index(arguments.host)
            bench_arguments.append(f"--restart-at={arguments.event_delay + delay}s")
        if arguments.step == "storm":
            bench_arguments.append(f"--storm-at={arguments.event_delay}s")
        if arguments.step == "hour":
            bench_arguments += [f"--list-at={arguments.list_delay}s", f"--storm-at={arguments.storm_delay}s"]
        if arguments.step in ("list", "hour") and not self.is_first:
            bench_arguments.append("--list-type=")
        flags = [f"--name={arguments.name}", f"--start-delay={arguments.start_delay}"]
        if not self.nodes:
            return 0
        with run_api_servers(arguments):
            generators = self.start_generators(flags, bench_arguments + arguments.bench_arguments)
            start_time = float(self.download_first_file(f"{arguments.name}/start"))
            if self.is_first:
                print(f"the measured time begins at Unix time {start_time + WARMUP_SECONDS:.0f}", flush=True)
                threading.Thread(target=self.print_statuses, args=[start_time], daemon=True).start()
            event_status = 0
            try:
                self.cause_event(start_time)
            except subprocess.CalledProcessError as error:  # The load's results are still needed.
                print(error, flush=True)
                event_status = 1
            status = generators.wait() if generators else 0
        return (self.report_results(start_time, max_history_age) if self.is_first else status) or event_status

    def report_results(self, start_time: float, max_history_age: float) -> int:
        """Print and save the results of all machines, and return the exit status of their checks."""
        arguments = self.arguments
        flags = [f"--kshard-bench={arguments.kshard_bench}", f"--name={arguments.name}"]
        delays = {
            "hour": {"list": arguments.list_delay, "storm": arguments.storm_delay},
            "storm": {"storm": arguments.event_delay},
        }.get(arguments.step, {})
        flags += [f"--{event}-start={delay - WARMUP_SECONDS:.0f}" for event, delay in delays.items()]
        flags += [f"--timeline-step={arguments.timeline_step}", *self.build_check_flags(max_history_age)]
        flags += ["--period-starts", *(f"{moment - start_time - WARMUP_SECONDS:.0f}" for moment in self.event_times)]
        command = self.build_command("collect.py", *flags)
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
        api_server_text, api_server_status = collect_api_servers(arguments)
        (arguments.output_directory / f"{arguments.name}.txt").write_text(result.stdout + api_server_text)
        print(result.stdout + api_server_text, end="")
        return result.returncode or api_server_status


def parse_duration(text: str) -> float:
    """Return the seconds of a duration as Go prints it, such as 1h2m0.5s."""
    return sum(float(number) * SECONDS_PER_UNIT[unit] for number, unit in re.findall(r"([\d.]+)([^\d.]+)", text))


def sleep_until(wall_time: float) -> None:
    """Return at wall_time, or at once if it has passed."""
    time.sleep(max(wall_time - time.time(), 0))


def main() -> int:
    """Run the step, and return its exit status."""
    parser = argparse.ArgumentParser(description=__doc__, fromfile_prefix_chars="@")
    parser.add_argument(
        "step", choices=["create", "start", "kill", "destroy", "start-backup", "verify-backup", "wait", *SCENARIO_FLAGS]
    )
    add_node_arguments(parser)
    parser.add_argument("--kshard-bench", type=Path, required=True, help="path of the kshard-bench program")
    parser.add_argument("--name", help="name of the results, which must be new; default: the step")
    parser.add_argument("--objects", type=int, default=12_000_000, help="must be equal in all steps on one cluster")
    parser.add_argument("--split-keys", action="store_true", help="divide the keys in `create`, not by the balancer")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the reference rates")
    parser.add_argument("--start-delay", type=float, default=30, help="seconds for the initial list of all objects")
    parser.add_argument("--event-delay", type=float, default=25, help="seconds of load, with warm-up, before the event")
    parser.add_argument("--list-delay", type=float, default=2170, help="as --event-delay, for the lists of `hour`")
    parser.add_argument("--storm-delay", type=float, default=2410, help="as --event-delay, for the storm of `hour`")
    parser.add_argument("--move-shard-count", type=int, default=2, help="new shards for events and leases; at least 2")
    parser.add_argument(
        "--api-server", type=Path, action="append", default=[], help="program to run beside the load; repeatable"
    )
    parser.add_argument("--backup-location", help="for start-backup and verify-backup")
    parser.add_argument("--background", action="store_true", help="return at once; `wait --name NAME` has the result")
    parser.add_argument("--timeout", type=float, default=540, help="seconds after which `wait` exits with status 75")
    parser.add_argument("--downtime", type=float, help="seconds until killed nodes start; default: the step's")
    parser.add_argument("--timeline-step", type=int, default=5, help="seconds in each element of the timelines")
    parser.add_argument("bench_arguments", nargs="*")
    arguments = parser.parse_intermixed_args()
    arguments.name = arguments.name or arguments.step
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    machine = Machine(arguments)
    steps: dict[str, Callable[[], int]] = {
        "create": machine.create_cluster,
        "start": machine.start_machine,
        "kill": machine.kill_machine,
        "destroy": machine.destroy_cluster,
        "start-backup": partial(start_backup, arguments),
        "verify-backup": partial(verify_backup, arguments),
        "wait": partial(wait_for_step, arguments),
    }
    run_step = steps.get(arguments.step, machine.run_scenario)
    return start_step(arguments, run_step) if arguments.background else run_step()


if __name__ == "__main__":
    sys.exit(main())
