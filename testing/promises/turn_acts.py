"""The crossed acts again, among operators who run `lattice run` and do as docs/operating.md says."""

import json
import shutil
from time import sleep
from typing import Any

import strikes
from acts import each
from crossed_acts import World, play
from net import LATTICE, Net, Server
from strikes import bring_back

BACKED_UP = "config.toml", "genesis.json", "validator.key", "next.key"
HARNESS = "log", "faults"


def lose_home(victim: Server, for_s: float) -> None:
    victim.kill()
    victim.fail("lost", how="home")
    sleep(0.5)  # Its validators end a moment after it.
    for path in (it for it in victim.home.iterdir() if it.name not in BACKED_UP + HARNESS):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    sleep(for_s)


class Served(World):
    def __init__(self, net: Net, **founding: Any) -> None:
        net.is_served = True
        super().__init__(net, slow_ms=10, **founding)

    def strike(self, victim: Server) -> None:
        if victim not in self.net.v:
            return super().strike(victim)
        faults = [strikes.kill, strikes.pause, strikes.crash_loop] + [lose_home] * 2 * (victim in self.wipeable)
        fault, for_s = self.rng.choice(faults), self.rng.choice([0.3, 2, 5, 14])
        self.net.step(f"{fault.__name__} {victim.name} {for_s}")
        fault(victim, for_s)
        bring_back([victim])

    def turn(self, key: str) -> None:
        """One founder and one gateway at a time are struck, until this key has a seat."""
        net = self.net
        net.add("successor", n=len(net.honest))
        deadline = net.now() + 400
        while key not in self.keys():
            assert net.now() < deadline, "the turn has not come"
            victims = [self.rng.choice(net.honest[:4]), self.rng.choice(net.gateways)]
            each(lambda victim: self.rng.choice([victim.kill, victim.pause])(), victims)
            sleep(self.rng.uniform(0.1, 1.5))
            each(Server.resume, victims)
            each(Server.start, victims)
            sleep(self.rng.uniform(2, 5))
        net.step("it has turned")
        each(Server.whole, net.honest)
        self.genesis = str(net.folder / f"genesis-{key[:8]}.json")  # A revival needs the stopped epoch's own.
        net.must("change", "status", "--genesis", net.genesis, "--save", self.genesis)

    def keys(self) -> list[str]:
        return list((self.net.cli("roll", timeout=10)["got"] or {}).get("validators", []))

    def key_in(self, path: object) -> str:
        card = self.net.must("keygen", "--show", path, "--validator", "a:1", "--api", "http://a")
        return str(json.loads(card)["identity"])

    def rotate(self) -> None:
        server = self.rng.choice(self.net.honest)
        self.net.step(f"rotate {server.name}")
        self.net.must("rotate", server.home)
        self.turn(self.key_in(server.home / "next.key"))

    def join(self) -> None:
        net, seat = self.net, len(self.net.v)
        net.step("join")
        home, places = net.folder / f"v{seat}", [f"{net.host}:{port + seat}" for port in (18000, 18100)]
        words = "--genesis", net.genesis, "--validator", places[0], "--api", f"http://{places[1]}"
        (net.folder / "new.card").write_text(net.must("join", home, *words))
        server = Server(net, home.name, 18100 + seat, home, [LATTICE, "run", str(home)])
        server.start()
        net.must("admit", "new.card", "--genesis", net.genesis, "--key", "registrar.key")
        self.turn(self.key_in(home / "validator.key"))
        server.whole()
        self.seats[seat] = server
        for servers in (net.v, net.honest, self.wipeable):
            servers.append(server)
        net.add("seats", epochs=[[it.name for it in net.honest]])


def rotated(net: Net) -> None:
    """With the usual retention: a turn to a new key, homes that are lost after it, and a revival of its epoch."""
    net.n = 4
    world = Served(net)
    world.add_guests()
    play(world, world.rotate, world.revival)


def turning(net: Net) -> None:
    """Epochs last 100 s. A newcomer is seated, and a key is replaced."""
    net.n, net.retention_s = 4, 100
    world = Served(net)
    world.add_guests()
    play(world, *net.rng.sample([world.join, world.rotate], 2))


def outlived(net: Net) -> None:
    """Epochs last 100 s. One is revived while the one before it still serves, and all go on until that is deleted."""
    net.n, net.retention_s = 4, 100
    world = Served(net)
    play(world, world.rotate, world.revival, lambda: world.storm(150))


ACTS = [rotated, turning, outlived]
