#!/usr/bin/env python3
"""A node must keep its certificate if the new one is unusable. The control installs a valid one.

CASE=usage: all nodes get a certificate without the key usage clientAuth, and their connections break.
CASE=authority: the gateway gets a certificate of another CA, and a client connects.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from gateway_cluster import GATEWAY, IS_CONTROL, NODES, Cluster, run_scenario


def reissue_certificate(directory: Path, node: int, usages: str) -> None:
    Path("extensions").write_text(f"subjectAltName=IP:127.0.0.1\nextendedKeyUsage={usages}\n")
    script = f"""openssl req -new -key {directory}/node-{node}.key -subj /OU=kshard-node/CN=node-{node} |
        openssl x509 -req -CA {directory}/ca.crt -CAkey {directory}/ca.key -days 30 -extfile extensions -out new.crt"""
    subprocess.run(["sh", "-ec", script], check=True, capture_output=True)
    shutil.move("new.crt", directory / f"node-{node}.crt")


def check_reload() -> tuple[bool, str]:
    with Cluster(256, has_tls=True) as cluster:
        if os.environ.get("CASE", "usage") == "usage":
            for node in NODES:
                reissue_certificate(
                    cluster.pki_directory, node, "serverAuth,clientAuth" if IS_CONTROL else "serverAuth"
                )
            time.sleep(2)
            # ss closes the established peer connections, as a network fault would.
            script = "ss -K -t state established sport ge :23801 and sport le :23804"
            subprocess.run(["sh", "-ec", script], capture_output=True, check=True)
        else:
            directory = cluster.directory / "other"
            if IS_CONTROL:
                shutil.copytree(cluster.pki_directory, directory)
            command = ["kshard", "certs", f"--cluster-file={cluster.cluster_file}", f"--output-dir={directory}"]
            subprocess.run(command + ["--renew"] * IS_CONTROL, check=True, capture_output=True)
            for suffix in ("crt", "key"):
                shutil.copy(directory / f"node-{GATEWAY}.{suffix}", cluster.pki_directory)
        time.sleep(3)
        is_writable = any(cluster.is_writable(5) for _ in range(5))
        lines = (cluster.directory / f"{GATEWAY}.log").read_text().splitlines()
        print(*[line for line in lines if "TLS" in line or "tls" in line][:6], sep="\n")
        return is_writable, f"expected: a successful put within 25 s; got: {is_writable}"


run_scenario(check_reload)
