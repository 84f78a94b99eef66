"""Runs kube-apiserver on loopback."""

import json
import secrets
import subprocess
from pathlib import Path

from migration_harness import start_process, wait_until


def run_kubectl(*arguments: str, body: object = None) -> str:
    """Returns the standard output, which is empty after an error."""
    command = [
        "kubectl",
        "--kubeconfig=/dev/null",
        "--cache-dir=cache",
        "--server=https://127.0.0.1:26443",
    ]
    command += [
        "--certificate-authority=certificates/apiserver.crt",
        "--token",
        Path("tokens.csv").read_text().split(",")[0],
    ]
    return subprocess.run(
        [*command, *arguments],
        input=json.dumps(body),
        capture_output=True,
        text=True,
        check=False,
    ).stdout


def start_api_server(endpoints: str) -> None:
    # The endpoint reconciler refuses a loopback address.
    subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
    subprocess.run(["openssl", "genrsa", "-out", "account.key", "2048"], check=True)
    Path("tokens.csv").write_text(f"{secrets.token_hex(16)},admin,admin,system:masters\n")
    command = [
        "kube-apiserver",
        f"--etcd-servers={endpoints}",
        "--watch-cache=false",
        "--cert-dir=certificates",
    ]
    command += [
        "--bind-address=127.0.0.1",
        "--advertise-address=192.0.2.1",
        "--secure-port=26443",
    ]
    command += [
        "--token-auth-file=tokens.csv",
        "--service-account-issuer=test",
        "--service-cluster-ip-range=10.0.0.0/24",
    ]
    command += [
        "--service-account-key-file=account.key",
        "--service-account-signing-key-file=account.key",
    ]
    start_process(command, Path("kube-apiserver.log"))
    wait_until(lambda: run_kubectl("get", "--raw", "/readyz") == "ok", "a ready kube-apiserver")
