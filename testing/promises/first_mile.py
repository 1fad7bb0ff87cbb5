"""A gateway on a host of its own, whose packets pass through a router that a case can spoil. It needs root.

Both hosts are new network namespaces, so no packet leaves the case.
"""

import collections
import ctypes
import fcntl
import http.client
import json
import os
import random
import select
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from net import Net, Server
from postman import until

NEW_NETWORK, SET_INTERFACE, BARE_TUNNEL = 0x40000000, 0x400454CA, 0x1001
GATEWAY, TOKEN = "10.7.0.2", "t" * 40


def new_host(address: str, more: str) -> tuple[int, int]:
    """Moves this thread into a new namespace. Gives its tunnel, and the namespace."""
    if ctypes.CDLL(None, use_errno=True).unshare(NEW_NETWORK):
        raise OSError(ctypes.get_errno(), "a network namespace needs root")
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, SET_INTERFACE, struct.pack("16sH22x", b"mile", BARE_TUNNEL))
    setup = f"""ip address add {address}/24 dev mile; ip link set mile txqueuelen 10000 up
        echo 1 > /proc/sys/net/ipv4/conf/mile/route_localnet; {more}"""
    subprocess.run(["sh", "-ec", setup], check=True)
    return tunnel, os.open("/proc/thread-self/ns/net", os.O_RDONLY)


class Mile:
    """Make it before the network has any thread or process."""

    def __init__(self, net: Net, one_way_s: float = 0, before: tuple[str, ...] = ()) -> None:
        """The gateway's command begins with `before`."""
        near, _ = new_host("10.7.0.1", "ip link set lo up")
        settings = "ip route add default dev mile; echo reno > /proc/sys/net/ipv4/tcp_congestion_control"
        far, host = ThreadPoolExecutor(1).submit(new_host, GATEWAY, settings).result()
        self.net, self.one_way_s, self.dice = net, one_way_s, random.Random(1)
        self.drops: Callable[[bytes, int], bool] = lambda packet, gateways_port: False
        self.ports: set[int] = set()  # Those from which the gateway has called validators.
        net.n = 4
        net.found()
        net.register("a", interval_ms=1000)
        self.gateway: Server = net.gateway("a")
        self.gateway.kill()
        command = [*self.gateway.command[:-1], f"{GATEWAY}:{self.gateway.port}", "--plain-http"]
        self.gateway.command = ["nsenter", f"--net=/proc/{os.getpid()}/fd/{host}", *before, *command]
        self.gateway.env |= {"LATTICE_NO_TOKEN": "false", "LATTICE_GATEWAY_TOKEN": TOKEN}
        for ends in (near, far, 2), (far, near, 0):
            threading.Thread(target=self.route, args=ends, daemon=True).start()
        self.gateway.start()
        until("the gateway is ready", lambda: self.call("/readyz")[0] == 200)

    def route(self, source: int, sink: int, port_at: int) -> None:
        queue: collections.deque[tuple[float, bytes]] = collections.deque()
        while True:
            while queue and queue[0][0] <= time.monotonic():
                os.write(sink, queue.popleft()[1])
            if select.select([source], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
                packet = os.read(source, 2048)
                port = int.from_bytes(packet[20 + port_at : 22 + port_at])
                if port == self.gateway.port:
                    os.write(sink, packet)  # Its team is beside it.
                elif not self.drops(packet, port):
                    self.ports.add(port)
                    queue.append((time.monotonic() + self.one_way_s, packet))

    def call(self, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(GATEWAY, self.gateway.port, timeout=70)
        try:
            connection.request("GET" if body is None else "POST", path, body, {"Authorization": f"Bearer {TOKEN}"})
            answer = connection.getresponse()
            return answer.status, answer.read()
        except OSError:
            return 0, b""
        finally:
            connection.close()

    def wait_s(self, size: int) -> float:
        """The time from posting a new block until it is final."""
        began = time.monotonic()
        status, answer = self.call("/v1/chains/a/blocks?wait=final", b"\0\0" + os.urandom(size - 2))
        assert status == 200 and json.loads(answer)["stage"] == "final", (status, answer)
        return round(time.monotonic() - began, 2)

    def log(self) -> str:
        return str((self.gateway.home / "log").read_text())
