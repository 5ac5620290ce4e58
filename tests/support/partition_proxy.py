"""TCP proxies between the nodes of a local cluster, which partition it without root."""

import asyncio
import contextlib
import resource
import threading
from collections import defaultdict

CHUNK_BYTES = 1 << 20
MIN_FLIPPED_CHUNK_BYTES = 2048  # Larger than heartbeats and handshakes.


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
        self._thread.start()

    def add_route(self, source, target, target_address):
        """Returns the address at which `source` reaches `target`."""
        return self._run(self._add_route(source, target, target_address))

    def block(self, links):
        self._run(self._block(links))

    def unblock_all(self, reset_connections):
        self._run(self._unblock_all(reset_connections))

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
        with contextlib.suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                await self._open_links[link].wait()
                flip = self._pending_flips.get(link)
                if flip and not flip.is_set() and len(chunk) >= MIN_FLIPPED_CHUNK_BYTES:
                    chunk = bytearray(chunk)
                    chunk[len(chunk) // 2] ^= 1
                    flip.set()
                writer.write(chunk)
                await writer.drain()
        # A partition hides the end of a connection too.
        await self._open_links[link].wait()
