"""Founds a network by the ceremony of docs/operating.md, and owns all its processes."""

import concurrent.futures
import json
import random
import shutil
import signal
import subprocess
import threading
import time

import rules
from taps import tap
from wires import Wires

# Every run has a loopback address of its own, so the ports can be fixed.
MESH, API, GATEWAYS, LINKS, TAPS = 18000, 18100, 18200, 18300, 17900
# The chains are registered at rates that the default machines do not carry.
AMPLE = ("--cores", 1000, "--link-mbit", 100_000, "--blocks-per-s", 10_000)
# With this, a process dies with the check even if the check is killed.
TIED = ["setpriv", "--pdeathsig", "KILL"] if shutil.which("setpriv") else []


class Server:
    """A validator or a gateway. Only the main thread starts one, because of TIED."""

    def __init__(self, name, address, command, home, record):
        self.name, self.address, self.command, self.home = name, address, command, home
        self.record, self.process = record, None
        self.disks_lost = 0

    def start(self):
        with open(self.home / "log", "a") as log:
            self.process = subprocess.Popen(TIED + self.command, stdout=log, stderr=log)

    def signal(self, number):
        self.process.send_signal(number)

    def note_if_dead(self):
        if self.process and self.process.poll() is not None:
            self.record.add("died", at=self.name, code=self.process.returncode)

    def kill(self):
        self.note_if_dead()
        if self.process:
            self.signal(signal.SIGKILL)
            self.process.wait()
            self.process = None


class Network:
    def __init__(self, binaries, folder, record, plan):
        self.binaries, self.folder, self.record, self.plan = binaries, folder, record, plan
        self.lattice = str(binaries / "lattice")
        self.host = "127." + ".".join(str(random.SystemRandom().randrange(2, 250)) for _ in "abc")
        self.genesis = str(folder / "genesis.json")
        self.validators, self.gateways, self.wires = [], {}, None
        self.honest = []
        self.saved = []  # Every block that a client was told is saved.
        self.struck = []  # The servers that the present fault has struck.
        self.repair_has_failed = False
        self.load_over, self.over = threading.Event(), threading.Event()

    def must(self, *arguments):
        command = [*TIED, self.lattice, *map(str, arguments)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=120, cwd=self.folder)
        if done.returncode:
            raise RuntimeError(f"{command}: {done.stderr}")
        return done.stdout.strip()

    def cli(self, *arguments, timeout=60, kind="cli", **notes):
        """A client's command, on the record."""
        command = [*TIED, self.lattice, *arguments, "--json", "--genesis", self.genesis]
        t0 = self.record.now()
        try:
            done = subprocess.run(
                command, capture_output=True, text=True, timeout=timeout, cwd=self.folder
            )
            result = dict(code=done.returncode, out=done.stdout, err=done.stderr)
        except subprocess.TimeoutExpired:
            result = dict(code=None, out="", err="timed out")
        return self.record.add(kind, t0=t0, arguments=arguments, **result, **notes)

    def found(self):
        everyone = range(self.plan.validators)
        for i in everyone:
            card = self.must(
                "keygen", f"home{i}/seed.key", "--validator", f"{self.host}:{MESH + i}",
                "--api", f"http://{self.host}:{(TAPS if i in self.plan.tapped else API) + i}",
            )
            (self.folder / f"home{i}/card").write_text(card)
        registrar = self.must("keygen", "registrar.key")
        self.producer = self.must("keygen", "producer.key")
        self.stranger = self.must("keygen", "stranger.key")
        cards = [f"home{i}/card" for i in everyone]
        plan = self.must("ceremony", "plan", "--folder", "shared", "--registrar", registrar, *AMPLE, *cards)
        meeting = ("--folder", "shared", "--plan", plan)
        at_once(lambda i: self.must("ceremony", "attend", *meeting, "--key", f"home{i}/seed.key"), everyone, 64)
        genesis = self.must("ceremony", "verify", *meeting)
        (self.folder / "genesis.json").write_text(genesis)
        at_once(lambda i: self.must("init", f"home{i}"), everyone)
        # The genesis may have the founders in another order than the cards.
        seats = [int(v["address"].split(":")[1]) - MESH for v in json.loads(genesis)["validators"]]
        routes = [route for i in everyone for route in self.configure(i, seats)]
        self.wires = Wires(self.host, len(seats), routes)
        self.honest = [v for i, v in enumerate(self.validators) if i not in self.plan.liars]
        return genesis

    def configure(self, i, seats):
        """Writes validator i's configuration. Returns the relays that it needs."""
        seat, home = seats[i], self.folder / f"v{i}"
        (self.folder / f"home{seat}").rename(home)
        lines = [
            'genesis = "genesis.json"', 'keys = "validator.key"', 'data = "data"',
            f'listen = "{self.host}:{MESH + seat}"', f'api = "{self.host}:{API + seat}"',
            "checkers = 2", "threads = 2", "[peers]",
        ]
        routes = []
        for j in range(len(seats)):
            if i != j and {i, j} & self.plan.cuttable():
                port = LINKS + i * len(seats) + j
                lines.append(f'{j} = "{self.host}:{port}"')
                routes.append((port, MESH + seats[j], (i, j)))
        (home / "config.toml").write_text("\n".join(lines) + "\n")
        command = [self.lattice, "validator", "--config", str(home / "config.toml")]
        self.validators.append(Server(f"v{i}", (self.host, API + seat), command, home, self.record))
        if seat in self.plan.tapped:
            tap(self.record, self.validators[i], (self.host, TAPS + seat))
        return routes

    def corrupt(self, i):
        """From its next start, validator i lies."""
        validator = self.validators[i]
        orders = validator.home / "orders.json"
        clock = validator.home / "clock"
        clock.write_text(str(int(time.time() * 1000)))
        orders.write_text(json.dumps(self.plan.orders(i, clock)))
        rogue = str(self.binaries / "lattice-rogue")
        validator.command = [rogue, "--orders", str(orders), *validator.command[2:]]

    def register(self, name, interval_ms):
        self.must(
            "chain", "register", name, "rules.wat", "--genesis", self.genesis,
            "--key", "registrar.key", "--producer", self.producer, "--interval-ms", interval_ms,
            *(("--owner", self.stranger) if name == "hostile" else ()),
        )

    def write_rules(self):
        (self.folder / "rules.wat").write_text(rules.module())
        (self.folder / "upgraded.wat").write_text(rules.module(rules.UPGRADED_STEP))

    def add_gateway(self, name, chain):
        home, port = self.folder / name, GATEWAYS + len(self.gateways)
        home.mkdir()
        command = [
            self.lattice, "gateway", "--no-token", "--genesis", self.genesis, "--chain", chain,
            "--key", str(self.folder / "producer.key"), "--data", str(home / "data"),
            "--listen", f"{self.host}:{port}",
        ]
        self.gateways[name] = Server(name, (self.host, port), command, home, self.record)
        self.gateways[name].start()

    def stop(self):
        self.load_over.set()
        self.over.set()
        servers = [*self.validators, *self.gateways.values()]
        for server in servers:
            server.note_if_dead()
        self.record.close()  # Requests that are cut short from here on are nobody's fault.
        for server in servers:
            server.kill()
        if self.wires:
            self.wires.stop()


def at_once(work, items, threads=32):
    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))
