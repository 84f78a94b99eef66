#!/usr/bin/env python3
"""One follower of three is behind a link of LINK_RATE, below the write rate. The other two replicas are healthy.

No small put may stall for more than 10 s (LV1). CONTROL=1 stops that follower instead.
"""

import json
import os
import subprocess
import threading
import time
from pathlib import Path

import space_cluster as harness

LINK_RATE = os.environ.get("LINK_RATE", "2mbit")
DURATION = int(os.environ.get("DURATION", "300"))
SLOW_GROUP_ID = 1006
MAX_STALL_SECONDS = 10


def limit_link_rate() -> None:
    """Shapes each connection that node 6 opens or accepts."""
    for command in (
        "ip link set lo mtu 9000",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {LINK_RATE}",
        f"tc qdisc add dev lo parent 1:1 tbf rate {LINK_RATE} burst 32k latency 100ms",
    ):
        harness.run_command(*command.split())
    rules = (
        f"meta skgid {SLOW_GROUP_ID} ct mark set 6; tcp dport 2006 ct mark set 6;"
        f'ct mark 6 meta skgid != {SLOW_GROUP_ID} meta priority set "1:1";'
    )
    harness.run_command(
        "nft", f"add table ip shape {{ chain output {{ type filter hook output priority 0; {rules} }}; }}"
    )


def put_small_value() -> int:
    """Returns the revision, or zero after an error."""
    command = [
        "etcdctl",
        harness.ENDPOINTS_FLAG,
        "--command-timeout=5s",
        "put",
        "/registry/pods/probe/a",
        "v",
        "-w",
        "json",
    ]
    result = subprocess.run(command, capture_output=True, check=False)
    return 0 if result.returncode else int(json.loads(result.stdout)["header"]["revision"])


def check_behavior() -> bool:
    client_directory = Path(__file__).parent.parent / "disk-fixes" / "store-client"
    harness.run_command("go", "-C", client_directory, "build", "-buildvcs=false", "-o", f"{Path.cwd()}/bin/")
    cluster = harness.Cluster()
    for node in harness.STORAGE_NODES:
        harness.mount_tmpfs(node, 500)
    cluster.start_cluster()
    cluster.stop_node(6)
    limit_link_rate()
    if not harness.IS_CONTROL:
        os.setegid(SLOW_GROUP_ID)
        cluster.start_nodes(6)
        os.setegid(0)
    options = {"rate": 200, "key_count": 200, "duration": f"{DURATION}s"}
    threading.Thread(target=lambda: harness.run_client("write", **options), daemon=True).start()
    deadline, success_time, stalls = time.monotonic() + DURATION, time.monotonic(), list[int]()
    while time.monotonic() < deadline and not stalls:
        if revision := put_small_value():
            stall, success_time = time.monotonic() - success_time, time.monotonic()
            if stall > 3:
                harness.print_step(f"no put for {stall:.1f} s; free MiB: {harness.get_free_mib()}")
            if stall > MAX_STALL_SECONDS:
                stalls.append(round(stall))
            harness.compact_history(revision)
            time.sleep(1)
    if (stall := time.monotonic() - success_time) > MAX_STALL_SECONDS:
        stalls.append(round(stall))
    harness.print_step("problems:", harness.list_problems(), "exited:", cluster.list_exited_nodes())
    for node in harness.STORAGE_NODES:
        print(*(line for line in Path(f"{node}.log").read_text().splitlines() if "snapshot" in line), sep="\n")
    harness.print_step(f"expected: no stall above {MAX_STALL_SECONDS} s; got: {stalls}")
    return not stalls


harness.run_reproduction(check_behavior)
