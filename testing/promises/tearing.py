"""A relay before a validator's API that tears a third of the hand-ins: tearing.py HOST PORT TRUE_PORT SEED

It hides that the connection is direct, so producers hand in as through a proxy, in two steps.
"""

import asyncio
import contextlib
import random
import sys

host, port, true_port, seed = sys.argv[1:]
rng = random.Random(f"{seed} {port}")


async def relay(requests: asyncio.StreamReader, asker: asyncio.StreamWriter) -> None:
    left = sys.maxsize  # Bytes that may still pass, either way.

    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        nonlocal left
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while left > 0 and (data := await source.read(1 << 16)):
                if data.startswith(b"POST /v1/hand-in") and rng.random() < 1 / 3:
                    left = rng.choice([len(data), int(2 ** rng.uniform(6, 19))])
                sink.write(data[: max(left, 0)].replace(b"lattice-direct", b"keep-alive    "))
                left -= len(data)
                await sink.drain()

    with contextlib.closing(asker), contextlib.suppress(OSError):
        answers, validator = await asyncio.open_connection(host, true_port)
        await asyncio.gather(carry(requests, validator), carry(answers, asker))


async def main() -> None:
    await (await asyncio.start_server(relay, host, int(port))).serve_forever()


asyncio.run(main())
