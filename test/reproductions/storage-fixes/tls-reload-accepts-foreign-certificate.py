#!/usr/bin/env python3
"""SE6: a reload installs a certificate of another node or CA, with which all handshakes fail."""

import subprocess
import time

from site_cluster import IS_CONTROL, PROGRAM, run_scenario, run_shell, wait_until

CLUSTER_FILE = """name: tls
shards: 1
replicas: 1
nodes:
  - {id: 1, roles: [coordinator, storage], peer_address: "127.0.0.11:2380"}
  - {id: 2, roles: [gateway], peer_address: "127.0.0.12:2380", client_address: "127.0.0.12:2379"}
"""


def start_node(node: int) -> subprocess.Popen[bytes]:
    command = (
        f"{PROGRAM} node --id {node} --cluster-file cluster.yaml --data-dir data-{node}"
        f" --memory-limit 512MiB --trusted-ca-file pki/ca.crt --peer-trusted-ca-file pki/ca.crt"
        f" --cert-file pki/node-{node}.crt --key-file pki/node-{node}.key"
        f" --peer-cert-file peer/node-{node}.crt --peer-key-file peer/node-{node}.key"
    )
    with open(f"node-{node}.log", "a") as log:
        return subprocess.Popen(command.split(), stderr=log)


def is_writable() -> bool:
    command = (
        "etcdctl --endpoints https://127.0.0.12:2379 --command-timeout 2s"
        " --cacert pki/ca.crt --cert pki/client.crt --key pki/client.key put /key value"
    )
    result = subprocess.run(command.split(), capture_output=True, check=False)
    return result.returncode == 0


def check_reloads() -> bool:
    with open("cluster.yaml", "w") as file:
        file.write(CLUSTER_FILE)
    for name in "pki", "other-ca":
        run_shell(f"{PROGRAM} certs --cluster-file cluster.yaml --output-dir {name} >/dev/null")
    run_shell("cp -r pki peer")
    start_node(1)
    gateway, results = start_node(2), []
    for source in ["pki/node-1"] if IS_CONTROL else ["pki/node-2", "other-ca/node-1"]:
        if not wait_until(is_writable, 40):
            raise TimeoutError("no put with valid certificates within 40 s")
        run_shell(f"cp {source}.crt peer/node-1.crt; cp {source}.key peer/node-1.key")
        time.sleep(1.5)
        gateway.terminate()
        gateway.wait()
        gateway = start_node(2)
        results.append(wait_until(is_writable, 10))
        print(f"{source} as the peer certificate of node 1: writable is {results[-1]}")
        run_shell("grep 'TLS files' node-1.log | tail -1; cp pki/node-1.* peer")
    return all(results)


run_scenario(check_reloads)
