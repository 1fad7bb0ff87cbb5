"""Teams that do as docs/api.md says, through any fault and any change of the network. They judge nothing.

A piece of work is one body. It stays on its parent until it is final or lost, so it must be final exactly once.
"""

import http.client
import itertools
import json
import math
import random
import threading
from dataclasses import dataclass
from time import sleep
from typing import Any

from clients import FAILED
from net import Net, Server, rules  # type: ignore[attr-defined]  # One is testing/outside's.
from postman import Sent, sending

MAIL = ("p", "q")  # The chains that send messages, also to themselves.
QUICKLY_PROVEN = threading.Event()  # Set whenever a team gets a quick proof.
WORKS = itertools.count(1)


def messages(recipe: Any, receivers: list[str]) -> list[Sent]:
    rng = random.Random(recipe[0])
    return [(to, b"m" + rng.randbytes(rng.choice([0, 50, 50, 3000]))) for to in receivers]


def body(recipe: Any, receivers: list[str]) -> bytes:
    """The postman's orders end at the first byte of a bundle."""
    return sending(messages(recipe, receivers)) + bytes(rules.bundle(recipe))


@dataclass
class Piece:
    work: int
    recipe: Any
    receivers: list[str]
    id: str | None = None  # As the gateway in use has answered.


class Team:
    """What falls due, and what is done."""

    BACKLOG = 20  # While so many pieces are unfinished, no more fall due by the clock.

    def __init__(self, net: Net, chain: str, gap_s: float, most_bytes: int = 20_000) -> None:
        self.net, self.chain, self.gap_s, self.most_bytes = net, chain, gap_s, most_bytes
        self.rng, self.lock = random.Random(f"{net.seed} {chain} {next(WORKS)}"), threading.RLock()
        self.receivers = list(MAIL) * (chain in MAIL)
        self.waiting: list[Piece] = []
        self.queue: list[Piece] = []
        self.finals: list[str] = []
        self.base, self.stopped = rules.ZERO, False
        net.thread(self.schedule)

    def due(self, count: int = 1) -> None:
        for _ in range(count):
            size = round(math.exp(self.rng.uniform(math.log(20), math.log(self.most_bytes))))
            some = self.rng.choices(self.receivers, k=self.rng.randrange(4)) if self.receivers else []
            piece = Piece(next(WORKS), rules.recipe(self.rng, size, most_work=5), some)
            self.net.add("due", chain=self.chain, work=piece.work, body=piece.recipe, receivers=some)
            with self.lock:
                self.waiting.append(piece)

    def schedule(self) -> None:
        while not self.net.over.wait(self.rng.expovariate(1 / self.gap_s)) and not self.stopped:
            if len(self.waiting) + len(self.queue) < self.BACKLOG:
                self.due()

    def idle(self) -> bool:
        return not self.waiting and not self.queue

    def heard(self, proof: Any) -> None:
        if "signers" in (proof or {}):
            QUICKLY_PROVEN.set()

    def done(self, piece: Piece, block: str, number: int) -> None:
        self.net.add("done", chain=self.chain, work=piece.work, block=block, number=number)
        self.base = block
        self.finals.append(block)
        self.net.thread(self.tell_others, block, number)

    def tell_others(self, block: str, number: int) -> None:
        """Whoever is shown a proof asks another server at once."""
        gateways = [it for it in self.net.gateways if it.chain == self.chain]
        paths = f"/v1/chains/{self.chain}", f"/v1/blocks/{block}", f"/v1/chains/{self.chain}/final/{number}"
        server = random.choice(random.choice([self.net.honest, gateways or self.net.honest]))
        self.net.ask(server, random.choice([*paths, paths[0], f"/v1/blocks/{block}/proof"]), timeout=15)


class Submitter(Team):
    """Uses the library, through `lattice submit`, which it sometimes kills."""

    BACKLOG = 2  # The command has no queue, so a longer backlog would time this team, and not the network.

    def __init__(self, net: Net, chain: str, gap_s: float) -> None:
        super().__init__(net, chain, gap_s)
        self.genesis = net.genesis
        net.thread(self.run)

    def run(self) -> None:
        bundle, written = (self.net.folder / f"{self.chain}.{ending}" for ending in ("bundle", "proof"))
        while not self.net.over.wait(0.1):
            for piece in self.waiting[:1]:
                bundle.write_bytes(rules.bundle(piece.recipe))
                words = "submit", self.chain, bundle, "--key", "a.key", "--parent", self.base, "--quick-proof", written
                life_s = self.rng.choice([15, 15, 15, self.rng.random()])
                ran = self.net.cli(*words, timeout=life_s, genesis=self.genesis, chain=self.chain, recipe=piece.recipe)
                if ran["code"] == 0:
                    proof = json.loads(written.read_text())
                    self.heard(proof)
                    asked = dict(arguments=ran["arguments"], block=ran["got"]["id"], number=None)
                    self.net.add("cli", t0=ran["t0"], at="cli", got=proof, **asked)
                    self.done(piece, ran["got"]["id"], ran["got"]["number"])
                    self.waiting.pop(0)


