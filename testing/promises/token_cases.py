"""Cases on where a gateway's token may go. cases.py runs them."""

import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from net import Net
from registry import case

TOKEN = "a-token-of-sufficient-length"


class Listener(HTTPServer):
    """Notes the tokens that reach it. It passes requests on to `onward`, or else refuses them."""

    def __init__(self, onward: str = "") -> None:
        heard = self.heard = list[str]()

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                heard.append(self.headers.get("Authorization", ""))
                self.send_response(302 if onward else 401)
                self.send_header("Location", onward)
                self.end_headers()
                self.wfile.write(b'{"detail": "refused"}')

            def log_message(self, *_: object) -> None:
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def url(self, host: str = "127.0.0.1") -> str:
        return f"http://{host}:{self.server_port}"


def clients(net: Net, url: str, **more: str) -> list[str]:
    """What each of our clients complains of, when it is given a token for this gateway."""
    kept = {name: it for name, it in os.environ.items() if not name.lower().endswith("_proxy")}
    env = {**kept, "LATTICE_GATEWAY_TOKEN": TOKEN, "PAYMENTS_TOKEN": TOKEN, **more}
    payments = str(Path(net.program).with_name("lattice-payments"))
    for line in ("keygen alice.key", "init --fund alice.key=1"):
        subprocess.run([payments, *line.split()], cwd=net.folder, capture_output=True)
    example = str(Path("examples/producer.py").resolve())
    lines = [[payments, "sync", "--gateway", url], [sys.executable, example, url, "notes", "1"]]
    return [subprocess.run(it, cwd=net.folder, env=env, capture_output=True, text=True, timeout=30).stderr for it in lines]


@case("landing")
def token_in_plain_text(net: Net) -> bool:
    """Our clients show a token to no other machine, proxy or redirect, unless they are told to (P30)."""
    gateway, stranger = Listener(), Listener()
    # It is no loopback address, but it leads to this machine.
    beyond = gateway.url("0.0.0.0")
    assert all("plain text" in said for said in clients(net, beyond)) and not gateway.heard
    clients(net, beyond, LATTICE_PLAIN_HTTP="true")
    for host in ("127.0.0.1", "localhost"):
        clients(net, gateway.url(host), http_proxy=stranger.url())
    assert gateway.heard == [f"Bearer {TOKEN}"] * 6 and not stranger.heard, (gateway.heard, stranger.heard)
    clients(net, Listener(onward=stranger.url()).url())
    return stranger.heard == [""] * 2


@case("landing")
def gateway_in_plain_text(net: Net) -> bool:
    """A gateway with a token listens beyond loopback without HTTPS only if it is told to (P30)."""
    net.n = 4
    net.found()
    line = [net.program, "gateway", "--genesis", net.genesis, "--chain", "a", "--key", "a.key", "--data", "gateway"]
    line += ["--listen", "0.0.0.0:0"]
    ended = subprocess.run(line, cwd=net.folder, capture_output=True, text=True, timeout=20)
    assert ended.returncode == 1 and "--plain-http" in ended.stderr, ended
    with subprocess.Popen([*line, "--plain-http"], cwd=net.folder, stderr=subprocess.PIPE, text=True) as told:
        is_listening = any("is listening" in said for said in told.stderr or [])
        told.kill()
    return is_listening
