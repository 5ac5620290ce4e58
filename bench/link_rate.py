#!/usr/bin/env python3
"""Measure the plain TCP rate of a ring of hosts, as the roofline of a network-bound epoch.

Start it on every host at about the same time, each with the next host as its peer.
"""

from __future__ import annotations

import argparse
import socket
import threading
import time

CHUNK_BYTES = 1 << 20
CONNECT_TIMEOUT_SECONDS = 60


def connect_to_peer(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def send_bytes(connection: socket.socket, seconds: float) -> None:
    chunk = bytes(CHUNK_BYTES)
    deadline = time.monotonic() + seconds
    with connection:
        while time.monotonic() < deadline:
            connection.sendall(chunk)


def measure_receive_rate(connection: socket.socket) -> float:
    buffer = bytearray(CHUNK_BYTES)
    start_time, byte_count = time.monotonic(), 0
    while received_count := connection.recv_into(buffer):
        byte_count += received_count
    return byte_count / (time.monotonic() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer")
    parser.add_argument("--port", type=int, default=7399)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--congestion-control", help="default: the system's")
    arguments = parser.parse_args()
    with socket.create_server(("", arguments.port)) as server:
        outgoing = connect_to_peer(arguments.peer, arguments.port)
        if arguments.congestion_control:
            name = arguments.congestion_control.encode()
            outgoing.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
        threading.Thread(target=send_bytes, args=(outgoing, arguments.seconds)).start()
        print(f"{measure_receive_rate(server.accept()[0]) / 1e6:.0f} MB/s received")


if __name__ == "__main__":
    main()
