#!/usr/bin/env python3
"""BK7 to BK10: restores two backups in turn, beside pending moves and one fault, and compares all objects.

Arguments: SEED and DURATION in seconds.
"""

import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from restore_steps import delete_all_keys, put_value, read_digest, start_cluster

RESOURCES = ("pods", "secrets", "configmaps")
random.seed(int(sys.argv[1]))
cluster = start_cluster("c,c,c,s,s,s,g,g", "shards: 4")


def set_links(node: int, peers: list[int], loss_percent: int) -> None:
    for peer in peers:
        cluster.set_link(node, peer, 0, 0, loss_percent)
        cluster.set_link(peer, node, 0, 0, loss_percent)


def inject_fault(fault: str, node: int) -> None:
    duration = random.random() * 5
    if fault == "kill":
        cluster.stop_nodes(node)
        time.sleep(duration)
        cluster.start_nodes(node)
    elif fault == "pause":
        cluster.signal_nodes(signal.SIGSTOP, node)
        time.sleep(duration * 4)
        cluster.signal_nodes(signal.SIGCONT, node)
    elif fault == "stall":
        tracer = cluster.delay_syncs(node, 60000)
        time.sleep(duration * 2 + 1)
        tracer.terminate()
        tracer.wait()
    elif fault == "cut":
        peers = random.sample([peer for peer in cluster.roles if peer != node], random.randint(2, 7))
        set_links(node, peers, 100)
        time.sleep(duration * 2)
        set_links(node, peers, 0)


digests = []
for index in range(2):
    for resource in RESOURCES[index : index + 2]:
        for number in range(12):
            put_value(cluster, f"/registry/{resource}/{chr(97 + 2 * number)}/object", str(index) * 800000)
    cluster.run_kshard(f"backup {index}.backup").check_returncode()
    digests.append(read_digest(cluster)[0])
    delete_all_keys(cluster)

failure_count, revision, deadline = 0, 0, time.monotonic() + int(sys.argv[2])
while time.monotonic() < deadline:
    cluster.wait_until_safe(40)
    leader = cluster.get_status()["catalog"]["leader"]
    fault = random.choice(["none", "kill", "pause", "stall", "cut"])
    node = random.choice([leader, leader, 7, random.choice(list(cluster.roles))])
    resource = random.choice(RESOURCES)
    placement = random.choice([f"split {resource} --parts 12", f"move {resource} --to {random.randint(1, 4)}"])
    indices = random.sample(range(2), random.choice([1, 1, 2]))
    cluster.run_kshard("rule clear --all")
    cluster.run_kshard(f"{placement} --no-wait").check_returncode()
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(cluster.run_kshard, f"restore {index}.backup", 150) for index in indices]
        time.sleep(random.random() * 0.6)
        inject_fault(fault, node)
    results = [future.result() for future in futures]
    expected = [digests[index] for index, result in zip(indices, results, strict=True) if result.returncode == 0]
    print(fault, node, placement, [(result.stdout or result.stderr)[-260:] for result in results])
    digest, next_revision = read_digest(cluster)
    if expected != [digest] or next_revision <= revision:
        failure_count += 1
        print(f"FAILURE: expected {expected} above revision {revision}, got {digest} at {next_revision}")
    revision = next_revision
    delete_all_keys(cluster)
sys.exit(failure_count > 0)
