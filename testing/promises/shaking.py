"""Makes a case's rare orders of events common. What it does, a crowded machine may do to any run.

A case that fails only when shaken has a race, in itself or in the product. A `calm` one may just lack its quick proofs.
"""

import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from typing import Any

from net import Net, Server

LATE_START_S, HICCUP_S = 3.0, 0.5


def shake(net: Net) -> None:
    """Servers start late and stand still for moments, and so does the case itself."""
    start, pause, pausing = Server.start, Server.pause, threading.Lock()

    def hold_up(server: Server, most_s: float) -> None:
        def go_on(process: subprocess.Popen[bytes]) -> None:
            with pausing:
                if "paused" not in server.troubles:
                    process.send_signal(signal.SIGCONT)

        if process := server.process:
            process.send_signal(signal.SIGSTOP)
            net.add("shaken", at=server.name, for_s=round(for_s := random.uniform(0, most_s), 3))
            threading.Timer(for_s, go_on, [process]).start()

    def start_late(server: Server) -> None:
        was_down = not server.process
        start(server)
        if was_down and random.random() < 0.25:
            hold_up(server, LATE_START_S)

    def pause_for_good(server: Server) -> None:
        with pausing:
            pause(server)

    def replace(owner: type, name: str, step: Callable[..., Any]) -> None:
        def hesitate(*arguments: Any, **options: Any) -> Any:
            if random.random() < 0.05:
                time.sleep(random.uniform(0, HICCUP_S))
            return step(*arguments, **options)

        setattr(owner, name, hesitate)

    def hiccups() -> None:
        while not net.over.wait(random.expovariate(1)):
            if running := [it for it in net.v + net.gateways if it.process and "paused" not in it.troubles]:
                hold_up(random.choice(running), HICCUP_S)

    replace(Server, "start", start_late)
    replace(Server, "pause", pause_for_good)
    replace(Server, "kill", Server.kill)
    replace(Net, "ask", Net.ask)
    net.thread(hiccups)
