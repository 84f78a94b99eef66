#!/usr/bin/env python3
"""Sample this machine's counters into samples.jsonl, and serve the output directory over HTTP.

The server is read-only and has no authentication. collect.py and run_load.py download from it.
"""

import argparse
import contextlib
import functools
import http.client
import json
import os
import re
import shutil
import ssl
import threading
import time
import urllib.request
from collections import defaultdict
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from cluster_file import Node, read_nodes

DEFAULT_PORT = 6999
DEFAULT_INTERVAL_SECONDS = 5
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_SIZE = os.sysconf("SC_PAGE_SIZE")
POLL_SECONDS = 0.5
PID_FILE_NAME = "monitor.pid"
CLIENT_PROGRAMS = ("kshard-bench", "kube-apiserver", "kshard-apiserver", "run_apiserver.py", "backup")
COUNTER_LINE_PATTERN = re.compile(r"\n(kshard_(?:peer_|log_sync_|[a-z_]+_stage_)\S+) (\S+)")
STAGE_PATTERN = re.compile(
    r'kshard_(?P<name>\w+_stage|log_sync)_duration_seconds_(?P<field>sum|count)(?:{stage="(?P<stage>\w+)"})?'
)


def download_file(host: str, port: int, path: str, timeout: float, method: str = "GET") -> bytes:
    """Return a file from the monitor of host, retrying for timeout seconds."""
    request = urllib.request.Request(f"http://{host}:{port}/{path}", method=method)
    deadline = time.monotonic() + timeout
    while True:
        try:
            with urllib.request.urlopen(request, timeout=10) as response:
                return bytes(response.read())
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(POLL_SECONDS)


def read_pressure_seconds(resource: str) -> float:
    """Return the cumulative seconds in which some thread waited for resource."""
    return int(Path("/proc/pressure", resource).read_text().split()[4].removeprefix("total=")) / 1e6


def read_cpu_counters(cpus: set[int] | None = None) -> dict[str, float]:
    """Return the cumulative seconds of cpus in each state. None selects all."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line)]
    ticks = [list(map(int, row[1:9])) for row in rows if cpus is None or int(row[0][3:]) in cpus]
    _user, _nice, _system, idle, iowait, interrupt, soft_interrupt, steal = map(sum, zip(*ticks, strict=True))
    return {
        "rate:cores idle": idle / TICKS_PER_SECOND,
        "rate:cores waiting for a disk": iowait / TICKS_PER_SECOND,
        # The kernel samples busy time at its own tick, which aliases with kshard's. Idle and stolen time are exact.
        "rate:cores busy": time.monotonic() * len(ticks) - (idle + iowait + steal) / TICKS_PER_SECOND,
        "rate:cores in interrupts": (interrupt + soft_interrupt) / TICKS_PER_SECOND,
        "rate:cores stolen": steal / TICKS_PER_SECOND,
        "gauge:cores installed": len(ticks),
    }


def read_machine_counters() -> dict[str, float]:
    """Return the machine's cumulative CPU seconds, seconds of waiting for a CPU or a disk, and TCP retransmissions."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    tcp = dict(zip(names, values, strict=True))
    return read_cpu_counters() | {
        "rate:time with a queue for the cpu": read_pressure_seconds("cpu"),
        "rate:time with a thread on the disk": read_pressure_seconds("io"),
        "rate:tcp retransmissions": int(tcp["RetransSegs"]),
    }


