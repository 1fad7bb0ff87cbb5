"""Cases on words that must not be believed: those that nobody has signed, and those that are old."""

import http.client
import http.server
import json
from collections.abc import Callable

import rules
from failover_cases import post, standby_of
from net import Net, Server
from registry import case

Answer = tuple[int, list[tuple[str, str]], bytes]
# It gets a validator's port, a request's path, and a way to pass that request on with any path.
Meddler = Callable[[int, str, Callable[[str], Answer]], Answer]


def behind_one_proxy(net: Net, meddle: Meddler) -> None:
    """From now on, gateways and commands reach all validators through `meddle`."""

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward(self) -> None:
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            port = self.connection.getsockname()[1] + 200

            def ask(path: str) -> Answer:
                behind = http.client.HTTPConnection(net.host, port, timeout=60)
                behind.request(self.command, path, sent, dict(self.headers))
                answer = behind.getresponse()
                return answer.status, answer.getheaders(), answer.read()

            status, headers, body = meddle(port, self.path, ask)
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = forward

    class Quiet(http.server.ThreadingHTTPServer):
        def handle_error(self, request: object, client_address: object) -> None:
            """A gateway hangs up once it has enough answers."""

    for v in net.v:
        net.thread(Quiet((net.host, v.port - 200), Proxy).serve_forever)
    proxied = net.folder / "proxied.json"
    proxied.write_text((net.folder / "genesis.json").read_text().replace(f"{net.host}:181", f"{net.host}:179"))
    net.genesis = str(proxied)


def begin(net: Net) -> tuple[Server, str]:
    """Four validators, and the chain `a` with one final block."""
    net.n = 4
    net.found()
    net.register("a", interval_ms=6000)
    gateway = net.gateway("a")
    return gateway, post(net, gateway, rules.ZERO, 1)["got"]["id"]


@case("landing")
def unsigned_denial(net: Net) -> bool:
    """One proxy in front of a gateway denies a final block in every validator's name (P36; bug 2380)."""
    gateway, block = begin(net)
    post(net, gateway, block, 2)
    nothing = "1" * 64
    denial = net.ask(net.v[0], f"/v1/blocks/{nothing}")
    assert denial["status"] == 404, denial
    made_up: Answer = 404, [("Content-Type", "application/problem+json")], json.dumps(denial["got"]).encode()
    lies: list[Meddler] = [lambda _, path, ask: ask(path)]
    behind_one_proxy(net, lambda port, path, ask: lies[-1](port, path, ask) if block in path else ask(path))
    standby, statuses = standby_of(net, "a"), []
    # The second is each validator's own signed denial, with the right nonce, of another block.
    for lie in (lambda *_: made_up, lambda _, path, ask: ask(path.replace(block, nothing))):
        lies.append(lie)
        statuses += [net.ask(standby, f"/v1/blocks/{block}{part}")["status"] for part in ("", "/bundle")]
    lies.append(lies[0])
    honest = [net.ask(standby, f"/v1/blocks/{it}")["status"] for it in (block, nothing)]
    print("with lies:", statuses, "without:", honest)
    return statuses == [503] * 4 and honest == [200, 404]


@case("landing")
def replayed_vouchers(net: Net) -> bool:
    """One proxy repeats every validator's true voucher and proof from before a block was final (P44; bug 2380)."""
    gateway, block = begin(net)
    net.register("b", interval_ms=6000)
    heard: dict[tuple[int, str], Answer] = {}
    is_replaying = False

    def meddle(port: int, path: str, ask: Callable[[str], Answer]) -> Answer:
        route = path.split("?")[0]
        if route not in ("/v1/chains/a/voucher", "/v1/chains/a/proof") or "nonce=" in path:
            return ask(path)
        if not is_replaying:
            heard[port, route] = heard[0, route] = ask(path)
        return heard.get((port, route), heard[0, route])

    behind_one_proxy(net, meddle)
    reader = net.gateway("b")
    tips = [net.ask(reader, "/v1/chains/a")["got"]["final"]["number"] for _ in range(3)]
    is_replaying = True
    post(net, gateway, block, 2)
    answer = net.ask(reader, "/v1/chains/a")
    print("before:", tips, "after:", answer["status"], answer["got"].get("final"))
    return tips == [1] * 3 and (answer["status"] == 503 or answer["got"]["final"]["number"] == 2)