class Poster(Team):
    """Queues blocks at the first gateway, and turns to the next when that is silent.

    One that `trusts` never repeats a post that got 200."""

    WAITS = "", "", "&wait=saved&wait_ms=500", "&wait=final&wait_ms=1500"

    def __init__(self, net: Net, gateways: list[Server], gap_s: float, trusts: bool = False, **more: int) -> None:
        super().__init__(net, gateways[0].chain, gap_s, **more)
        self.gateways, self.trusts = list(gateways), trusts
        self.turn = 0  # Grows whenever the ids in the queue are forgotten, so that older answers are ignored.
        self.refusals = 0
        net.thread(self.run)
        net.thread(self.follow)

    def post_all_again(self) -> None:
        self.turn += 1
        for piece in self.queue:
            piece.id = None

    def fail_over(self) -> None:
        with self.lock:
            self.refusals = 0
            if not self.trusts:
                self.gateways.append(self.gateways.pop(0))
                self.post_all_again()

    def note(self, answer: Any, turn: int) -> None:
        if turn == self.turn:
            self.refusals = 0 if answer["status"] in (200, 202) else self.refusals + (5 if not answer["status"] else 1)
            if self.refusals >= 10:
                self.fail_over()

    def free(self, first: int) -> None:
        """This piece is lost, and so are those on top of it."""
        self.post_all_again()
        self.waiting[:0] = self.queue[first:]
        del self.queue[first:]
        self.net.add("beaten", chain=self.chain, works=[it.work for it in self.waiting])

    def run(self) -> None:
        while not self.net.over.wait(0.03):
            with self.lock:
                if self.waiting and all(it.id for it in self.queue):
                    self.queue.append(self.waiting.pop(0))
                ids, turn, gateway = [self.base, *(it.id for it in self.queue)], self.turn, self.gateways[0]
                if None not in ids:
                    continue
                piece, parent = self.queue[ids.index(None) - 1], str(ids[ids.index(None) - 1])
            answer = self.post(gateway, piece, parent)
            with self.lock:
                if turn == self.turn:
                    self.heed(piece, answer)
                self.note(answer, turn)
            if (answer["got"] or {}).get("lost_to") and not self.queue:
                info = self.ask(gateway, f"/v1/chains/{self.chain}")
                self.base = info["got"]["final"]["id"] if info["status"] == 200 else self.base
            sleep(0.3 * (answer["status"] not in (200, 202, 409)))

    def heed(self, piece: Piece, answer: Any) -> None:
        if answer["status"] in (200, 202):
            piece.id = answer["got"]["id"]
        elif (answer["got"] or {}).get("lost_to"):
            self.free(self.queue.index(piece))
        elif answer["status"] in (404, 409, 410, 422) and not self.trusts:
            self.post_all_again()

    def ask(self, gateway: Server, path: str, content: bytes | None = None, **notes: Any) -> Any:
        return self.net.ask(gateway, path, content, timeout=8 if len(self.gateways) > 1 else 25, **notes)

    def post(self, gateway: Server, piece: Piece, parent: str) -> Any:
        bundle = body(piece.recipe, piece.receivers)
        if self.chain in MAIL:
            prepared, bundle = self.prepare(gateway, piece, parent, bundle)
            if prepared["status"] != 200:
                return prepared
        wait = "" if self.waiting else self.rng.choice(self.WAITS)
        path = f"/v1/chains/{self.chain}/blocks?parent={parent}{wait}"
        return self.ask(gateway, path, bundle, chain=self.chain, work=piece.work, recipe=piece.recipe, parent=parent)

    def prepare(self, gateway: Server, piece: Piece, parent: str, content: bytes) -> tuple[Any, bytes]:
        path, t0, status, got = f"/v1/chains/{self.chain}/prepare?parent={parent}", self.net.now(), 0, None
        connection = http.client.HTTPConnection(self.net.host, gateway.port, timeout=8)
        try:
            connection.request("POST", path, content)
            answer = connection.getresponse()
            content, status = answer.read(), answer.status
            got = None if status == 200 else json.loads(content)
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        noted = self.net.add("prepare", t0=t0, at=gateway.name, path=path, work=piece.work, status=status, got=got)
        return noted, content

    def follow(self) -> None:
        while not self.net.over.wait(0.01):
            with self.lock:
                if not self.queue or not self.queue[0].id:
                    continue
                piece, block, turn, gateway = self.queue[0], self.queue[0].id, self.turn, self.gateways[0]
            answer = self.ask(gateway, f"/v1/blocks/{block}?wait_ms=2000", producer=True)
            got = answer["got"] or {}
            if got.get("stage") == "final":
                answer = self.ask(gateway, f"/v1/blocks/{block}/proof?quick=true", producer=True)
                self.heard(answer["got"])
            with self.lock:
                if turn != self.turn:
                    continue
                if got.get("stage") == "final" and answer["status"] == 200:
                    self.done(self.queue.pop(0), got["id"], got["number"])
                elif got.get("lost_to"):
                    self.free(0)
                elif (got.get("stage") in FAILED or answer["status"] in (404, 410)) and not self.trusts:
                    self.post_all_again()
                self.note(answer, turn)
            sleep(0.3 * (answer["status"] != 200 or got.get("stage") in FAILED and self.queue[:1] == [piece]))
