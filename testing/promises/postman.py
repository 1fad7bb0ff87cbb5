"""A producer of chains/postman that does as docs/api.md says, and computes every head for itself."""

import collections
import hashlib
import http.client
import json
import struct
import time
from dataclasses import dataclass, field
from typing import Any, Callable, Iterable, Iterator, TypeVar

from net import HERE, Net, Server

POSTMAN = str(HERE.parents[1] / "chains/postman/postman.wat")
ZERO = "0" * 64
T = TypeVar("T")
Sent = tuple[str, bytes]
Taken = tuple[str, int, bytes]


def order(kind: bytes, name: str, number: int) -> bytes:
    return kind + bytes([len(name)]) + name.encode() + struct.pack("<I", number)


def sending(messages: Iterable[Sent]) -> bytes:
    return b"".join(order(b"S", to, len(payload)) + payload for to, payload in messages)


def head_after(head: str, taken: list[Taken], body: bytes) -> str:
    parts = [sender.encode().ljust(40, b"\0") + struct.pack("<Q", n) + payload for sender, n, payload in taken]
    for part in [*parts, hashlib.sha256(body).digest()]:
        head = hashlib.sha256(bytes.fromhex(head) + part).hexdigest()
    return head


def until(what: str, attempt: Callable[[], T], limit_s: float = 90) -> T:
    deadline = time.monotonic() + limit_s
    while not (result := attempt()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.2)
    return result


@dataclass
class Answer:
    """A status of 0 means that none came."""

    status: int = 0
    body: bytes = b"{}"
    headers: dict[str, str] = field(default_factory=dict)

    def json(self) -> Any:
        return json.loads(self.body)


class Chain:
    """One chain at its gateway."""

    def __init__(self, net: Net, name: str, senders: str, *terms: Any, module: str = POSTMAN, every_ms: int = 200):
        net.register(name, *terms, module=module, interval_ms=every_ms)
        self.net, self.name = net, name
        self.gateway: Server = net.gateway(name, options=["--senders", senders])
        self.made: dict[str, tuple[list[Sent], list[Taken]]] = {}  # By head.
        self.final: list[str] = []

    def call(self, route: str, body: bytes | None = None, timeout_s: float = 70) -> Answer:
        path = route if route.startswith("/v1") else f"/v1/chains/{self.name}{route}"
        connection = http.client.HTTPConnection(self.net.host, self.gateway.port, timeout=timeout_s)
        try:
            connection.request("GET" if body is None else "POST", path, body)
            got = connection.getresponse()
            return Answer(got.status, got.read(), dict(got.getheaders()))
        except (OSError, http.client.HTTPException):
            return Answer()
        finally:
            connection.close()

    def insist(self, route: str, body: bytes | None = None, status: int = 200, saying: str = "") -> Answer:
        [got] = until(route, lambda: [it for it in [self.call(route, body)] if it.status not in (0, 202, 429, 503)])
        assert got.status == status and saying.encode() in got.body, f"{route}: {got.status} {got.body[:400]!r}"
        return got

    def make(self, body: bytes, query: str = "") -> Any:
        """One final block, with whatever the gateway takes."""
        prepared = self.insist(f"/prepare?{query}", body)
        return self.insist(f"/blocks?wait=final&parent={prepared.headers['lattice-parent']}", prepared.body).json()

    def peer(self, name: str) -> Any:
        return self.insist("/inbox").json()["peers"].get(name, {})

    def extend(self, parent: Any, sent: list[Sent]) -> Any:
        """Hands in a child of `parent` that takes what waits. Gives its status, unless anything fails."""
        inbox, body = self.call(f"/inbox?parent={parent['id']}", timeout_s=8), sending(sent)
        if inbox.status != 200:
            return None
        taken = [(it["from"], it["number"], bytes.fromhex(it["payload"])) for it in inbox.json()["messages"]]
        take = ",".join(f"{sender}:{count}" for sender, count in collections.Counter(it[0] for it in taken).items())
        head = head_after(parent["head"], taken, body)
        self.made[head] = sent, taken
        query = f"parent={parent['id']}"
        got = self.call(f"/prepare?{query}&time_ms={inbox.json()['time_ms']}&take={take}", body, 8)
        if got.status == 200:
            got = self.call(f"/blocks?{query}", got.body, 8)
        self.net.add("mail", chain=self.name, head=head, status=got.status, got=got.json())
        assert got.status not in (400, 422), got
        return got.json() if got.status == 200 else None

    def follow(self) -> None:
        while not self.net.over.is_set():
            if (got := self.call(f"/final/{len(self.final) + 1}?wait_ms=2000", timeout_s=8)).status == 200:
                self.final.append(got.json()["header"]["head"])
            else:
                time.sleep(0.2)


def streams(chains: list[Chain]) -> Iterator[tuple[str, list[Taken], list[Taken]]]:
    """For each pair: what the sender's final blocks have sent, and what the receiver's have taken."""
    blocks = {chain.name: [chain.made[head] for head in list(chain.final)] for chain in chains}
    for sender, receiver in [(one, other) for one in blocks for other in blocks]:
        payloads = [payload for sent, _ in blocks[sender] for to, payload in sent if to == receiver]
        taken = [message for _, some in blocks[receiver] for message in some if message[0] == sender]
        yield f"{sender} to {receiver}", [(sender, n, payload) for n, payload in enumerate(payloads)], taken
