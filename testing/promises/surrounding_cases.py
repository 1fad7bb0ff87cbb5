"""Cases on validators behind a slow tunnel, or on disks that are nearly full. cases.py runs them."""

import asyncio
import contextlib
import shutil
import subprocess
import time

from acts import each
from net import Net, Server
from postman import until
from registry import case


async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: list[float]) -> None:
    queue = asyncio.Queue[tuple[float, bytes]]()

    async def take() -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                queue.put_nowait((time.monotonic() + delay_s[0], data))
        queue.put_nowait((0, b""))

    taking = asyncio.create_task(take())
    while (item := await queue.get())[1]:
        await asyncio.sleep(item[0] - time.monotonic())
        if not writer.is_closing():
            writer.write(item[1])
    writer.close()
    await taking


async def tunnel(host: str, port: int, target: int, delays_s: list[list[float]]) -> None:
    """Adds a delay to `delays_s` for what the caller sends on each connection."""

    async def serve(near_reader: asyncio.StreamReader, near_writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(host, target)
            delays_s.append(delay_s := [0.0])
            await asyncio.gather(carry(near_reader, far_writer, delay_s), carry(far_reader, near_writer, [0]))
        near_writer.close()

    await (await asyncio.start_server(serve, host, port)).serve_forever()


@case("long")
def restart_behind_a_slow_tunnel(net: Net) -> bool:
    """Bug 4052. The dead process's bytes arrive for 12 s more, and nobody takes that for a second process."""
    net.n = 4
    net.found()
    own, delays_s = net.v[0], list[list[float]]()
    own.kill()
    with open(own.home / "config.toml", "a", encoding="utf-8") as config:
        for index, peer in list(enumerate(net.v))[1:]:
            net.thread(asyncio.run, tunnel(net.host, 18400 + index, peer.port - 100, delays_s))
            config.write(f'{index} = "{net.host}:{18400 + index}"\n')
    own.start()
    until("it is ready", lambda: net.ask(own, "/readyz")["status"] == 200)
    for step in range(1, 25):
        for delay_s in delays_s:
            delay_s[0] = step / 2
        time.sleep(1)
    own.kill(), own.start()
    time.sleep(30)
    return "runs in two places" not in own.last_words()


@case("long")
def a_team_is_told_of_full_disks(net: Net) -> bool:
    """Bug 4035. Every disk has only its reserve left, so nothing can be saved. It needs root."""
    net.n = 4
    net.found()
    net.register("a")
    gateway = net.gateway("a")
    each(Server.kill, net.v)
    with contextlib.ExitStack() as undo:
        for v in net.v:
            old = v.data.rename(v.home / "old")
            v.data.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", v.data], check=True)
            undo.callback(subprocess.run, ["umount", "--lazy", v.data], check=True)
            shutil.copytree(old, v.data, dirs_exist_ok=True)
            (v.data / "filler").write_bytes(bytes(shutil.disk_usage(v.data).free - (200 << 20)))
            v.start()
        for v in net.v:
            until("it says so", lambda v=v: "disk is full" in str(net.ask(v, "/readyz")["got"]))  # type: ignore[misc]
        block = net.ask(gateway, "/v1/chains/a/blocks?wait=final&wait_ms=45000", b"\0\0a", timeout=60)["got"]
    print(block["waiting_for"])
    return "disk" in block["waiting_for"]
