"""Reserves loopback ports for the servers that tests start."""

import contextlib
import random
import socket

# Below the ephemeral range, where an outgoing connection could take a port before the server binds
# it, and below the ports of local clusters.
PORT_RANGE = range(2000, 10000)

_reservations = contextlib.ExitStack()


def find_free_ports(count):
    """Returns ports that no call in any process returns again while this process runs.

    A server that sets SO_REUSEADDR can listen on them.
    """
    ports = []
    for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            reservation = cleanup.enter_context(socket.socket())
            reservation.bind(("127.0.0.1", port))  # Without the option, any other socket conflicts.
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            _reservations.push(cleanup.pop_all())
            ports.append(port)
        if len(ports) == count:
            return ports
    raise OSError(f"fewer than {count} ports are free in {PORT_RANGE}")
