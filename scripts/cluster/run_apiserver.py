#!/usr/bin/env python3
"""Run a real API server on this machine's gateways, drive it until SIGTERM, and print a JSON report.

One client creates, reads, updates, lists, deletes and watches ConfigMaps, and checks every answer. The
server listens on loopback only, has no watch cache, and leaves compaction to kshard-bench.
"""

import argparse
import http.client
import json
import secrets
import signal
import ssl
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from http import HTTPStatus
from pathlib import Path
from typing import Any

from cluster_file import read_nodes

START_TIMEOUT_SECONDS = 120
CYCLE_INTERVAL_SECONDS = 0.1
COLLECTION = "/api/v1/namespaces/default/configmaps"


class WrongAnswerError(Exception):
    """The server gave a definite answer that contradicts an earlier one."""


class Client:
    """One connection to the API server, with the latencies of its requests."""

    def __init__(self, port: int, certificate: Path, token: str) -> None:
        context = ssl.create_default_context(cafile=certificate)
        self.connection = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=70)
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.latencies: dict[str, list[float]] = defaultdict(list)

    def send_request(
        self, name: str, method: str, path: str, body: object = None, expected: int = HTTPStatus.OK
    ) -> bytes:
        """Return the response. Raise OSError if the server is unavailable."""
        start = time.monotonic()
        try:
            self.connection.request(method, path, None if body is None else json.dumps(body), self.headers)
            response = self.connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            raise OSError(f"{name}: {type(error).__name__}") from error
        if response.status >= HTTPStatus.INTERNAL_SERVER_ERROR:
            raise OSError(f"{name}: status {response.status}")
        if response.status != expected:
            raise WrongAnswerError(f"{name}: status {response.status}, expected {expected}")
        self.latencies[name].append((time.monotonic() - start) * 1000)
        return content

    def read_events(self, path: str, event_count: int) -> list[Any]:
        """Return the first event_count events of the watch at path. Raise OSError if the server is unavailable."""
        start = time.monotonic()
        try:
            self.connection.request("GET", path, headers=self.headers)
            response = self.connection.getresponse()
            events = [json.loads(response.readline()) for _ in range(event_count)]
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise OSError(f"watch: {type(error).__name__}") from error
        finally:
            self.connection.close()
        if any(
            event["type"] == "ERROR" and event["object"]["code"] >= HTTPStatus.INTERNAL_SERVER_ERROR for event in events
        ):
            raise OSError("watch: ERROR event")
        self.latencies["watch"].append((time.monotonic() - start) * 1000)
        return events

    def run_cycle(self) -> None:
        """Take one new object through its life."""
        name = f"benchmark-{secrets.token_hex(8)}"
        path = f"{COLLECTION}/{name}"
        body = {"metadata": {"name": name, "labels": {"name": name}}, "data": {"value": secrets.token_hex(1000)}}
        created: dict[str, Any] = json.loads(self.send_request("create", "POST", COLLECTION, body, HTTPStatus.CREATED))
        if json.loads(self.send_request("get", "GET", path)) != created:
            raise WrongAnswerError("get differs from create")
        updated = json.loads(self.send_request("update", "PUT", path, created | {"data": {"value": "updated"}}))
        self.send_request("stale update", "PUT", path, created, HTTPStatus.CONFLICT)
        listed = json.loads(self.send_request("list", "GET", COLLECTION))["items"]
        if updated["metadata"] not in [item["metadata"] for item in listed]:
            raise WrongAnswerError("list lacks the update")
        selection = f"{COLLECTION}?labelSelector=name%3D{name}"
        selected = json.loads(self.send_request("list by label", "GET", selection))["items"]
        if [item["metadata"] for item in selected] != [updated["metadata"]]:
            raise WrongAnswerError("list by label differs from the update")
        self.send_request("delete", "DELETE", path)
        events = self.read_events(f"{selection}&watch=true&resourceVersion={created['metadata']['resourceVersion']}", 2)
        if [event["type"] for event in events] != ["MODIFIED", "DELETED"] or events[0]["object"] != updated:
            raise WrongAnswerError(f"watch: {[event['type'] for event in events]}, expected the update and the delete")
        self.send_request("readyz", "GET", "/readyz")


