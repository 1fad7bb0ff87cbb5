"""Acts on validators: workers that die or stand still, and the proofs of idle chains."""

import contextlib
import os
import pathlib
import signal
from time import sleep

from acts import bring_back, each, finish, forge, load
from clients import Producer, watch_everything
from fixes import read_the_edges
from net import Net, Server, at_once


def signal_workers(net: Net, server: Server, how: signal.Signals, only_running: bool = False) -> None:
    """A server's only children are its workers."""
    assert server.process, f"{server.name} has stopped"
    tasks = pathlib.Path(f"/proc/{server.process.pid}/task")
    for task in os.listdir(tasks):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for pid in (tasks / task / "children").read_text().split():
                threads = pathlib.Path(f"/proc/{pid}").glob("task/*/stat")
                if not only_running or any(") R " in thread.read_text() for thread in threads):
                    os.kill(int(pid), how)
                    net.add("worker", at=server.name, how=how.name)


def workers(net: Net) -> None:
    """Workers die and stop everywhere, under rules that are worth compiling. Two liars back a forgery (bug 37)."""
    net.found({i: ["back-invalid", "approve-blindly"] for i in (5, 6)})
    producers = [Producer(net, "quick", 1), Producer(net, "heavy", 1, (10, 500_000), most_work=256)]
    watch_everything(net)
    net.thread(forge, net)
    servers = net.honest + net.gateways
    for turn in range(3):
        sleep(15)
        net.step("workers die")
        until = net.now() + 20
        while net.now() < until:
            how = net.rng.choice([signal.SIGKILL, signal.SIGSEGV, signal.SIGILL, signal.SIGFPE, signal.SIGTERM])
            signal_workers(net, net.rng.choice(servers), how, only_running=turn > 0)
            sleep((0.02, 0.02, 0.004)[turn])
        net.step("workers stand still")
        for _ in range(50):
            signal_workers(net, net.rng.choice(servers), signal.SIGSTOP)
            sleep(0.2)
        for server in servers:
            signal_workers(net, server, net.rng.choice([signal.SIGCONT, signal.SIGKILL]))
    finish(net, producers)


def ask_for_tips(net: Net, idle: list[Producer]) -> None:
    """Only while nothing is posted to these chains."""

    def ask(server: Server) -> None:
        for p in idle:
            if server in (*net.v, p.gateway):
                for path in (f"/v1/blocks/{p.base}/proof", f"/v1/chains/{p.chain}/final/{p.base_number}"):
                    net.ask(server, path, tip=True)

    at_once(ask, [server for server in net.v + net.gateways if server.process])


def move_on(net: Net, p: Producer) -> None:
    p.due(2)
    while not p.idle() and not net.over.wait(0.1):
        pass


def idle_tips(net: Net) -> None:
    """Chains lie idle for many retentions, or move while a validator is away.
    Disks go back, rot, stop reading and are all replaced (bugs 215, 216)."""
    net.n, net.retention_s = 4, 8
    net.found(pace_ms=20)
    producers, idle = load(net), [Producer(net, name, 0) for name in ("idle", "seldom")]
    for p in idle:
        move_on(net, p)
    watch_everything(net)
    net.thread(read_the_edges, net)

    def watch(seconds: int) -> None:
        for _ in range(seconds):
            ask_for_tips(net, idle)
            sleep(1)

    v = net.v
    net.step("a tip is made and grows old while one is away, which comes back on an old disk")
    v[0].copy_disk()
    v[0].roll_back()
    move_on(net, idle[1])
    watch(30)
    v[0].start()
    watch(3)
    v[0].whole()
    net.step("an archive rots, and then a device stops reading")
    v[1].kill()
    v[1].damage("zero", "archive/*")
    bring_back([v[1]])
    v[2].disk("uncached_reads_fail")
    watch(14)
    v[2].disk("sound")
    bring_back([v[2]])
    for victim in [*v, *(p.gateway for p in idle)]:
        net.step(f"wipe {victim.name}")
        victim.wipe()
        victim.start()
        watch(2)
        victim.whole()
    net.skip(3600)
    each(Server.start, v + net.gateways)
    each(Server.whole, v + net.gateways)
    watch(22)
    for p in idle:
        move_on(net, p)
    finish(net, producers + idle)


ACTS = [workers, idle_tips]
