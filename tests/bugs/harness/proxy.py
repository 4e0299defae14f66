"""TCP links on loopback that can be cut, slowed or reset. `Links` drives it over its standard input.

A cut holds the bytes back, as TCP does, and healing delivers them, unless the link is reset first.
"""

import asyncio
import json
import socket
import sys
import time


class Way:
    """One direction of a link."""

    def __init__(self):
        self.open, self.delay, self.rate, self.free_at = asyncio.Event(), 0.0, 0.0, 0.0
        self.open.set()


class Link:
    def __init__(self, port):
        self.port, self.out, self.back, self.writers = port, Way(), Way(), set()

    async def accept(self, reader, writer):
        self.writers.add(writer)
        far = None
        try:
            await self.out.open.wait()
            far_reader, far = await asyncio.open_connection("127.0.0.1", self.port)
            self.writers.add(far)
            await asyncio.gather(pump(reader, far, self.out), pump(far_reader, writer, self.back))
        except OSError:
            pass
        finally:
            for end in filter(None, (writer, far)):
                self.writers.discard(end)
                end.close()


async def pump(reader, writer, way):
    queue = asyncio.Queue(64)

    async def take():
        try:
            while data := await reader.read(16384 if way.rate else 65536):
                await queue.put((time.monotonic() + way.delay, data))
        except OSError:
            pass
        await queue.put((time.monotonic() + way.delay, b""))

    taking = asyncio.create_task(take())
    try:
        while True:
            due, data = await queue.get()
            if way.rate:
                way.free_at = max(way.free_at, time.monotonic()) + len(data) / way.rate
                due = max(due, way.free_at)
            if (wait := due - time.monotonic()) > 0:
                await asyncio.sleep(wait)
            await way.open.wait()
            if not data:
                break
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    finally:
        taking.cancel()
        writer.close()


async def main():
    links, stdin = {}, asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(stdin), sys.stdin
    )
    while line := await stdin.readline():
        order, answer = json.loads(line), None
        if "port" in order:
            link = links[order["name"]] = Link(order["port"])
            link.server = await asyncio.start_server(
                link.accept, "127.0.0.1", 0, family=socket.AF_INET, backlog=1024
            )
            answer = link.server.sockets[0].getsockname()[1]
        for name, change in order.get("set", {}).items():
            link = links[name]
            if change.get("reset"):
                for writer in list(link.writers):
                    writer.transport.abort()
            for key, way in (("out", link.out), ("back", link.back)):
                if key in change:
                    way.open.set() if change[key] else way.open.clear()
                way.delay, way.rate = change.get("delay", way.delay), change.get("rate", way.rate)
        print(json.dumps(answer), flush=True)


asyncio.run(main())
