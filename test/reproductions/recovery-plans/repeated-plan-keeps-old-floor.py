#!/usr/bin/env python3
"""A plan is written, but a backup is restored instead. Later, the operator repeats steps 3 to 5 on the original disks.

The command must refuse to keep the first plan's file, and ask for another --output. With that, revisions must continue
above the number that the plan prints. CONTROL=1 deletes the first plan's file instead.
"""

import re
import subprocess
import time
from pathlib import Path

from operator_harness import (
    IS_CONTROL,
    SAMPLE_ROLES,
    Cluster,
    find_confirmation,
    report_result,
    run_command,
    start_process,
)
from private_state import isolate_state

KEY = "/registry/pods/default/a"
COMMAND = ["kshard", "recover", "catalog"]


def run_plan_command(output_path: Path) -> subprocess.CompletedProcess[str]:
    reports = [Path(f"node-{node}.report") for node in SAMPLE_ROLES]
    for node, path in zip(SAMPLE_ROLES, reports, strict=True):
        path.write_bytes(subprocess.check_output([*COMMAND, "inspect", *cluster.get_node_flags(node)]))
    command = [*COMMAND, "plan", f"--cluster-file={cluster.cluster_file}", f"--output={output_path}", *reports]
    return run_command(*command, "--confirm", find_confirmation(run_command(*command, is_quiet=True)))


def check_refusal(output_path: Path) -> None:
    """Ends the script unless the command fails, names the next step and leaves output_path unchanged."""
    contents = output_path.read_bytes()
    result = run_plan_command(output_path)
    output, is_unchanged = result.stdout, output_path.read_bytes() == contents
    expected_message = "would reuse the revisions of a later restore or recovery; pass another --output"
    if result.returncode == 0 or expected_message not in output or not is_unchanged:
        actual = f"exit {result.returncode}, {is_unchanged=}, {output=}"
        report_result(False, f"an unchanged file and the error {expected_message!r}", actual)


def write_plan(output_path: Path) -> int:
    """Returns the printed floor."""
    result = run_plan_command(output_path)
    result.check_returncode()
    return int(re.findall(r"continue above (\d+)", result.stdout)[0])


isolate_state()
cluster = Cluster(SAMPLE_ROLES)
cluster.start_all_nodes()
cluster.put_key(KEY, "original")
cluster.run_kshard("backup", "kshard.backup").check_returncode()
cluster.kill_nodes(*SAMPLE_ROLES)
cluster.erase_disks(2, 3)
plan_path = Path("recovery.plan")
write_plan(plan_path)
cluster.detach_disks("original", *SAMPLE_ROLES)
time.sleep(20)
cluster.start_all_nodes()
cluster.run_kshard("restore", "kshard.backup").check_returncode()
seen_revision = cluster.put_key(KEY, "restored")
cluster.kill_nodes(*SAMPLE_ROLES)
cluster.attach_disks("original", *SAMPLE_ROLES)
time.sleep(5)
if IS_CONTROL:
    plan_path.unlink()
else:
    check_refusal(plan_path)
    plan_path = Path("second.plan")
printed_floor = write_plan(plan_path)
for node_id in SAMPLE_ROLES:
    run_command(*COMMAND, "apply", plan_path, *cluster.get_node_flags(node_id), is_quiet=True).check_returncode()
cluster.start_all_nodes()
watch_log = Path("watch.log")
start_process(["etcdctl", "--endpoints", cluster.endpoints, "watch", KEY, f"--rev={seen_revision + 1}"], watch_log)
time.sleep(1)
new_revision = cluster.put_key(KEY, "recovered")
time.sleep(3)
print(f"resumed watch: {watch_log.read_text()!r}")
report_result(
    new_revision > max(printed_floor, seen_revision),
    f"a revision above the printed floor {printed_floor} and the restored cluster's {seen_revision}",
    str(new_revision),
)
