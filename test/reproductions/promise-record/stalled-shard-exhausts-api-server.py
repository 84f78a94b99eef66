#!/usr/bin/env python3
"""Requests for a healthy shard must pass kube-apiserver while the disks of two followers of the Events shard stall.

Each of 900 service accounts creates an Event every 10 s, unless its previous request is open. Another account reads
and patches a ConfigMap. The control kills the two followers instead. With KILL_ONE=1, one is killed and one stalls.
READ_ONLY=1 omits the patches. SYNC_DELAY_MS delays each sync instead of stalling the disks.
"""

import collections
import contextlib
import http.client
import itertools
import json
import os
import ssl
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from routed_cluster import IS_CONTROL, Cluster, get_host, run_shell, wait_until

ACCOUNT_COUNT, EVENT_RATE, PROBE_RATE, PROBE_TIMEOUT_SECONDS = 900, 90, 5, 10
GRACE_SECONDS, MEASUREMENT_SECONDS = 22, 25  # A node exits after 60 s with a stalled disk.
NAMESPACE_PATH = "/api/v1/namespaces/default"
account_locks = [threading.Lock() for _ in range(ACCOUNT_COUNT)]
event_statuses: collections.Counter[int] = collections.Counter()
probes: list[tuple[float, float, int]] = []  # start time, duration, HTTP status
tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)


def send_request(account: int, method: str, path: str, body: object = None, timeout: float = 70) -> int:
    """Returns the HTTP status, or 0 after a timeout or a connection error."""
    content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
    headers = {"Authorization": f"Bearer token-{account}", "Content-Type": content_type}
    connection = http.client.HTTPSConnection("127.0.0.1", 6443, timeout=timeout, context=tls_context)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request(method, path, json.dumps(body) if body else None, headers)
        return connection.getresponse().status
    return 0


def start_api_server(gateways: list[int]) -> None:
    lines = [
        f"token-{index},system:serviceaccount:default:account-{index},{index},system:serviceaccounts\n"
        for index in range(ACCOUNT_COUNT + 1)
    ]
    Path("tokens.csv").write_text("".join(lines))
    run_shell("openssl genrsa -out account.key 2048")
    command = (
        f"kube-apiserver --etcd-servers={','.join(f'http://{get_host(node)}:2379' for node in gateways)}"
        f" --watch-cache=false --cert-dir=certificates --bind-address=127.0.0.1 --advertise-address={get_host(0)}"
        " --token-auth-file=tokens.csv --service-account-issuer=test --service-cluster-ip-range=10.0.0.0/24"
        " --service-account-key-file=account.key --service-account-signing-key-file=account.key"
    )
    with open("kube-apiserver.log", "w") as log:
        subprocess.Popen(command.split(), stderr=log)
    wait_until(Path("certificates/apiserver.key").exists, 30)
    tls_context.load_verify_locations("certificates/apiserver.crt")
    wait_until(lambda: send_request(0, "GET", "/readyz") == 200, 60)
    time.sleep(5)  # API priority and fairness loads its configuration.
    body = {"metadata": {"name": "probe"}}
    if not wait_until(lambda: send_request(0, "POST", f"{NAMESPACE_PATH}/configmaps", body) == 201, 60):
        raise TimeoutError("kube-apiserver has created no ConfigMap after 60 s")


def create_event(index: int) -> None:
    if account_locks[account := index % ACCOUNT_COUNT].acquire(blocking=False):
        body = {"metadata": {"name": f"event-{index}"}, "involvedObject": {"kind": "Pod", "namespace": "default"}}
        event_statuses[send_request(account, "POST", f"{NAMESPACE_PATH}/events", body)] += 1
        account_locks[account].release()


def send_probe(index: int) -> None:
    is_write = index % 2 and not os.environ.get("READ_ONLY")
    method, body = ("PATCH", {"data": {"index": str(index)}}) if is_write else ("GET", None)
    start_time = time.time()
    status = send_request(ACCOUNT_COUNT, method, f"{NAMESPACE_PATH}/configmaps/probe", body, PROBE_TIMEOUT_SECONDS)
    probes.append((start_time, time.time() - start_time, status))


def generate_load(send: Callable[[int], None], rate: int) -> None:
    start_time = time.time()
    for index in itertools.count():
        time.sleep(max(0, start_time + index / rate - time.time()))
        threading.Thread(target=send, args=(index,), daemon=True).start()


cluster = Cluster("c,c,c,s,s,s,s,s,s,g,g", "shards: 2", has_disks=True)
cluster.start_nodes(*cluster.roles)
if not cluster.wait_until_safe(60):
    raise TimeoutError("the new cluster is not safe after 60 s")
cluster.run_kshard("balancer off").check_returncode()
start_api_server(cluster.list_nodes("g"))
for arguments in (create_event, EVENT_RATE), (send_probe, PROBE_RATE):
    threading.Thread(target=generate_load, args=arguments, daemon=True).start()
time.sleep(5)
healthy_shard, events_shard = cluster.get_status()["shards"]
if set(healthy_shard["replicas"]) & set(events_shard["replicas"]) or set(event_statuses) != {201}:
    raise RuntimeError(f"the shards share a node, or an Event has failed before the fault: {event_statuses}")
followers = [node for node in events_shard["replicas"] if node != events_shard["leader"]]
killed_count = 2 if IS_CONTROL else int(os.environ.get("KILL_ONE", "0"))
cluster.stop_nodes(*followers[:killed_count])
sync_delay_ms = int(os.environ.get("SYNC_DELAY_MS", "0"))
for node in followers[killed_count:]:
    if sync_delay_ms:
        cluster.delay_syncs(node, sync_delay_ms)
    else:
        run_shell(f"fsfreeze -f disk-{node}")
measurement_time = time.time() + GRACE_SECONDS
time.sleep(GRACE_SECONDS + MEASUREMENT_SECONDS + PROBE_TIMEOUT_SECONDS + 1)
for node in [] if sync_delay_ms else followers[killed_count:]:
    run_shell(f"fsfreeze -u disk-{node}")
measured = [probe for probe in probes if 0 <= probe[0] - measurement_time < MEASUREMENT_SECONDS]
failed_count = sum(status != 200 for _, _, status in measured)
median_seconds = sorted(seconds for _, seconds, _ in measured)[len(measured) // 2]
print(f"Events by HTTP status: {dict(event_statuses)}")
print(f"expected no failed ConfigMap request, got {failed_count} of {len(measured)}; median {median_seconds:.2f} s")
os._exit(int(failed_count > 0))
