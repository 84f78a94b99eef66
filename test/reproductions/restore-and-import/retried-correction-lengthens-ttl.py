#!/usr/bin/env python3
"""N533: a gateway is paused as it receives the corrected deadlines, and the retry stores them too late.

An earlier election in etcd makes the correction necessary. CONTROL=1 omits the pause.
"""

import contextlib
import socket
import time

from deadline_harness import Migration
from operator_harness import IS_CONTROL, report_result
from pausing_proxy import PausingProxy


class RequestPausingProxy(PausingProxy):
    """Searches only the requests for the marker."""

    def forward_data(self, source: socket.socket, destination: socket.socket) -> None:
        if source.getpeername()[1] != self.gateway_port:
            super().forward_data(source, destination)
            return
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                destination.sendall(data)


migration = Migration("format-5")
cluster = migration.cluster
proxy = RequestPausingProxy(cluster.processes[4], cluster.get_endpoint(4), b"absent marker")
other_endpoints = f"{cluster.get_endpoint(5)},{cluster.get_endpoint(6)}"
cluster.endpoints = f"{proxy.endpoint},{other_endpoints}"
migration.put_leased_key("before-election", 60)
migration.start_import(quiet_seconds=15)
time.sleep(5)
migration.move_etcd_leader()
migration.put_leased_key("after-election", 3600)
time.sleep(1)
if not IS_CONTROL:
    proxy.marker = b"before-election"
migration.finish_import()
if proxy.paused.is_set() == IS_CONTROL:
    raise RuntimeError("the correction has not passed through the proxy")
cluster.endpoints = other_endpoints
delay = migration.measure_expiry_delay("before-election")
report_result(abs(delay) < 4, "an expiry within 3 s of etcd's", f"{delay:.1f} s later")
