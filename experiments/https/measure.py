#!/usr/bin/env python3
"""Times blocks from a gateway's post to finality, over HTTP or HTTPS. It needs `openssl`.

    python3 experiments/https/measure.py LATTICE http|https ROUND_TRIP_MS SECONDS

Seven validators are founded by the ceremony. Eight gateways each get a block about every 3 s, and a quarter of those
have 5 MiB. With a round trip, each validator's two ports lie behind a relay that delays bytes.
"""

import asyncio
import contextlib
import http.client
import json
import multiprocessing
import os
import random
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LATTICE, SCHEME = os.path.abspath(sys.argv[1]), sys.argv[2]
ROUND_TRIP_S, SECONDS = float(sys.argv[3]) / 1000, float(sys.argv[4])
RULES = Path(__file__).resolve().parents[2] / "examples/checksum.wat"
TLS = "--tls-certificate chain.pem --tls-key key.pem" if SCHEME == "https" else ""
VALIDATORS, CHAINS = range(7), range(8)
MESH, API, GATEWAY, BEHIND = 1500, 1520, 1540, 100 if ROUND_TRIP_S else 0
endings = contextlib.ExitStack()


def run(words: str, program: str = LATTICE) -> str:
    done = subprocess.run([program, *words.split()], capture_output=True, text=True, timeout=120, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def start(words: str) -> subprocess.Popen[bytes]:
    child = endings.enter_context(
        subprocess.Popen([LATTICE, *words.split()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    endings.callback(child.kill)
    return child


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    later = asyncio.get_running_loop().call_later
    with contextlib.suppress(OSError):
        while piece := await source.read(1 << 20):
            later(ROUND_TRIP_S / 2, lambda due: None if sink.is_closing() else sink.write(due), piece)
    await asyncio.sleep(ROUND_TRIP_S / 2)
    sink.close()


async def relay(port: int) -> None:
    async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # TCP's own handshake.
        await asyncio.sleep(ROUND_TRIP_S)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port + BEHIND)
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    await (await asyncio.start_server(join, "127.0.0.1", port)).serve_forever()


def certify() -> None:
    new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    run(f"{new} -subj /CN=authority -keyout ca.key -out ca.pem", "openssl")
    terms = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    run(f"{new} -subj /CN=server {terms} -CA ca.pem -CAkey ca.key -keyout key.pem -out chain.pem", "openssl")
    os.environ["LATTICE_CA_FILE"] = "ca.pem"


def ready(port: int) -> http.client.HTTPConnection:
    """A connection to that server, once it is ready."""
    for _ in range(120):
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=90)
        if TLS:
            trust = ssl.create_default_context(cafile="ca.pem")
            link = http.client.HTTPSConnection("127.0.0.1", port, timeout=90, context=trust)
        with contextlib.suppress(OSError):
            link.request("GET", "/readyz")
            if link.getresponse().read() == b"ready\n":
                return link
        time.sleep(0.5)
    raise TimeoutError(f"port {port} is not ready")


def found() -> None:
    for n in VALIDATORS:
        card = run(f"keygen {n}/seed.key --validator 127.0.0.1:{MESH + n} --api {SCHEME}://127.0.0.1:{API + n}")
        Path(f"{n}.card").write_text(card)
    cards = " ".join(f"{n}.card" for n in VALIDATORS)
    plan = run(f"ceremony plan --folder shared --registrar {run('keygen registrar.key')} {cards}")
    for founder in [start(f"ceremony attend --folder shared --plan {plan} --key {n}/seed.key") for n in VALIDATORS]:
        assert founder.wait(120) == 0
    for n in VALIDATORS:
        places = f"--listen 127.0.0.1:{MESH + BEHIND + n} --api 127.0.0.1:{API + BEHIND + n}" if BEHIND else ""
        run(f"init {n} {TLS} {places}")
        start(f"validator --config {n}/config.toml")
    for n in VALIDATORS:
        ready(API + n)
    os.environ["LATTICE_NO_TOKEN"] = "true"
    os.environ["LATTICE_GENESIS"] = "0/genesis.json"
    producer = run("keygen producer.key")
    Path("rules.wat").write_bytes(RULES.read_bytes())
    for n in CHAINS:
        run(f"chain register c{n} rules.wat --key registrar.key --producer {producer} --interval-ms 2000")
        start(f"gateway --chain c{n} --key producer.key --data c{n} --listen 127.0.0.1:{GATEWAY + n} {TLS}")


def produce(n: int) -> list[tuple[int, float]]:
    """Each block's size and wait, after 12 s of warming up."""
    link = ready(GATEWAY + n)
    waits, began, turn = [], time.monotonic() + 12, n
    while time.monotonic() < began + SECONDS:
        time.sleep(random.uniform(1.5, 3.5))
        turn += 1
        bundle = os.urandom([1000, 5 << 20, 20_000, 500_000][turn % 4])
        posted = time.monotonic()
        link.request("POST", f"/v1/chains/c{n}/blocks?wait=final", b"\1" + bundle[1:])
        status = json.load(link.getresponse())
        assert (status.get("stage"), status.get("number")) == ("final", turn - n), status
        if posted > began:
            waits.append((len(bundle), 1000 * (time.monotonic() - posted)))
    return waits


with tempfile.TemporaryDirectory() as folder, endings:
    os.chdir(folder)
    for door in [first + n for first in (MESH, API) for n in VALIDATORS if BEHIND]:
        process = multiprocessing.get_context("fork").Process(target=lambda at: asyncio.run(relay(at)), args=[door])
        process.start()
        endings.callback(process.kill)
    certify()
    found()
    with ThreadPoolExecutor(len(CHAINS)) as pool:
        blocks = [block for chain in pool.map(produce, CHAINS) for block in chain]
times = [ms for _, ms in blocks]
cuts = statistics.quantiles(times, n=100, method="inclusive")
print(
    f"{SCHEME} at {sys.argv[3]} ms: {len(times)} blocks, mean {statistics.mean(times):.0f} ms, p50 {cuts[49]:.0f},",
    f"p99 {cuts[98]:.0f}, mean of 5 MiB {statistics.mean(ms for size, ms in blocks if size == 5 << 20):.0f}",
)
