#!/usr/bin/env python3
"""LV1, P8: stalled databases hold a node's apply budget. Its other replicas win elections and never serve."""

import glob
import os
import signal
import subprocess
import threading
import time

from site_cluster import IS_CONTROL, Cluster, PutClient, run_scenario, run_shell

# The stalled batches of 8 shards stay below the budget of 16 MiB.
SHARD_COUNT = int(os.environ.get("SHARD_COUNT", "24"))
STALLED_NODE, VALUE_BYTES = 3, 1_400_000
MAX_STALL_SECONDS, PAUSE_SECONDS = 10, 1
KEYS = [f"/registry/secrets/n{index:02}/key" for index in range(SHARD_COUNT)]


def check_stalls() -> bool:
    roles = dict.fromkeys((1, 2, 3), "storage") | {7: "gateway"}
    roles |= dict.fromkeys((4, 5, 6), "coordinator")
    cluster = Cluster(roles, {}, "balancer: false", SHARD_COUNT)
    cluster.start_nodes(*roles)
    cluster.wait_until_ready()
    for index in range(SHARD_COUNT):
        cluster.run_kshard(f"move secrets -n n{index:02} --to {index + 1}")
    cluster.processes[STALLED_NODE].terminate()
    cluster.processes[STALLED_NODE].wait()
    run_shell("mkdir volume; mkfs.ext4 -q image 12G; mount -o loop image volume")
    for database in glob.glob(f"data-{STALLED_NODE}/store/replica-*"):
        run_shell(f"cp -a {database} volume")
        run_shell(f"mount --bind volume/{os.path.basename(database)} {database}")
    cluster.start_nodes(STALLED_NODE)
    time.sleep(2)
    cluster.run_kshard("status --wait-until-safe 60s")
    put_times = dict.fromkeys(KEYS, time.monotonic())

    def write_key(key: str) -> None:
        client = PutClient(cluster.get_host(cluster.gateway))
        while True:
            if client.put_key(f"{key}-probe".encode(), b"value"):
                put_times[key] = time.monotonic()
            time.sleep(0.3)

    def measure_stall() -> float:
        """Returns the time until each shard has acknowledged another put, at most 20 s."""
        start_time = time.monotonic()
        while min(put_times.values()) < start_time > time.monotonic() - 20:
            time.sleep(0.1)
        return time.monotonic() - start_time

    if not os.path.ismount("volume"):
        raise RuntimeError("volume is not a mount point")
    run_shell("true" if IS_CONTROL else "fsfreeze --freeze volume")
    try:
        freeze_time = time.monotonic()
        for key in 216 // SHARD_COUNT * KEYS:
            command = ["etcdctl", "--endpoints", cluster.endpoint, "put", key]
            value = os.urandom(VALUE_BYTES)
            subprocess.run(command, input=value, capture_output=True, check=False)
        for key in KEYS:
            threading.Thread(target=write_key, args=(key,), daemon=True).start()
        time.sleep(5)
        print(f"stall before the first pause: {measure_stall():.1f} s")
        for node in 1, 2, 1, 2:
            cluster.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            cluster.processes[node].send_signal(signal.SIGCONT)
            print(f"{time.monotonic() - freeze_time:.0f} s: paused node {node}")
            stall_seconds = measure_stall()
            print(f"expected a stall of at most 10 s, got {stall_seconds:.1f} s")
            if stall_seconds > MAX_STALL_SECONDS:
                shards = cluster.get_status()["shards"]
                print("no leader:", [s["id"] for s in shards if not s["leader"]])
                ages = enumerate((time.monotonic() - put_times[key] for key in KEYS), 1)
                print("no puts:", [shard for shard, age in ages if age > 10])
                run_shell(f"tail -8 node-{STALLED_NODE}.log")
                return False
        return True
    finally:
        run_shell("true" if IS_CONTROL else "fsfreeze --unfreeze volume")


run_scenario(check_stalls)
