"""What operators and teams do by docs/upgrading.md, and a team whose every answer is checked across it."""

import hashlib
import json
import random
import subprocess
import time
from pathlib import Path
from typing import Any

from net import LATTICE, TIED, Net, Server, at_once, rules  # type: ignore[attr-defined]
from postman import until

REFUSED_FOR_GOOD = (400, 403, 404, 409, 410, 413, 422)


def migrate(net: Net, *words: Any, life_s: float = 600) -> subprocess.CompletedProcess[str]:
    line = [*TIED, LATTICE, "migrate", "--json", *map(str, words)]
    return subprocess.run(line, capture_output=True, text=True, cwd=net.folder, timeout=life_s)


def must_migrate(net: Net, *words: Any) -> Any:
    done = migrate(net, *words)
    assert done.returncode == 0, done
    return json.loads(done.stdout)


def meeting(net: Net, name: str = "revival") -> Path:
    (net.folder / name).mkdir(exist_ok=True)
    return net.folder / name


def join(net: Net, validator: Server, *options: Any, crashing: bool = False) -> Any:
    """With `crashing`, the command is killed at growing delays until it ends."""
    words, life_s = ("join", "--config", validator.home / "config.toml", *options), 0.005
    while crashing:
        try:
            done = migrate(net, *words, life_s=life_s)
            assert done.returncode == 0, done
            break
        except subprocess.TimeoutExpired:
            life_s *= 1.25
    return must_migrate(net, *words)


def revive(net: Net, validators: list[Server], *options: Any, folder: str = "revival", crashing: int = 0) -> Any:
    """Gives the account that they all gave, and the new genesis. The first `crashing` are interrupted."""
    options = "--folder", meeting(net, folder), *options
    told = at_once(lambda it: join(net, it, *options, crashing=it in validators[:crashing]), validators, net.n)
    accounts = [it["account"] for it in told[crashing:]]
    assert all(it == accounts[0] for it in accounts), accounts
    for validator, own in zip(validators, told, strict=True):
        validator.data, validator.command = Path(own["data"]), [LATTICE, "validator", *validator.command[-2:]]
    return accounts[0], told[0]["genesis"]


def contents(*folders: Path) -> dict[Path, bytes]:
    files = [path for folder in folders for path in folder.rglob("*") if path.is_file()]
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in files}


