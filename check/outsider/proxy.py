"""The network between the replicas: a TCP proxy for each pair, which delays, holds back or breaks its stream."""

import asyncio
from contextlib import suppress
from functools import partial

OPEN, HELD, BROKEN = 0, 1, 2


def serve(listeners, targets, delays, states):
    """`listeners[a, b]` leads to `targets[b]`. `states[a * n + b]`, shared with the parent, rules what a sends to b."""

    async def pump(reader, writer, sender, receiver):
        link = sender * len(targets) + receiver
        with suppress(OSError):
            while data := await reader.read(1 << 20):
                await asyncio.sleep(delays[sender, receiver])
                while states[link] == HELD:
                    await asyncio.sleep(0.02)
                if states[link] == BROKEN:
                    break
                writer.write(data)
                await writer.drain()
        writer.close()

    async def connect(dialler, dialled, reader, writer):
        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", targets[dialled], limit=1 << 20)
            await asyncio.gather(pump(reader, far_writer, dialler, dialled), pump(far_reader, writer, dialled, dialler))
        writer.close()

    async def listen():
        servers = [
            await asyncio.start_server(partial(connect, *pair), sock=listener, limit=1 << 20)
            for pair, listener in listeners.items()
        ]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    asyncio.run(listen())
