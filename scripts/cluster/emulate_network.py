#!/usr/bin/env python3
"""Emulate machines with a limited packet rate as network namespaces of this machine. It needs root, ip and tc.

Machine N has the namespace PREFIX-N and the address 10.99.N.2. Run the other scripts with `ip netns exec PREFIX-N` and
that address as the host. Its packets pass through a second namespace that queues them in each direction, so that
senders get no signal from the queue, as with a switch or a tunnel.
"""

import argparse
import subprocess

MTU = 60_000
# A packet counts as at least this many bytes, so a limit of 20,000 packets/s is also one of 150 MB/s.
MIN_PACKET_BYTES = 7_500


def run_batch(program: str, namespace: str, *commands: str) -> None:
    """Run commands of ip or tc in namespace."""
    subprocess.run([program, "-netns", namespace, "-batch", "-"], input="\n".join(commands), text=True, check=True)


def add_namespace(namespace: str) -> None:
    """Create a namespace that forwards packets."""
    subprocess.run(["ip", "netns", "add", namespace], check=True)
    subprocess.run(["ip", "netns", "exec", namespace, "sysctl", "-q", "net.ipv4.ip_forward=1"], check=True)
    run_batch("ip", namespace, "link set lo up")


def connect_namespaces(child: str, parent: str, device: str, subnet: str) -> None:
    """Link the device `uplink` of child, at SUBNET.2, to device of parent, which becomes its default route."""
    run_batch(
        "ip",
        parent,
        f"link add {device} mtu {MTU} type veth peer name uplink mtu {MTU} netns {child}",
        f"address add {subnet}.1/24 dev {device}",
        f"link set {device} up",
    )
    run_batch(
        "ip", child, f"address add {subnet}.2/24 dev uplink", "link set uplink up", f"route add default via {subnet}.1"
    )


def create_machines(prefix: str, numbers: list[int]) -> None:
    """Create the router and the machines, without limits."""
    router = f"{prefix}-router"
    add_namespace(router)
    for number in numbers:
        machine, queue = f"{prefix}-{number}", f"{prefix}-queue-{number}"
        add_namespace(machine)
        add_namespace(queue)
        connect_namespaces(machine, queue, "downlink", f"10.99.{number}")
        connect_namespaces(queue, router, f"port{number}", f"10.98.{number}")
        run_batch("ip", router, f"route add 10.99.{number}.0/24 via 10.98.{number}.2")


def limit_machine(prefix: str, number: int, packet_rate: int, queue_packet_count: int) -> None:
    """Set the limit of both directions of a machine. Its queued packets stay."""
    bucket = f"rate {packet_rate * MIN_PACKET_BYTES}bps burst {4 * MTU} mpu {MIN_PACKET_BYTES}"
    for device in ("uplink", "downlink"):
        run_batch(
            "tc",
            f"{prefix}-queue-{number}",
            f"qdisc replace dev {device} root handle 1: tbf {bucket} limit {queue_packet_count}",
            f"qdisc replace dev {device} parent 1:1 handle 2: pfifo limit {queue_packet_count}",
        )


def main() -> None:
    """Apply the action to the machines."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["create", "limit", "destroy"])
    parser.add_argument("machines", type=int, nargs="+", help="numbers from 1 to 254")
    parser.add_argument("--prefix", default="net", help="start of the namespaces' names")
    parser.add_argument("--packet-rate", type=int, default=20_000, help="packets/s in each direction, for limit")
    parser.add_argument("--queue-packets", type=int, default=2_000, help="queue length in each direction, for limit")
    arguments = parser.parse_args()
    if arguments.action == "create":
        create_machines(arguments.prefix, arguments.machines)
    elif arguments.action == "limit":
        for number in arguments.machines:
            limit_machine(arguments.prefix, number, arguments.packet_rate, arguments.queue_packets)
    else:
        for suffix in ["router", *arguments.machines, *(f"queue-{number}" for number in arguments.machines)]:
            subprocess.run(["ip", "netns", "delete", f"{arguments.prefix}-{suffix}"], check=True)


if __name__ == "__main__":
    main()
