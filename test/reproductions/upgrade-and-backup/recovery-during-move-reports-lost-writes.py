#!/usr/bin/env python3
"""Two coordinators lose their disks during a move. The catalog's recovery loses nothing, so it must raise no alarm.

CONTROL=1 lets the move finish first. PROGRAM=kshard-v0.4.0 selects that release.
"""

import os
import shutil
import time
from pathlib import Path

from operator_harness import IS_CONTROL, SAMPLE_ROLES, Cluster, report_result, run_command, wait_until

if program := os.environ.get("PROGRAM"):
    # run.sh puts this directory first in PATH.
    Path("bin").mkdir(exist_ok=True)
    Path("bin/kshard").symlink_to(str(shutil.which(program)))
cluster = Cluster(SAMPLE_ROLES)
cluster.cluster_file.write_text(cluster.cluster_file.read_text() + "settings: {move_bytes_per_second: 1048576}\n")
cluster.start_all_nodes()
run_command("kshard-bench", "load", "--objects=10000", "--endpoints", cluster.endpoints).check_returncode()
expected_keys = cluster.read_values("/registry/", "--keys-only")
cluster.run_kshard("move", "pods", "--to=2", *([] if IS_CONTROL else ["--no-wait"])).check_returncode()
time.sleep(2)
cluster.kill_nodes(*cluster.roles)
cluster.erase_disks(2, 3)
cluster.recover_catalog()
cluster.start_all_nodes()
assert wait_until(lambda: cluster.read_values("/registry/", "--keys-only"), "a list") == expected_keys
status = cluster.run_kshard("status", "--wait-until-safe=30s", is_quiet=True)
print(status.stdout[status.stdout.find("PROBLEMS") :])
forks = sorted(str(path.relative_to(cluster.directory)) for path in cluster.directory.glob("*/fork-*"))
report_result(
    status.returncode == 0 and not forks,
    "a safe cluster without a fork",
    f"exit status {status.returncode}, forks {forks}",
)
