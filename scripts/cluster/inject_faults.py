#!/usr/bin/env python3
"""Inject random faults into this machine's nodes, and append each to faults.log.

The disk faults destroy replicas: enable them in one zone at a time. clock-step sets the machine's
wall clock and needs root. Partitions and power loss need the machines' provider.
"""

import argparse
import random
import shutil
import signal
import time
from collections.abc import Callable

from launch import LocalNode, add_node_arguments, list_local_nodes

MAX_CLOCK_STEP_HOURS = 12


def kill_node(node: LocalNode, seconds: float) -> None:
    """Kill the node, and restart it after seconds."""
    node.stop_process(signal.SIGKILL)
    time.sleep(seconds)
    node.start_process()


def pause_node(node: LocalNode, seconds: float) -> None:
    """Freeze the node for seconds."""
    node.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    node.send_signal(signal.SIGCONT)


def empty_disk(node: LocalNode, seconds: float) -> None:
    """Restart the node without its data."""
    node.stop_process(signal.SIGKILL)
    shutil.rmtree(node.data_directory)
    time.sleep(seconds)
    node.start_process()


def restore_old_disk(node: LocalNode, seconds: float) -> None:
    """Copy the node's data, let the node run for longer than seconds, and restart it on the copy."""
    copy = node.data_directory.with_suffix(".old")
    shutil.rmtree(copy, ignore_errors=True)
    node.stop_process(signal.SIGKILL)
    shutil.copytree(node.data_directory, copy)
    node.start_process()
    time.sleep(2 + seconds)
    node.stop_process(signal.SIGKILL)
    shutil.rmtree(node.data_directory)
    copy.rename(node.data_directory)
    node.start_process()


def step_clock(_node: LocalNode, seconds: float) -> None:
    """Move the wall clock by hours in either direction, and back after seconds."""
    offset = random.choice([-1, 1]) * random.uniform(1, MAX_CLOCK_STEP_HOURS) * 3600
    time.clock_settime(time.CLOCK_REALTIME, time.time() + offset)
    time.sleep(seconds)
    time.clock_settime(time.CLOCK_REALTIME, time.time() - offset)


FAULTS: dict[str, Callable[[LocalNode, float], None]] = {
    "kill": kill_node,
    "pause": pause_node,
    "empty-disk": empty_disk,
    "old-disk": restore_old_disk,
    "clock-step": step_clock,
}


def main() -> None:
    """Inject faults until the duration ends."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_node_arguments(parser)
    parser.add_argument("--kinds", nargs="+", choices=FAULTS, default=["kill", "pause"])
    parser.add_argument("--duration", type=float, required=True, help="seconds")
    parser.add_argument("--mean-gap", type=float, default=20, help="mean seconds between two faults")
    parser.add_argument("--max-fault-duration", type=float, default=3, help="seconds")
    arguments = parser.parse_args()
    nodes = list_local_nodes(arguments)
    deadline = time.monotonic() + arguments.duration
    while (gap := random.uniform(0, 2 * arguments.mean_gap)) < deadline - time.monotonic():
        time.sleep(gap)
        node, kind = random.choice(nodes), random.choice(arguments.kinds)
        # A node that has exited by itself is a finding, and a fault on it would have no effect.
        is_running = node.find_pid() is not None
        if is_running:
            FAULTS[kind](node, random.uniform(0.2, arguments.max_fault_duration))
        with (arguments.output_directory / "faults.log").open("a") as log:
            print(f"{time.monotonic():.1f} {node.id} {kind if is_running else 'not-running'}", file=log)


if __name__ == "__main__":
    main()
