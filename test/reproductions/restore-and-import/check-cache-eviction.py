#!/usr/bin/env python3
"""Reads, writes and moves more data than the caches hold. The index's parity check must raise no false alarm."""

import itertools
import re
import time

from operator_harness import SAMPLE_ROLES, Cluster, report_result, run_command, start_process

cluster = Cluster(SAMPLE_ROLES)
cluster.start_nodes(*SAMPLE_ROLES, flags=["--memory-limit=256MiB"])
cluster.wait_until_ready()
flags = ["--objects=60000", "--value-size=4000", f"--endpoints={cluster.endpoints}"]
run_command("kshard-bench", "load", *flags, is_quiet=True).check_returncode()
flags += ["--read-rate=3000", "--write-rate=800", "--watches=50", "--churn-workers=2", "--duration=70s"]
bench = start_process(["kshard-bench", "run", "--strict-revisions", *flags], cluster.directory / "bench.log")
shards = itertools.cycle((2, 1))
while bench.poll() is None:
    cluster.run_kshard("move", "pods", f"--to={next(shards)}", is_quiet=True).check_returncode()
    time.sleep(10)
print((cluster.directory / "bench.log").read_text()[-500:])
logs = "".join((cluster.directory / f"{node}.log").read_text() for node in SAMPLE_ROLES)
errors = re.findall(".*(?:level=ERROR|altered|memory error).*", logs)
report_result(bench.returncode == 0 and not errors, "no violation or error", f"exit {bench.returncode}, {errors[:5]}")
