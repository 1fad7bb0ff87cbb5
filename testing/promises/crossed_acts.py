"""Acts that cross the features: messages, rivals, failover and upgrades of rules, with changes of validators, revivals
and the move from version 3. Faults strike throughout, as the seed draws them."""

import random
import signal
from collections.abc import Callable
from pathlib import Path
from time import sleep
from typing import Any

import changes
import power
import releases
from acts import each
from clients import drain, listen
from net import DISKS, LATTICE, Net, Server, at_once
from postman import POSTMAN, until
from revivers import meeting, must_migrate, revive
from teams import MAIL, QUICKLY_PROVEN, Poster, Submitter, Team


def bring_back(servers: list[Server]) -> None:
    """A validator that has kept its disk counts as sound once it votes, long before it says that it lacks no chunk."""

    def start(server: Server) -> None:
        server.start()
        deadline = server.net.now() + 95
        if "lost" in server.troubles:
            server.whole()
        while server.process and server.net.now() < deadline:
            if (server.net.ask(server, "/v1/status", timeout=3)["got"] or {}).get("synced"):
                return
            sleep(0.2)

    each(start, servers)


class World:
    """The chains with their teams, and the validators of the newest epoch."""

    def __init__(self, net: Net, **founding: Any) -> None:
        net.found(cuttable=() if "slow_ms" in founding else (0, 1), **founding)  # A link has only one relay.
        self.net, self.rng, self.genesis = net, net.rng, net.genesis
        self.seats, self.changes, self.steps = dict(enumerate(net.v)), 0, 1
        self.wipeable = list(net.honest)
        self.is_old = net.program != LATTICE
        self.trusted = self.open("trusting", "a")[0]
        busy = Poster(net, self.open("busy", "ab"), 0.4)
        self.teams: list[Team] = [busy, Poster(net, [self.trusted], 3, trusts=True, most_bytes=1_000_000)]
        self.mail = [Poster(net, self.open(name, keys, POSTMAN), 1.2) for name, keys in (("p", "ab"), ("q", "a"))]
        self.teams += self.mail
        if not self.is_old:
            self.add_rivals_and_library()
        for team in self.teams[:3]:
            net.thread(listen, net, team.chain, 7)
        for seed in range(3):
            net.thread(self.read, random.Random(seed))

    def open(self, chain: str, keys: str, module: str | None = None) -> list[Server]:
        self.net.register(chain, "--producer", self.net.keys["b"], module=module)
        return [self.net.gateway(chain, key, ["--senders", "p,q"] * bool(module)) for key in keys]

    def add_rivals_and_library(self) -> None:
        """Version 3 has neither `lost_to` nor `submit --parent`."""
        gateways = self.open("duel", "ab")
        self.net.register("library")
        self.library = Submitter(self.net, "library", 4)
        self.teams += [Poster(self.net, gateways, 2.5), Poster(self.net, gateways[::-1], 2.5), self.library]

    def read(self, rng: random.Random) -> None:
        net = self.net
        while not net.over.wait(0.15):
            server = rng.choice(rng.choice([net.v, net.honest, net.gateways, net.gateways]))
            chain = server.chain or rng.choice(net.chains)
            paths = [f"/v1/chains/{chain}"] * 2 + ["/v1/status"]
            if own := [block for block in list(net.saved) if block[0] == chain]:
                _, number, block = rng.choice(rng.choice([own, own[-5:]]))
                paths += [f"/v1/blocks/{block}{part}" for part in ("", "/proof", "/bundle", "/bundle")]
                paths.append(f"/v1/chains/{chain}/final/{number}")
            net.thread(net.ask, server, rng.choice(paths))

    def strike(self, victim: Server) -> None:
        rng, is_validator = self.rng, victim in self.net.v
        may_lose = not self.is_old and (victim in self.wipeable if is_validator else victim is not self.trusted)
        how = rng.choice(["kill", "pause", "cut", "power"] + ["wipe", "wipe", "rollback"] * may_lose)
        for_s = rng.choice([0.3, 2, 5, 14])
        self.net.step(f"{how} {victim.name} {for_s}")
        if how == "pause":
            victim.pause()
        elif how == "cut" and victim.name in ("v0", "v1") and self.net.wires:
            victim.cut()
        elif how == "cut":
            victim.kill()
            victim.fail("calls")
            victim.poke(8, DISKS["no_calls"])
            victim.start()
        elif how == "power":
            self.cut_power([victim])
        elif how == "rollback":
            victim.copy_disk()
        else:
            (victim.wipe if how == "wipe" else victim.kill)()
        sleep(for_s)
        if how == "rollback":
            victim.roll_back()
        elif "cut" in victim.troubles:
            victim.cut(False)
        victim.poke(8, DISKS["sound"])
        victim.mend("calls")
        victim.resume()
        bring_back([victim])

    def cut_power(self, servers: list[Server]) -> None:
        """Their syncs are tracked from a restart on, for some seconds of work."""
        each(Server.kill, servers)
        for server in servers:
            power.plug_in(server)
        bring_back(servers)
        sleep(self.rng.uniform(1, 3))
        self.freeze_after_a_quick_proof(servers)
        power.cut_all(servers, self.rng)
        for server in servers:
            server.env.clear()

    def freeze_after_a_quick_proof(self, servers: list[Server]) -> None:
        """The relay chain has then not ruled on its block yet."""
        QUICKLY_PROVEN.clear()
        QUICKLY_PROVEN.wait(1 if self.is_old else 4)
        for server in servers:
            server.fail("paused")
            if process := server.process:
                process.send_signal(signal.SIGSTOP)

    def order_upgrade(self) -> None:
        chain = self.rng.choice(["busy", "trusting", "p", "q"] + ["duel", "library"] * (not self.is_old))
        self.steps += 1
        module = self.net.module(self.steps)
        if chain in MAIL:
            text = Path(POSTMAN).read_text().replace("(module", f'(module (@custom "step" "{self.steps}")', 1)
            (self.net.folder / module).write_text(text)
        order = "chain", "upgrade", chain, module, "--key", "owner.key"
        sparing = chain != "duel"  # Its blocks end by their rivals.
        self.net.cli(*order, genesis=self.genesis, chain=chain, update=True, sparing=sparing, timeout=20)

    def storm(self, for_s: float) -> None:
        """A third of the validators at a time, and two gateways, with bursts and upgrades."""
        net, rng, until_s, struck = self.net, self.rng, self.net.now() + for_s, set[Server]()

        def lane(servers: list[Server]) -> None:
            while net.now() < until_s:
                sleep(rng.uniform(0.5, 3))
                if not servers:
                    self.order_upgrade()
                    sleep(4)
                elif (victim := rng.choice(servers)) not in struck:
                    struck.add(victim)
                    rng.choice(self.teams[:4]).due(rng.choice([0, 0, 12]))
                    self.strike(victim)
                    if victim.troubles:  # It still counts among the faulty.
                        return
                    struck.discard(victim)

        lanes = (len(self.seats) - 1) // 3 - len(self.seats) + len(net.honest)
        at_once(lane, [net.honest] * lanes + [net.gateways] * 2 + [[]])

    def blackout(self) -> None:
        self.net.step("blackout")
        self.cut_power(self.net.honest + self.net.gateways)
        bring_back(self.net.honest + self.net.gateways)

    def change(self) -> None:
        """One joins, or the next time one leaves, so ids change. One of each epoch and two gateways are struck."""
        net, rng, old = self.net, self.rng, list(self.seats.values())
        self.changes += 1
        net.step(f"change {self.changes}")
        members = [*self.seats, net.n] if self.changes == 1 else [*self.seats][1:]
        net.program = LATTICE
        self.seats = changes.successor(net, self.seats, members, self.changes + 1, self.genesis)
        new = list(self.seats.values())
        net.add("seats", epochs=[[it.name for it in epoch] for epoch in (old, new)])
        each(Server.start, new)
        net.v += new
        deadline = net.now() + 200
        while not changes.has_settled(net, old):
            assert net.now() < deadline, "the change has not completed"
            victims = [rng.choice(old), rng.choice(new), *rng.sample(net.gateways, 2)]
            rng.choice(self.teams[:4]).due(rng.choice([0, 0, 6]))
            each(lambda victim: rng.choice([victim.kill, victim.kill, victim.pause])(), victims)
            sleep(rng.uniform(0.1, 1.5))
            each(Server.resume, victims)
            each(Server.start, victims)
            sleep(rng.uniform(1, 3))
        net.add("seats", epochs=[[it.name for it in new]])
        net.honest, self.wipeable = new, new
        for server in new:
            [server.data] = server.home.glob("data*")
            server.command = [LATTICE, "validator", "--config", str(server.home / "config.toml")]
        self.adopt(str(new[0].home / "genesis.json"))

    def revival(self) -> None:
        """All stop in mid-flight, and one more than a third lose their disks. Gateways and teams go on."""
        net, rng = self.net, self.rng
        net.step("revival")
        each(Server.whole, net.honest)
        if rng.random() < 0.5:
            self.cut_power(net.honest)
            bring_back(net.honest)
        self.teams[1].due(12)
        sleep(rng.uniform(0, 1))
        self.trusted.fail("terms")
        self.order("suspend")
        self.teams[0].due(12)
        self.teams[-1].due()
        sleep(rng.uniform(0, 1))
        self.freeze_after_a_quick_proof(net.honest)
        each(Server.kill, net.honest)
        # A revival rebuilds no chunks of the epoch before it, so the other disks must last from here on.
        self.wipeable = rng.sample(self.wipeable, (len(self.seats) - 1) // 3 + 1)
        each(Server.wipe, self.wipeable)
        folder = f"revival-{net.now():.0f}"
        if rng.random() < 0.5:
            at = "--genesis", self.genesis, "--folder", meeting(net, folder)
            must_migrate(net, "prove", *at, *(it.data for it in net.gateways))
        account, genesis = revive(net, net.honest, folder=folder, crashing=1)
        net.add("revival", account=account)
        net.program = LATTICE
        each(Server.start, net.honest)
        self.adopt(genesis)
        each(Server.whole, net.honest)
        self.order("resume")
        self.trusted.mend("terms")

    def order(self, what: str) -> None:
        """The chain whose team never posts twice is suspended across a revival, with blocks on their way."""
        ran = self.net.cli("chain", what, "trusting", "--key", "registrar.key", genesis=self.genesis)
        assert ran["code"] == 0, ran

    def adopt(self, genesis: str) -> None:
        """Commands get the new genesis. Gateways of this release find it by themselves, and others are moved."""
        self.genesis = genesis
        if self.is_old:
            each(self.move, self.net.gateways)
            first, self.net.genesis, self.is_old = self.net.genesis, genesis, False
            self.add_rivals_and_library()
            self.net.genesis = first
            self.net.add("upgraded", old=[it.name for it in self.net.v if it not in self.net.honest])
        self.library.genesis = genesis

    def move(self, gateway: Server) -> None:
        gateway.kill()
        gateway.command[0], gateway.command[gateway.command.index("--genesis") + 1] = LATTICE, self.genesis
        old = gateway.data.rename(gateway.home / "old")
        must_migrate(self.net, "gateway", "--genesis", self.genesis, old, gateway.data)
        bring_back([gateway])

    def finish(self) -> None:
        """All work ends, all messages are taken, and the newest validators must give every proof and bundle."""
        net = self.net
        net.step("drain")
        each(Server.whole, net.honest)
        for server in net.honest[:1] + net.gateways[:1]:
            net.ask(server, "/openapi.json")
        for team in self.mail:
            team.receivers = []
        drain(net, self.teams)
        for _ in range(3):
            sleep(2)
            each(Team.due, self.mail)
            drain(net, self.mail, 20)
        net.step("audit")
        at_once(self.audit, net.chains)

    def audit(self, chain: str) -> None:
        def fetch(path: str) -> Any:
            for again in range(3):
                answer = self.net.ask(random.choice(self.net.honest), path, audit=again)
                if answer["status"] not in (0, 429, 503):
                    break
                sleep(2)
            return answer["got"] or {}

        until(f"{chain} has a tip", lambda: fetch(f"/v1/chains/{chain}").get("final"), 30)
        finals = [block for team in self.teams if team.chain == chain for block in team.finals]
        paths = [f"/v1/blocks/{block}/proof?anchor=false" for block in finals]  # An anchor has every later header.
        at_once(fetch, paths + [f"/v1/blocks/{it[2]}/bundle" for it in list(self.net.saved) if it[0] == chain], 4)


def play(world: World, *turns: Callable[[], None]) -> None:
    for turn in turns:
        world.storm(25)
        turn()
    world.storm(25)
    world.finish()


def crossed(net: Net) -> None:
    """Two changes of validators, a revival and a blackout, in an order that the seed draws."""
    net.n = 4
    world = World(net, pace_ms=60)
    play(world, *net.rng.sample([world.change, world.change, world.revival, world.blackout], 4))


def revivals(net: Net) -> None:
    """Seven validators 100 ms apart, so that the relay chain rules well after a block is approved."""
    world = World(net, slow_ms=50)
    play(world, world.revival, world.blackout, world.revival)


def hindered(net: Net) -> None:
    """As far apart, with a liar who holds the rulings up or accuses, beside the one that is struck."""
    lies = [["censor", "withhold-proposal"], ["false-dispute", "never-finalize"], ["trickle-forgeries", "double-vote"]]
    world = World(net, slow_ms=50, liars={6: lies[net.seed % 3]})
    play(world, world.blackout, world.blackout)


def from_3(net: Net) -> None:
    """A network of version 3 moves to this release while it runs, or for an even seed once it has stopped."""
    net.n, net.program = 4, str(releases.programs(3) / "lattice")
    world = World(net, pace_ms=60)
    play(world, *[world.revival, world.change][:: -1 if net.seed % 2 else 1])


ACTS = [crossed, revivals, hindered, from_3]