class Team:
    """It posts on schedule without waiting for finality, follows its chain's events, and reads everywhere."""

    def __init__(self, net: Net, chain: str, interval_ms: int, size: int, *terms: Any) -> None:
        net.register(chain, "--bundle-bytes", max(size, 65536), *terms, interval_ms=interval_ms)
        self.net, self.chain, self.gap_s, self.size = net, chain, interval_ms / 1000, size
        self.gateway, self.rng = net.gateway(chain), random.Random(chain)
        self.recipes: list[Any] = []
        self.heads, self.taken = [rules.ZERO], [rules.ZERO]  # By number. The ids are those of the posts' answers.
        self.final: list[tuple[float, str]] = []  # When each block was seen final, and its id.
        self.broken: list[str] = []
        self.proofs: dict[str, Any] = {}
        self.is_producing = False

    def start(self) -> "Team":
        self.is_producing = True
        for work in (self.produce, self.follow, self.read):
            self.net.thread(work)
        return self

    def expect(self, holds: bool, what: str, answer: Any) -> None:
        if not holds:
            self.broken.append(f"{self.chain}: {what}: {str(answer)[:500]}")

    def post(self) -> None:
        self.recipes.append(rules.recipe(self.rng, self.size, most_work=1))
        self.heads.append(rules.head(self.heads[-1], self.recipes[-1]))
        path, body = f"/v1/chains/{self.chain}/blocks?parent={self.taken[-1]}", rules.bundle(self.recipes[-1])
        while (answer := self.net.ask(self.gateway, path, body, timeout=30))["status"] != 200:
            self.expect(answer["status"] not in REFUSED_FOR_GOOD, "a sound post is refused for good", answer)
            if self.net.over.wait(0.3):
                return
        self.taken.append(answer["got"]["id"])

    def produce(self) -> None:
        due = self.net.now()
        while not self.net.over.wait(max(0, due - self.net.now())) and self.is_producing:
            self.post()
            due = max(due + self.gap_s, self.net.now() - 10)

    def follow(self) -> None:
        while not self.net.over.wait(0.1):
            answer = self.net.ask(self.gateway, f"/v1/chains/{self.chain}/events?after={len(self.final)}", timeout=1)
            for number, status in answer.get("events", ()):
                self.expect(number == len(self.final) + 1, "events skip or repeat", status)
                self.final.append((self.net.now(), status["id"]))
                self.check_final(status, answer)

    def check_final(self, block: Any, answer: Any) -> None:
        number = block["number"]
        self.expect(block["head"] == self.heads[number], "a final head is not that of the bundles", answer)
        seen = [block_id for _, block_id in self.final[max(number - 1, 0) : number]]
        self.expect(seen in ([], [block["id"]]), "two final blocks of one number", answer)

    def check(self, server: Server, route: str, number: int) -> bool:
        """Reads something of a final block. Tells whether it was answered."""
        block = self.final[number - 1][1]
        paths = dict(tip=f"/v1/chains/{self.chain}", number=f"/v1/chains/{self.chain}/final/{number}")
        answer = self.net.ask(server, paths.get(route, f"/v1/blocks/{block}{route}"), timeout=20)
        got = answer["got"] or {}
        self.expect(answer["status"] not in (404, 410), "a final block is denied", answer)
        self.expect(answer["status"] not in (429, 503) or bool(answer["retry_after"]), "no Retry-After", answer)
        if answer["status"] != 200:
            return False
        if route == "/bundle":
            self.expect(answer["sha256"] == rules.sha256(self.recipes[number - 1]), "wrong bytes", answer)
        elif route == "tip":
            self.check_final(got["final"], answer)
            self.expect(got["final"]["number"] >= sum(t < answer["t0"] for t, _ in self.final), "a stale tip", answer)
        elif route == "":
            self.expect(got["stage"] == "final", "a final block has an earlier stage", answer)
            self.check_final(got, answer)
        else:
            self.check_final({**got["header"], "id": got["ruling"]["block"]}, answer)
            parents = [rules.ZERO] + [block_id for _, block_id in self.final]
            self.expect((got["header"]["number"], got["header"]["parent"]) == (number, parents[number - 1]), "", answer)
            self.proofs[json.dumps(got)] = block
        return True

    def read(self) -> None:
        rng = random.Random(f"{self.chain} reader")
        while not self.net.over.wait(0.3):
            if count := len(self.final):
                number = rng.randint(rng.choice([1, max(1, count - 4)]), count)
                route = rng.choice(["tip"] * 3 + ["number", "", "/proof", "/bundle"])
                self.check(rng.choice(self.net.honest + [self.gateway] * 3), route, number)

    def moves_within(self, limit_s: float) -> None:
        before = len(self.final)
        until(f"{self.chain} has a new final block", lambda: len(self.final) > before, limit_s)

    def finish(self, servers: list[Server], each: int = 6) -> list[str]:
        """Gives what is broken. Each of the `servers` must give some of the final blocks at the first asking."""
        self.is_producing = False
        time.sleep(1)
        is_done = lambda: len(self.final) == len(self.taken) - 1 == len(self.recipes)  # noqa: E731
        until(f"every block of {self.chain} that was taken is final", is_done)

        def audit(server: Server) -> None:
            for number in random.sample(range(1, len(self.final) + 1), min(each, len(self.final))):
                for route in ("/bundle", "/proof", "number", ""):
                    self.expect(self.check(server, route, number), f"{route} is not served", (server.name, number))

        at_once(audit, servers)
        at_once(self.verify, list(self.proofs.items()), 4)
        print(f"{self.chain}: {len(self.final)} blocks are final, and {len(self.proofs)} proofs verify")
        return self.broken

    def verify(self, proof_and_block: tuple[str, str]) -> None:
        proof, block = proof_and_block
        line = [LATTICE, "verify", "--genesis", self.net.genesis, "--block", block, "-"]
        done = subprocess.run(line, input=proof, text=True, capture_output=True)
        self.expect(done.returncode == 0, "a proof does not verify with the first genesis", done)
