#!/usr/bin/env python3
"""The client port must follow a replacement of its CA file while it keeps its own certificate. The control restarts the gateway."""

import shutil
import subprocess
import time
from pathlib import Path

from gateway_cluster import ENDPOINT, GATEWAY, IS_CONTROL, Cluster, run_scenario


def can_write(server_directory: Path, client_directory: Path) -> bool:
    command = f"""etcdctl --endpoints={ENDPOINT} --cacert={server_directory}/ca.crt
        --cert={client_directory}/client.crt --key={client_directory}/client.key put /probe 1"""
    return subprocess.run(command.split(), capture_output=True, check=False).returncode == 0


def check_reload() -> tuple[bool, str]:
    with Cluster(256, has_tls=True) as cluster:
        old_directory, new_directory = cluster.pki_directory, cluster.directory / "new"
        command = ["kshard", "certs", f"--cluster-file={cluster.cluster_file}", f"--output-dir={new_directory}"]
        subprocess.run(command, check=True, capture_output=True)
        # The later flag overrides the harness's, so that the peer port keeps its CA file.
        shutil.copy(old_directory / "ca.crt", "client-ca.crt")
        arguments = cluster.processes[GATEWAY].args
        assert isinstance(arguments, list)

        def restart_gateway() -> None:
            cluster.processes[GATEWAY].kill()
            cluster.processes[GATEWAY].wait()
            cluster.processes[GATEWAY] = subprocess.Popen(
                [*arguments, "--trusted-ca-file=client-ca.crt"], stderr=subprocess.DEVNULL
            )
            time.sleep(3)

        restart_gateway()
        assert can_write(old_directory, old_directory)
        shutil.copy(new_directory / "ca.crt", "client-ca.crt")
        if IS_CONTROL:
            restart_gateway()
        time.sleep(3)
        results = can_write(old_directory, old_directory), can_write(old_directory, new_directory)
        return results == (False, True), f"expected: old and new client can write: (False, True); got: {results}"


run_scenario(check_reload)