def read_process_usage(directory: Path, name: str) -> dict[str, float]:
    """Return the cumulative CPU seconds and the resident memory of the process at directory in /proc, under name."""
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    return {
        f"rate:cores {name}": (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND,
        f"rate:kernel cores {name}": int(fields[12]) / TICKS_PER_SECOND,
        f"gauge:MiB {name}": int(fields[21]) * PAGE_SIZE / 2**20,
    }


def classify_process(command: list[str], names_by_flag: dict[str, str]) -> str | None:
    """Return the name under which a process with these arguments is counted: a node's roles, or a client program."""
    if name := next((names_by_flag[word] for word in command if word in names_by_flag), None):
        return name
    words = [Path(word).name for word in command[:2]]
    return next((name for name in CLIENT_PROGRAMS for word in words if word.startswith(name)), None)


def read_process_counters(nodes: list[Node], data_directory: Path) -> dict[str, float]:
    """Return the cumulative CPU seconds, resident memory and open descriptors of each role and client program."""
    names_by_flag = {f"--data-dir={data_directory / str(node['id'])}": "+".join(node["roles"]) for node in nodes}
    counters: dict[str, float] = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):  # The process has exited.
            name = classify_process(path.with_name("cmdline").read_text(errors="replace").split("\0"), names_by_flag)
            if name is None:
                continue
            usage = read_process_usage(path.parent, name)
            usage[f"gauge:descriptors {name}"] = sum(1 for _ in path.with_name("fd").iterdir())
            for key, value in usage.items():
                counters[key] = counters.get(key, 0) + value
    return counters


def create_metrics_context(pki_directory: Path) -> ssl.SSLContext:
    """Return the TLS settings for the nodes' metrics."""
    context = ssl.create_default_context(cafile=pki_directory / "ca.crt")
    context.load_cert_chain(pki_directory / "metrics.crt", pki_directory / "metrics.key")
    return context


def read_node_counters(metrics_addresses: list[str], context: ssl.SSLContext | None) -> dict[str, float]:
    """Return the sums of the nodes' peer traffic counters, and of the durations and counts of their stages."""
    counters: dict[str, float] = defaultdict(float)
    for address in metrics_addresses:
        url = f"{'https' if context else 'http'}://{address}/metrics"
        with (
            contextlib.suppress(OSError, http.client.HTTPException),  # The node is down.
            urllib.request.urlopen(url, timeout=1, context=context) as response,
        ):
            for name, value in COUNTER_LINE_PATTERN.findall(response.read().decode()):
                if name.startswith("kshard_peer_") and name.endswith("_total"):
                    counters["rate:" + name.removeprefix("kshard_").removesuffix("_total")] += float(value)
                elif stage := STAGE_PATTERN.fullmatch(name):
                    counters[f"stage:{stage['field']}:{stage['name']} {stage['stage'] or ''}".strip()] += float(value)
    return dict(counters)


def main() -> None:
    """Sample and serve until the process is stopped."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster-file", type=Path, required=True)
    parser.add_argument("--host", required=True, help="this machine's name in the cluster file")
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--port", type=int, default=DEFAULT_PORT)
    parser.add_argument("--interval", type=float, default=DEFAULT_INTERVAL_SECONDS, help="seconds between two samples")
    parser.add_argument("--pki-directory", type=Path, help="as for launch.py")
    arguments = parser.parse_args()
    context = create_metrics_context(arguments.pki_directory) if arguments.pki_directory else None
    handler = functools.partial(SimpleHTTPRequestHandler, directory=str(arguments.output_directory))
    ThreadingHTTPServer.request_queue_size = 256
    server = ThreadingHTTPServer((arguments.host, arguments.port), handler)
    (arguments.output_directory / PID_FILE_NAME).write_text(str(os.getpid()))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    while True:
        nodes = []
        with contextlib.suppress(OSError, ValueError):  # The cluster is being replaced.
            nodes = read_nodes(arguments.cluster_file, host=arguments.host)
        sample = (
            {"time": time.time()} | read_machine_counters() | read_process_counters(nodes, arguments.data_directory)
        )
        sample |= read_node_counters([node["metrics_address"] for node in nodes], context)
        disk_usage = shutil.disk_usage(arguments.data_directory)
        sample["gauge:MiB on disk"] = disk_usage.used / 2**20
        sample["gauge:percent of disk"] = 100 * disk_usage.used / (disk_usage.used + disk_usage.free)
        with (arguments.output_directory / "samples.jsonl").open("a") as output:
            print(json.dumps(sample), file=output)
        time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
