"""Cases with slow links between clients and servers."""

import hashlib
import http.client
import socket
from time import sleep

from acts import each, restart_loop
from clients import Producer, drain, watch_everything
from fixes import move_api
from net import Net, Server
from pages import history, verdict
from postman import until
from read_cases import flicker


def sluggish(net: Net, query: str = "") -> bool:
    """Four backers are 0.3 to 3 s away, one lies, and the two near ones are paused in turn. So queued blocks fall
    overdue, and their extra uploads are broken off halfway (P11, P49; bugs 851 and 852)."""
    net.found({6: ["censor", "slow-chunks"]}, pace_ms=200)
    producers = [Producer(net, "large", 0, (200_000, 2_000_000)), Producer(net, "quick", 1, query=query, backlog=1000)]
    for v, one_way_ms in zip(net.v, (300, 1000, 2000, 3000), strict=False):
        net.run("far.py", net.host, move_api(v), v.port, 1, one_way_ms)
    watch_everything(net)
    trouble = net.thread(flicker, net, net.v[4:6], net.now() + 100)
    while trouble.is_alive():
        producers[0].due(12 * producers[0].idle())
        trouble.join(20)
        restart_loop(net, producers[0].gateway, 1)
    drain(net, producers)
    for _, _, block in list(net.saved):
        net.ask(net.v[4], f"/v1/blocks/{block}/bundle", audit=0)
    return verdict(history(net))


def sluggish_without_looks(net: Net) -> bool:
    """The same, but the quick chain posts without waiting for a quorum, which is 2 s away (bug 1790)."""
    return sluggish(net, "&current=false")


def slow_readers(net: Net) -> bool:
    """Clients with tiny buffers ask for bundles, each as its connection's last answer. Those that read slowly must
    get every byte, beside others that hang up halfway or never read (P3, P31; bug 850)."""
    net.n = 4
    net.found()
    producers = [large := Producer(net, "large", 0, (30_000, 3_000_000)), Producer(net, "quick", 1)]
    watch_everything(net)
    large.due(12)
    until("they are final", large.idle)
    blocks, stalled, whole = [block for chain, _, block in net.saved if chain == "large"], [], []

    def fetch(server: Server) -> None:
        path, t0, line = f"/v1/blocks/{net.rng.choice(blocks)}/bundle", net.now(), socket.socket()
        line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        line.settimeout(20)
        line.connect((net.host, server.port))
        line.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n".encode())
        sleep(0.3)
        if len(stalled) < 6:
            return stalled.append(line)
        with line, http.client.HTTPResponse(line) as answer:
            answer.begin()
            if answer.status == 200 and net.rng.random() < 0.7:
                digest = hashlib.sha256()
                while part := answer.read(1 << 16):
                    digest.update(part)
                    sleep(0.02)
                got = dict(status=200, got=None, sha256=digest.hexdigest())  # The rule `bytes` compares it.
                whole.append(net.add("http", t0=t0, at=server.name, path=path, **got))

    deadline = net.now() + 60
    while net.now() < deadline:
        each(fetch, [*net.v, large.gateway] * 2)
    drain(net, producers)
    print(len(whole), "bundles were read to their end")
    return verdict(history(net)) and len(whole) > 50


CASES = sluggish, sluggish_without_looks, slow_readers
