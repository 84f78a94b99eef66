#!/usr/bin/env python3
"""N574: behind nginx, both gateways restart at once while WATCH_COUNT clients watch.

CONTROL=1 omits the watches. ROLLING=1 restarts the gateways 2 s apart. API_SERVER_COUNT adds API servers.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from key_load import read_summary, start_load
from nginx_cluster import GATEWAYS, PUT_FLAGS, PUT_INTERVAL, check_recovery, is_serving, start_nginx_cluster
from routed_cluster import IS_CONTROL, get_host, run_shell, wait_until


def restart_gateways(*nodes: int) -> None:
    cluster.stop_nodes(*nodes, signal_number=signal.SIGTERM)
    is_serving(0)  # nginx observes the failure in the control too.
    cluster.start_nodes(*nodes)
    if not wait_until(lambda: is_serving(*nodes), 30):
        raise TimeoutError(f"gateways {nodes} do not serve 30 s after their restart")


def start_api_server(index: int) -> None:
    run_shell(f"openssl genrsa -out {index}.key 2048")
    command = (
        f"kube-apiserver --etcd-servers=http://{get_host(0)}:2379 --cert-dir=certificates-{index}"
        f" --secure-port={6443 + index} --bind-address=127.0.0.1 --advertise-address={get_host(0)}"
        " --service-account-issuer=test --service-cluster-ip-range=10.0.0.0/24"
        f" --service-account-key-file={index}.key --service-account-signing-key-file={index}.key"
    )
    log_path = Path(f"kube-apiserver-{index}.log")
    with log_path.open("w") as log:
        subprocess.Popen(command.split(), stderr=log)
    if not wait_until(lambda: "all system priority classes are created" in log_path.read_text(), 60):
        raise TimeoutError(f"API server {index} has not started after 60 s")


cluster = start_nginx_cluster()
for _ in range(0 if IS_CONTROL else int(os.environ.get("WATCH_COUNT", "150"))):
    subprocess.Popen(["etcdctl", "watch", "/registry/secrets/", "--prefix", f"--endpoints={get_host(0)}:2379"])
for index in range(0 if IS_CONTROL else int(os.environ.get("API_SERVER_COUNT", "0"))):
    start_api_server(index)
time.sleep(4)

if os.environ.get("ROLLING"):
    background_load = start_load(0, f"{PUT_FLAGS} -interval={PUT_INTERVAL} -duration=15s")
    for gateway in GATEWAYS:
        restart_gateways(gateway)
        time.sleep(2)
    read_summary("during the restarts", background_load)
else:
    restart_gateways(*GATEWAYS)
check_recovery()
