"""Picks loopback ports for the servers that tests start."""

import contextlib
import random
import socket

# Below the ephemeral range, where an outgoing connection could take a port before the server binds
# it, and below the ports of local clusters.
PORT_RANGE = range(2000, 10000)


def find_free_ports(count):
    ports = []
    for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.append(port)
        if len(ports) == count:
            return ports
    raise OSError(f"fewer than {count} ports are free in {PORT_RANGE}")
