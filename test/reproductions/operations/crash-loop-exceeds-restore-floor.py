#!/usr/bin/env python3
"""Two of five coordinators are in a crash loop after a backup, which is then restored once.

The new cluster must issue higher revisions than the old one, and expire its watches.
The old cluster came from a restore before that backup. CONTROL=1 omits the crash loop.
"""

import time

from operator_harness import IS_CONTROL, Cluster, report_result, run_command

KEY = "/registry/pods/default/web"
SINGLE_NODE_ROLES = {1: "coordinator, storage, gateway"}
CRASH_LOOP_TIMEOUT = 720
RESTART_COUNT = 4200

seed = Cluster(SINGLE_NODE_ROLES, replica_count=1, base_port=22000)
seed.start_all_nodes()
seed.put_key(KEY, "seed")
seed.run_kshard("backup", "seed.backup").check_returncode()
seed.kill_nodes(1)

old = Cluster(
    {**dict.fromkeys(range(1, 6), "coordinator"), 6: "storage, gateway"},
    replica_count=1,
)
old.start_all_nodes()
old.run_kshard("restore", "seed.backup").check_returncode()
backup_revision = old_revision = old.put_key(KEY, "saved")
old.run_kshard("backup", "old.backup").check_returncode()

leader = old.get_status()["catalog"]["leader"]
crashing_nodes = [node for node in range(1, 6) if node != leader][:2]
restart_count = 0
deadline = time.monotonic() + CRASH_LOOP_TIMEOUT
while not IS_CONTROL and restart_count < RESTART_COUNT:
    if time.monotonic() > deadline:
        raise TimeoutError(f"only {restart_count} restarts in {CRASH_LOOP_TIMEOUT} s")
    time.sleep(0.005)
    for node in crashing_nodes:
        log_path = old.directory / f"{node}.log"
        if "sequencer member started" not in log_path.read_text():
            continue
        old.kill_nodes(node)
        log_path.unlink()
        old.start_nodes(node)
        restart_count += 1
        if restart_count % 200 == 0:
            print(f"{restart_count} restarts")
time.sleep(10)
# The next quorum needs a restarted member.
old.kill_nodes(leader)
old_revision = old.put_key(KEY, "later")
print(f"revision {old_revision - backup_revision:+} since the backup")
old.kill_nodes(*old.processes)

new = Cluster(SINGLE_NODE_ROLES, replica_count=1, base_port=23000)
new.start_all_nodes()
new.run_kshard("restore", "old.backup").check_returncode()
new_revision = new.put_key(KEY, "restored")
watch = run_command(
    "timeout",
    5,
    "etcdctl",
    f"--endpoints={new.endpoints}",
    "watch",
    KEY,
    f"--rev={old_revision + 1}",
)
report_result(
    new_revision > old_revision and "compacted" in watch.stdout,
    f"a revision above {old_revision}, and an expired watch",
    f"revision {new_revision} after {restart_count} restarts, watch output {watch.stdout!r}",
)
