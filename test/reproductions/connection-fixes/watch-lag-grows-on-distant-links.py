#!/usr/bin/env python3
"""With round trips of 1.2 s between sites, a watch of keys that keep moving must stay within 34 s. The control has no moves."""

import itertools
import re
import subprocess
import threading
import time

from link_cluster import IS_CONTROL, PROGRAM, Cluster, get_parameter, run_scenario

PREFIX = "/registry/secrets/"
ROUND_TRIP_SECONDS = 1.2
MAX_LAG_SECONDS = 10 + 20 * ROUND_TRIP_SECONDS


def check_lag() -> bool:
    roles = dict.fromkeys((1, 2, 3), "coordinator, storage") | {4: "gateway"}
    site_count = get_parameter("STORAGE_SITES", 1)
    cluster = Cluster(roles, {node: 2 + node % site_count for node in (1, 2, 3)}, shard_count=2)
    cluster.start_remaining_nodes()
    endpoint_flag = f"--endpoints={cluster.endpoint}"
    put_times: dict[int, float] = {}
    event_times: dict[int, float] = {}

    def read_events() -> None:
        command = ["etcdctl", endpoint_flag, "watch", "--prefix", PREFIX]
        for line in subprocess.Popen(command, stdout=subprocess.PIPE).stdout or ():
            if match := re.search(rb"/markers/(\d+)$", line):
                event_times[int(match[1])] = time.monotonic()

    def move_keys() -> None:
        for shard in itertools.cycle((2, 1)):
            command = [PROGRAM, "move", endpoint_flag, f"{PREFIX}load-0", f"--to={shard}"]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            print(f"move to shard {shard}: exit status {result.returncode} {result.stderr[-200:]}")
            time.sleep(get_parameter("MOVE_INTERVAL", 1))

    threading.Thread(target=read_events).start()
    time.sleep(1)
    cluster.round_trip_seconds.value = ROUND_TRIP_SECONDS
    time.sleep(15)
    if not IS_CONTROL:
        threading.Thread(target=move_keys).start()
    duration, worker_count = get_parameter("DURATION", 180), get_parameter("WORKERS", 1000)
    cluster.start_client(f"-size=2000 -workers={worker_count} -duration={duration}s -quiet")
    end_time = time.monotonic() + duration
    for index in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.count()):
        key = f"{PREFIX}markers/{index}"
        command = ["etcdctl", endpoint_flag, "--command-timeout=34s", "put", key, "1"]
        if subprocess.run(command, capture_output=True, check=False).returncode == 0:
            put_times[index] = time.monotonic()
    while put_times.keys() - event_times.keys() and time.monotonic() < end_time + 2 * MAX_LAG_SECONDS:
        time.sleep(1)
    lags = [event_times.get(index, float("inf")) - put_time for index, put_time in put_times.items()]
    print("seconds from each put to its event:", " ".join(f"{lag:.1f}" for lag in lags))
    return max(lags) < MAX_LAG_SECONDS


run_scenario(check_lag)
