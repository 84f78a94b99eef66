"""Starts two gateways behind nginx with the settings that 0d1f9166 documents. SERVER_SETTING replaces fail_timeout=1s."""

import os
import subprocess
import time
from pathlib import Path
from typing import NoReturn

from key_load import read_summary, start_cluster, start_load
from routed_cluster import Cluster, get_host, wait_until

GATEWAYS, PUT_FLAGS = (4, 5), "-key=/registry/pods/a/#"
SERVER_SETTING = os.environ.get("SERVER_SETTING", "fail_timeout=1s")
PUT_INTERVAL = os.environ.get("PUT_INTERVAL", "200ms")


def is_serving(*nodes: int) -> bool:
    return all(b'"OK"' in start_load(node, f"{PUT_FLAGS} -requests=1 -timeout=1s").communicate()[0] for node in nodes)


def start_nginx_cluster() -> Cluster:
    cluster = start_cluster("cs,cs,cs,g,g", "shards: 1")
    servers = " ".join(f"server {get_host(node)}:2379 {SERVER_SETTING};" for node in GATEWAYS)
    paths = " ".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    Path("nginx.conf").write_text(f"""
    daemon off; master_process off; pid nginx.pid; error_log /dev/null;
    events {{ worker_connections 4096; }}
    http {{
      access_log off; {paths}
      client_max_body_size 0; http2_max_concurrent_streams 65536; grpc_read_timeout 1h; client_body_timeout 1h;
      keepalive_requests 4000000000; keepalive_time 365d; grpc_connect_timeout 2s;
      upstream gateways {{ {servers} keepalive 100; }}
      server {{ listen {get_host(0)}:2379 http2; location / {{ grpc_pass grpc://gateways; }} }}
    }}
    """)
    subprocess.Popen(["nginx", "-p", os.getcwd(), "-e", "nginx.log", "-c", "nginx.conf"])
    if not wait_until(lambda: is_serving(0), 30):
        raise TimeoutError("nginx does not serve after 30 s")
    return cluster


def check_recovery() -> NoReturn:
    start_time, last_failure_seconds = time.monotonic(), 0.0
    while (elapsed_seconds := time.monotonic() - start_time) < min(last_failure_seconds + 15, 120):
        load = start_load(0, f"{PUT_FLAGS} -interval={PUT_INTERVAL} -duration=5s -timeout=11s")
        if set(read_summary(f"from {elapsed_seconds:.0f} s", load)["codes"]) != {"OK"}:
            last_failure_seconds = elapsed_seconds
    print(f"expected no failure of a put that starts 10 s after the fault, got one after {last_failure_seconds:.0f} s")
    os._exit(int(last_failure_seconds >= 10))
