#!/usr/bin/env python3
"""N576: CLIENT_COUNT clients start gets at once through nginx, which uses TLS to two healthy gateways.

nginx has the settings that f7138aae documents. CONTROL=1 uses the default grpc_connect_timeout.
"""

import os
import subprocess
from pathlib import Path

from key_load import read_summary, start_load
from nginx_cluster import GATEWAYS, is_serving
from routed_cluster import IS_CONTROL, Cluster, get_host, run_shell, wait_until

CONNECT_TIMEOUT = "60s" if IS_CONTROL else os.environ.get("CONNECT_TIMEOUT", "1s")
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", "3000"))

cluster = Cluster("cs,cs,cs,g,g", "shards: 1")
run_shell("kshard certs --cluster-file cluster.yaml --output-dir pki")
for node in cluster.roles:
    cluster.flags = f"--memory-limit 2GiB --cert-file pki/node-{node}.crt --key-file pki/node-{node}.key"
    cluster.flags += " --trusted-ca-file pki/ca.crt"
    cluster.start_nodes(node)
servers = " ".join(f"server {get_host(node)}:2379 max_fails=0;" for node in GATEWAYS)
paths = " ".join(f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
Path("nginx.conf").write_text(f"""
daemon off; master_process off; pid nginx.pid; error_log nginx.log;
events {{ worker_connections 16384; }}
http {{
  access_log off; {paths}
  client_max_body_size 0; http2_max_concurrent_streams 65536; grpc_read_timeout 1h; client_body_timeout 1h;
  keepalive_requests 4000000000; keepalive_time 365d; grpc_connect_timeout {CONNECT_TIMEOUT};
  grpc_ssl_protocols TLSv1.3; grpc_ssl_certificate pki/client.crt; grpc_ssl_certificate_key pki/client.key;
  upstream gateways {{ {servers} keepalive 100; }}
  server {{ listen {get_host(0)}:2379 http2; location / {{ grpc_pass grpcs://gateways; }} }}
}}
""")
subprocess.Popen(["prlimit", "--nofile=16384", "nginx", "-p", os.getcwd(), "-e", "nginx.log", "-c", "nginx.conf"])
if not wait_until(lambda: is_serving(0, 0), 30):
    raise TimeoutError("nginx does not serve after 30 s")
flags = f"-operation=get -key=/registry/pods/a/0 -clients={CLIENT_COUNT} -interval=1s -duration=20s -timeout=30s"
codes = read_summary("gets", start_load(0, flags))["codes"]
timeout_count = Path("nginx.log").read_text().count("upstream timed out")
print(f"expected only OK, got {codes}; nginx logged {timeout_count} timeouts")
os._exit(int(set(codes) != {"OK"}))
