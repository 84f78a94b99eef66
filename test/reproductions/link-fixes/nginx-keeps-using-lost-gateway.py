#!/usr/bin/env python3
"""Behind nginx with the documented settings, the machine of one of two gateways is lost.

The puts that count start 70 s later. The control omits max_fails=0. PROXY_SETTING adds a directive.
PAUSE=1 pauses the gateway instead.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from firewall import add_input_rule
from key_load import read_summary, start_cluster, start_load
from routed_cluster import IS_CONTROL, get_host

cluster = start_cluster("cs,cs,cs,g,g", "shards: 1")
servers = " ".join(f"server {get_host(node)}:2379 {'' if IS_CONTROL else 'max_fails=0'};" for node in (4, 5))
paths = " ".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
Path("nginx.conf").write_text(f"""
daemon off; master_process off; pid nginx.pid; error_log nginx.log;
events {{ worker_connections 4096; }}
http {{
  access_log off; {paths}
  client_max_body_size 0; http2_max_concurrent_streams 65536; grpc_read_timeout 1h; client_body_timeout 1h;
  keepalive_requests 4000000000; keepalive_time 365d; {os.environ.get("PROXY_SETTING", "")}
  upstream gateways {{ {servers} keepalive 100; }}
  server {{ listen {get_host(0)}:2379 http2; location / {{ grpc_pass grpc://gateways; }} }}
}}
""")
subprocess.Popen(["nginx", "-p", os.getcwd(), "-e", "nginx.log", "-c", "nginx.conf"])
if read_summary("before", start_load(0, "-key=/registry/pods/a/# -requests=20 -timeout=5s"))["codes"] != {"OK": 20}:
    raise RuntimeError("a put has failed before the fault")
if os.environ.get("PAUSE"):
    cluster.signal_nodes(signal.SIGSTOP, 5)
else:
    add_input_rule(cluster, 5, "drop")
    cluster.stop_nodes(5)
for _ in range(14):  # These calls outlast grpc_connect_timeout, so that nginx observes the failure.
    start_load(0, "-key=/registry/pods/a/# -requests=2 -clients=2 -timeout=70s")
    time.sleep(5)
summary = read_summary("after", start_load(0, "-key=/registry/pods/a/# -requests=100 -clients=100 -timeout=15s"))
failed_count = 100 - summary["codes"].get("OK", 0)
print(f"expected at most 2 of 100 puts to exceed 15 s, got {failed_count}")
os._exit(int(failed_count > 2))