def start_server(arguments: argparse.Namespace, directory: Path) -> tuple[subprocess.Popen[bytes], Client]:
    """Start the server with new credentials in directory."""
    certificate, key, token = directory / "tls.crt", directory / "tls.key", secrets.token_hex(16)
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=apiserver -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    (directory / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
    gateways = read_nodes(arguments.cluster_file, host=arguments.host, role="gateway")
    scheme = "https" if arguments.pki_directory else "http"
    flags = {
        "etcd-servers": ",".join(f"{scheme}://{gateway['client_address']}" for gateway in gateways),
        "etcd-prefix": arguments.etcd_prefix,
        "etcd-compaction-interval": "0",
        "watch-cache": "false",
        "bind-address": "127.0.0.1",
        "advertise-address": "127.0.0.1",
        "endpoint-reconciler-type": "none",
        "secure-port": arguments.port,
        "tls-cert-file": certificate,
        "tls-private-key-file": key,
        "token-auth-file": directory / "tokens.csv",
        "authorization-mode": "RBAC",
        "service-account-issuer": "https://127.0.0.1",
        "service-account-key-file": key,
        "service-account-signing-key-file": key,
        "service-cluster-ip-range": "10.0.0.0/24",
    }
    if arguments.pki_directory:
        files = {"etcd-cafile": "ca.crt", "etcd-certfile": "client.crt", "etcd-keyfile": "client.key"}
        flags |= {flag: arguments.pki_directory / file for flag, file in files.items()}
    command = [arguments.kube_apiserver, *(f"--{name}={value}" for name, value in flags.items())]
    server = subprocess.Popen(command, stdout=sys.stderr)
    return server, Client(arguments.port, certificate, token)


def wait_until_serving(client: Client) -> None:
    """Wait until a whole cycle succeeds, which needs the default namespace."""
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            client.run_cycle()
        except (OSError, WrongAnswerError):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)
        else:
            client.latencies.clear()
            return


def main() -> int:
    """Return 2 after a wrong answer, and 1 if no cycle succeeded."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster-file", type=Path, required=True)
    parser.add_argument("--host", required=True, help="this machine's name in the cluster file")
    parser.add_argument("--kube-apiserver", type=Path, required=True, help="path of kube-apiserver or kshard-apiserver")
    parser.add_argument("--pki-directory", type=Path, help="as for launch.py")
    parser.add_argument("--etcd-prefix", default="/kubernetes", help="must differ from kshard-bench's --prefix")
    parser.add_argument("--port", type=int, default=6443)
    arguments = parser.parse_args()
    stop_requested = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_requested.set())
    errors: Counter[str] = Counter()
    wrong_answers: Counter[str] = Counter()
    with tempfile.TemporaryDirectory() as directory:
        server, client = start_server(arguments, Path(directory))
        try:
            wait_until_serving(client)
            while not stop_requested.wait(CYCLE_INTERVAL_SECONDS):
                try:
                    client.run_cycle()
                except OSError as error:
                    errors[str(error)] += 1
                except WrongAnswerError as error:
                    wrong_answers[str(error)] += 1
        finally:
            server.kill()
            server.wait()
    operations = {
        name: {
            "count": len(values),
            "p99_ms": round(statistics.quantiles(values, n=100)[-1], 1),
            "max_ms": round(max(values)),
        }
        for name, values in client.latencies.items()
        if len(values) > 1
    }
    print(json.dumps({"operations": operations, "errors": errors, "wrong_answers": wrong_answers}))
    return 2 if wrong_answers else int("readyz" not in operations)


if __name__ == "__main__":
    sys.exit(main())
