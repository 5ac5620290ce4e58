"""TCP proxies between the nodes of a local cluster, which partition or slow it without root."""

import asyncio
import contextlib
import random
import resource
import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field

CHUNK_BYTES = 1 << 20
MIN_FLIPPED_CHUNK_BYTES = 2048  # Larger than heartbeats and handshakes.
SHAPED_CHUNK_BYTES = 1 << 16


@dataclass
class LinkShape:
    """The conditions of one direction of a network interface, which several links may share."""

    bytes_per_second: float = float("inf")
    delay_seconds: float = 0
    stall_probability: float = 0  # Per chunk of up to SHAPED_CHUNK_BYTES.
    stall_seconds: float = 0
    byte_count: int = 0
    _idle_at: float = 0
    _random: random.Random = field(default_factory=lambda: random.Random(0))

    def schedule_chunk(self, byte_count):
        """Returns the monotonic times at which the chunk has been sent and at which it arrives."""
        self.byte_count += byte_count
        self._idle_at = max(self._idle_at, time.monotonic()) + byte_count / self.bytes_per_second
        is_stalled = self._random.random() < self.stall_probability
        return self._idle_at, self._idle_at + self.delay_seconds + is_stalled * self.stall_seconds


class PartitionProxy:
    """Forwards bytes on its own thread, and holds back those on a blocked (source, target) link."""

    def __init__(self):
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._servers = []
        self._open_links = defaultdict(asyncio.Event)
        self._connections = {}  # From each connection's task to its two links.
        self._pending_flips = {}
        self._shapes = {}
        self._thread.start()

    def add_route(self, source, target, target_address):
        """Returns the address at which `source` reaches `target`."""
        return self._run(self._add_route(source, target, target_address))

    def block(self, links):
        self._run(self._block(links))

    def unblock_all(self, reset_connections):
        self._run(self._unblock_all(reset_connections))

    def shape_node(self, name, peers, sent, received):
        """Applies a LinkShape to all that `name` sends to `peers`, and one to all it receives."""
        for peer in peers:
            self._shapes[name, peer], self._shapes[peer, name] = sent, received

    def shape_sender(self, name, peers, sent):
        """Applies one LinkShape to all that `name` sends to `peers`."""
        for peer in peers:
            self._shapes[name, peer] = sent

    def flip_byte(self, source, target):
        """Corrupts the next large chunk that `source` sends to `target`.

        Returns an event that is set once that has happened.
        """
        self._pending_flips[source, target] = threading.Event()
        return self._pending_flips[source, target]

    def close(self):
        if self._loop.is_closed():
            return
        self._run(self._close())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _add_route(self, source, target, target_address):
        links = [self._open_links[source, target], self._open_links[target, source]]
        for link in links:
            link.set()

        def accept(reader, writer):
            task = asyncio.create_task(self._serve(reader, writer, target_address, source, target))
            self._connections[task] = links
            task.add_done_callback(self._connections.pop)

        server = await asyncio.start_server(accept, "127.0.0.1", 0, limit=CHUNK_BYTES, backlog=1024)
        self._servers.append(server)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def _serve(self, reader, writer, target_address, source, target):
        with contextlib.ExitStack() as cleanup, contextlib.suppress(OSError):
            cleanup.callback(writer.transport.abort)
            host, port = target_address.rsplit(":", 1)
            target_reader, target_writer = await asyncio.open_connection(
                host, port, limit=CHUNK_BYTES
            )
            cleanup.callback(target_writer.transport.abort)
            tasks = [
                asyncio.create_task(self._forward(reader, target_writer, (source, target))),
                asyncio.create_task(self._forward(target_reader, writer, (target, source))),
            ]
            for task in tasks:
                cleanup.callback(task.cancel)
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)

    async def _block(self, links):
        for link in links:
            self._open_links[link].clear()

    async def _unblock_all(self, reset_connections):
        for task, links in self._connections.items():
            if reset_connections and not all(link.is_set() for link in links):
                task.cancel()
        for link in self._open_links.values():
            link.set()

    async def _close(self):
        for server in self._servers:
            server.close()
        while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    async def _forward(self, reader, writer, link):
        delayed_write = None  # The task that writes the newest shaped chunk.
        with contextlib.suppress(OSError):
            while chunk := await reader.read(
                SHAPED_CHUNK_BYTES if link in self._shapes else CHUNK_BYTES
            ):
                await self._open_links[link].wait()
                flip = self._pending_flips.get(link)
                if flip and not flip.is_set() and len(chunk) >= MIN_FLIPPED_CHUNK_BYTES:
                    chunk = bytearray(chunk)
                    chunk[len(chunk) // 2] ^= 1
                    flip.set()
                if shape := self._shapes.get(link):
                    sent_at, arrives_at = shape.schedule_chunk(len(chunk))
                    delayed_write = asyncio.create_task(
                        _write_at(arrives_at, writer, chunk, delayed_write)
                    )
                    await asyncio.sleep(sent_at - time.monotonic())
                else:
                    writer.write(chunk)
                await writer.drain()
        if delayed_write:
            await delayed_write
        # A partition hides the end of a connection too.
        await self._open_links[link].wait()


async def _write_at(monotonic_time, writer, chunk, previous_write):
    if previous_write:
        await previous_write
    if (delay := monotonic_time - time.monotonic()) > 0:
        await asyncio.sleep(delay)
    if not writer.is_closing():
        writer.write(chunk)
