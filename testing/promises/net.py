"""A network in which every validator and gateway is a process, the faults that strike them, and the record."""

import concurrent.futures
import contextlib
import ctypes
import hashlib
import http.client
import itertools
import json
import os
import pathlib
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time

HERE = pathlib.Path(__file__).resolve().parent
LATTICE = os.path.abspath(os.environ.get("LATTICE", "target/release/lattice"))
sys.dont_write_bytecode = True
sys.path.append(str(HERE.parent / "outside"))
import rules  # noqa: E402  The project's test chain, and its twin.
from record import SAVED, is_stored  # noqa: E402, F401
from wires import Wires  # noqa: E402

DISKS = dict(sound=0, full=1, writes_fail=2, syncs_fail=3, stalled=4, folder_syncs_fail=5, reads_fail=6, bad_sectors=7, flaky_reads=8, chunk_reads_fail=9, uncached_reads_fail=10, no_threads=11, no_calls=12, reads_fail_after=100)
TIED = ["setpriv", "--pdeathsig", "KILL"] if shutil.which("setpriv") else []
# A tied process dies with the thread that started it, so one lasting thread starts them all.
STARTER = concurrent.futures.ThreadPoolExecutor(1)
# The cases register chains at rates that the default machines do not carry.
AMPLE = ("--cores", 1000, "--link-mbit", 100_000, "--blocks-per-s", 10_000)


def at_once(work, items, threads=16):
    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


class Server:
    """`fail` and `mend` go on the record, so that the judge knows who was faulty when, and why."""

    def __init__(self, net, name, port, home, command):
        self.net, self.name, self.port, self.home, self.command = net, name, port, home, command
        self.data, self.process, self.lock = home / "data", None, threading.RLock()
        self.troubles, self.log_from, self.env, self.chain = set(), 0, {}, ""
        (home / "faults").write_bytes(bytes(16))

    def fail(self, why, **notes):
        if why not in self.troubles:
            self.troubles.add(why)
            self.net.add("fail", at=self.name, why=why, **notes)

    def mend(self, why):
        if why in self.troubles:
            self.troubles.discard(why)
            self.net.add("mend", at=self.name, why=why)

    def start(self):
        env = {**os.environ, "LATTICE_NO_TOKEN": "true", **self.net.env, "LD_PRELOAD": str(self.net.folder / "faults.so"), "FAULTS": str(self.home / "faults"), **self.env}
        with self.lock, open(self.home / "log", "a") as log:
            self.note_exit()
            if not self.process:
                self.log_from = log.tell()
                spawn = lambda: subprocess.Popen(TIED + self.command, stdout=log, stderr=log, env=env, start_new_session=True)
                self.process = STARTER.submit(spawn).result()
                self.mend("down")

    def last_words(self):
        with open(self.home / "log", errors="replace") as log:
            log.seek(self.log_from)
            return log.read()[-1500:]

    def note_exit(self):
        with self.lock:
            if self.process and self.process.poll() is not None:
                self.net.add("exit", at=self.name, code=self.process.returncode, said=self.last_words())
                self.process = None
                self.fail("down")

    def kill(self, how=signal.SIGKILL):
        with self.lock:
            self.note_exit()
            self.fail("down")
            if self.process:
                self.process.send_signal(how)
                try:
                    code = self.process.wait(20)
                except subprocess.TimeoutExpired:
                    code = "ignored SIGTERM for 20 s"
                    self.process.kill()
                    self.process.wait()
                if code not in (0, -how):
                    self.net.add("exit", at=self.name, code=code, said=self.last_words())
                self.process = None
            self.mend("paused")

    def signal_workers(self, how: signal.Signals, only_running: bool = False) -> None:
        """A server's only children are its workers."""
        tasks = pathlib.Path(f"/proc/{self.process.pid}/task")
        for task in os.listdir(tasks) if tasks.exists() else ():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for pid in (tasks / task / "children").read_text().split():
                    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                        threads = pathlib.Path(f"/proc/{pid}").glob("task/*/stat")
                        if not only_running or any(") R " in thread.read_text() for thread in threads):
                            os.kill(int(pid), how)
                            self.net.add("worker", at=self.name, how=how.name)

    def pause(self):
        self.fail("paused")
        if self.process:
            self.process.send_signal(signal.SIGSTOP)
            self.signal_workers(signal.SIGSTOP)

    def resume(self):
        if self.process:
            self.signal_workers(signal.SIGCONT)
            self.process.send_signal(signal.SIGCONT)
        self.mend("paused")

    def cut(self, off=True):
        """From the other validators. Clients still reach it."""
        self.net.wires.cut_off[int(self.name[1:])] = off
        (self.fail if off else self.mend)("cut")

    def poke(self, place, value):
        with open(self.home / "faults", "r+b") as file:
            os.pwrite(file.fileno(), struct.pack("<q", value), place)

    def clock(self, seconds, faulty=True):
        """A clock that is wrong makes a validator faulty, unless all the others' are as wrong."""
        self.net.add("clock", at=self.name, off_s=seconds)
        if seconds and faulty:
            self.fail("clock")
        self.poke(0, int((seconds + self.net.skipped_s) * 1000))
        if not (seconds and faulty):
            self.mend("clock")

    def disk(self, how, reads=0):
        if how != "sound":
            self.fail("disk", how=how)
        self.poke(8, DISKS[how] + reads)
        if how == "sound":
            time.sleep(0.5)  # Time to stop, if it has just met the fault.
            self.note_exit()
            self.mend("disk")

    def name_server(self, how):
        """Lookups of this validator's name are "silent", "refused" or "sound", for everybody."""
        self.net.add("name", at=self.name, how=how)
        for fault in ("silent", "refused"):
            mark = self.net.folder / f"h{self.port - 18100}.test.{fault}"
            mark.touch() if fault == how else mark.unlink(missing_ok=True)

    def wipe(self):
        self.kill()
        self.fail("lost", how="wipe")
        shutil.rmtree(self.data)

    def copy_disk(self):
        """A copy as of one instant."""
        self.pause()
        time.sleep(0.05)
        shutil.rmtree(self.home / "copy", ignore_errors=True)
        shutil.copytree(self.data, self.home / "copy")
        self.resume()

    def roll_back(self):
        self.kill()
        self.fail("lost", how="rollback")
        shutil.rmtree(self.data)
        (self.home / "copy").rename(self.data)

    def copy_over(self):
        """One pass of `cp -a` into the copy, which keeps the files that are gone since the last."""
        done = subprocess.run(["cp", "-a", f"{self.data}/.", self.home / "copy"], capture_output=True, text=True)
        assert self.process or not done.returncode, done.stderr

    def use_copy(self):
        shutil.rmtree(self.data)
        (self.home / "copy").rename(self.data)

    def overlay(self, share, pattern="**/*", running=False):
        """Writes this share of the copy's files over the data, and removes nothing."""
        if not running:
            self.kill()
        self.fail("lost", how=f"overlay {share} {pattern}")
        for path in sorted((copy := self.home / "copy").glob(pattern)):
            if path.is_file() and self.net.rng.random() < share:
                (target := self.data / path.relative_to(copy)).parent.mkdir(exist_ok=True)
                shutil.copy(path, target)

    def swap(self):
        """Puts the copy in the place of a running validator's directory. It may then stop, as after any fault of its disk."""
        self.fail("lost", how="swap"), self.fail("disk", how="swap")
        self.data.rename(self.home / "swapped"), (self.home / "copy").rename(self.data)
        deadline = time.monotonic() + 70
        while self.process and time.monotonic() < deadline:
            time.sleep(0.1)
        self.mend("disk"), shutil.rmtree(self.home / "swapped")

    def exchange(self):
        """The data directory and the folder under it change places in one step, as when a disk is mounted or unmounted."""
        (under := self.home / "under").mkdir(exist_ok=True)
        here, both_ways = -100, 2
        assert not ctypes.CDLL(None).renameat2(here, bytes(self.data), here, bytes(under), both_ways)

    def damage(self, how, pattern="*/*", flips=20, only=("",)):
        """Flips bits in, cuts, zeroes a page of, or deletes each file that fits the pattern, and has one of these endings."""
        self.fail("lost", how=f"{how} {pattern}")
        rng = self.net.rng
        for path in sorted(self.data.glob(pattern)):
            if not path.name.endswith(tuple(only)) or not path.is_file() or not (size := path.stat().st_size):
                continue
            if how == "delete":
                path.unlink()
                continue
            with open(path, "r+b") as file:
                if how == "cut":
                    file.truncate(rng.randrange(size))
                if how == "zero":
                    at = rng.randrange(size) // 4096 * 4096
                    os.pwrite(file.fileno(), bytes(min(4096, size - at)), at)
                for at in [rng.randrange(size) for _ in range(flips * (how == "flip"))]:
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << rng.randrange(8)]), at)

    def lose(self, *patterns, which=slice(None)):
        """Removes whole folders, or some of a folder's files."""
        self.kill()
        self.fail("lost", how=f"lose {patterns}")
        for pattern in patterns:
            paths = sorted(self.data.glob(pattern))[which]
            assert paths, f"nothing fits {pattern}"
            for path in paths:
                shutil.rmtree(path) if path.is_dir() else path.unlink()

    def remove(self, *patterns):
        """Removes files or folders under the running server."""
        self.fail("lost", how=f"remove {patterns}")
        for pattern in patterns:
            paths = sorted(self.data.glob(pattern))
            assert paths, f"nothing fits {pattern}"
            for path in paths:
                shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)

    def replace(self, *patterns):
        """Puts a copy of each file in its place under the running server, as rsync does."""
        self.fail("lost", how=f"replace {patterns}")
        for path in [path for pattern in patterns for path in self.data.glob(pattern)]:
            shutil.copy(path, self.home / "spare")
            (self.home / "spare").rename(path)

    def whole(self, limit_s=95):
        """Waits, as operating.md tells an operator to, until it votes and lacks no chunk."""
        deadline = time.monotonic() + limit_s
        while time.monotonic() < deadline and self.process:
            status = self.net.ask(self, "/v1/status", timeout=3)
            own = status["status"] == 200 and status["got"]["synced"] and (status["got"]["validator"] or True)
            if own is True or own and own["mode"] == "voting" and own["chunks_missing"] == 0:
                self.mend("lost")
                return True
            time.sleep(0.2)
        return False


class Net:
    machines: tuple[object, ...] = AMPLE

    def __init__(self, folder, act, validators=7, retention_s=86400, seed=1, checkers=2):
        self.folder, self.rng, self.n = folder, random.Random(f"{act} {seed}"), validators
        self.retention_s, self.act, self.seed, self.checkers = retention_s, act, seed, checkers
        self.host = "127." + ".".join(str(random.SystemRandom().randrange(2, 250)) for _ in "abc")
        self.genesis = str(folder / "genesis.json")
        self.file, self.lock, self.began = open(folder / "record.jsonl", "w"), threading.Lock(), time.monotonic()
        self.v, self.gateways, self.chains, self.liars, self.wires, self.far = [], [], [], [], None, None
        self.gateway_ports = itertools.count(18200)
        self.program, self.machines = LATTICE, AMPLE
        self.env = {}  # For servers and commands.
        self.others = []  # Floods and lying servers.
        self.saved, self.saved_at, self.over, self.skipped_s = [], {}, threading.Event(), 0

    def now(self):
        return round(time.monotonic() - self.began + self.skipped_s, 3)

    def skip(self, seconds):
        """An outage of everything that takes no time: all are killed, and every clock, the record's too, moves on."""
        servers = self.v + self.gateways
        at_once(Server.kill, servers)
        time.sleep(0.3)
        self.skipped_s += seconds
        for server in servers:
            server.clock(0)

    def add(self, kind, **fields):
        with self.lock:
            event = {"kind": kind, "t": self.now(), **fields}
            if not self.file.closed:
                print(json.dumps(event, separators=(",", ":")), file=self.file, flush=True)
        return event

    def step(self, text):
        self.add("step", text=text)

    def ask(self, server, path, body=None, timeout=25, **notes):
        """One request, on the record. A status of 0 means that no whole answer came."""
        event = dict(t0=self.now(), at=server.name, path=path, status=0, got=None, **notes)
        connection = http.client.HTTPConnection(self.host, server.port, timeout=timeout)
        try:
            connection.connect()
            try:
                connection.request("GET" if body is None else "POST", path, body)
            except (BrokenPipeError, ConnectionResetError):
                pass  # A refusal may come before the whole body has gone.
            answer = connection.getresponse()
            if answer.getheader("Content-Type", "").startswith("text/event-stream"):
                event["events"] = []
                self.listen(answer, event["events"], event["t0"] + timeout)
            elif "json" in answer.getheader("Content-Type", ""):
                event["got"] = json.loads(answer.read())
            else:
                event["sha256"] = hashlib.sha256(answer.read()).hexdigest()
            event.update(status=answer.status, retry_after=answer.getheader("Retry-After"))
        except (OSError, http.client.HTTPException) as error:
            event["error"] = repr(error)
        finally:
            connection.close()
        self.note_saved(event["got"])
        return self.add("http", **event)

    def note_saved(self, status):
        if isinstance(status, dict) and is_stored(status) and status["id"] not in self.saved_at:
            self.saved_at[status["id"]] = self.now()
            self.saved.append((status["chain"], status["number"], status["id"]))

    def has_stored_rivals(self) -> bool:
        places = [block[:2] for block in self.saved]
        return len(set(places)) < len(places)

    def until_stored(self, gateway: Server, block: str, wait_ms: int = 20000) -> bool:
        """Waits at the gateway that took the block. It need not be included."""
        return is_stored(self.ask(gateway, f"/v1/blocks/{block}?until=backed&hint=true&wait_ms={wait_ms}")["got"] or {})

    def listen(self, answer, events, until):
        fields = {}
        try:
            while self.now() < until and (line := answer.readline().decode()).endswith("\n"):
                name, _, value = line.partition(":")
                fields[name] = value.strip()
                if not line.strip():
                    if "id" in fields:
                        events.append([int(fields["id"]), json.loads(fields["data"])])
                    fields = {}
        except (OSError, http.client.HTTPException):
            pass

    def must(self, *arguments):
        done = subprocess.run([self.program, *map(str, arguments)], capture_output=True, text=True, timeout=max(120, 5 * self.n), cwd=self.folder)
        if done.returncode:
            raise RuntimeError(f"{arguments}: {done.stderr}")
        return done.stdout.strip()

    def cli(self, *arguments, timeout=60, genesis=None, **notes):
        """A client's command, on the record."""
        arguments, t0 = list(map(str, arguments)), self.now()
        command = [*TIED, self.program, *arguments, "--json", "--genesis", genesis or self.genesis]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, cwd=self.folder, env={**os.environ, **self.env})
            got = json.loads(done.stdout.splitlines()[-1]) if done.stdout.strip() else None
            result = dict(code=done.returncode, got=got, said=done.stderr[-600:])
        except subprocess.TimeoutExpired:
            result = dict(code=None, got=None, said="timed out")
        self.note_saved(result["got"])
        return self.add("cli", t0=t0, at="cli", arguments=arguments, **result, **notes)

    def found(self, liars=None, cuttable=(), clocks_s=0, pace_ms=100, far=False, named=False, slow_ms=0, lies=None):
        """By the ceremony. It has no option for the retention, so that is then set in the genesis, as `devnet` sets it."""
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.folder / "faults.so", HERE / "faults.c", "-ldl"], check=True)
        everyone, api = range(self.n), 17900 if far else 18100
        if far:
            command = [*TIED, sys.executable, HERE / "far.py", self.host, "17900", "18100", str(self.n)]
            self.far = STARTER.submit(subprocess.Popen, command).result()
        if slow_ms:
            self.run("far.py", self.host, 17800, 18000, self.n, slow_ms)
        if named:
            self.env = dict(LD_PRELOAD=str(self.folder / "faults.so"), NAMES=str(self.folder), NAMES_HOST=self.host)
        for i in everyone:
            host = f"h{i}.test" if named else self.host
            card = self.must("keygen", f"h{i}/seed.key", "--validator", f"{host}:{18000 + i}", "--api", f"http://{host}:{api + i}")
            (self.folder / f"h{i}/card").write_text(card)
        self.keys = {name: self.must("keygen", f"{name}.key") for name in ("registrar", "owner", "a", "b")}
        plan = self.must("ceremony", "plan", "--folder", "shared", "--registrar", self.keys["registrar"], "--pace-ms", pace_ms, *self.machines, *(f"h{i}/card" for i in everyone))
        meeting = ("--folder", "shared", "--plan", plan)
        at_once(lambda i: self.must("ceremony", "attend", *meeting, "--key", f"h{i}/seed.key"), everyone, self.n)
        genesis = json.loads(self.must("ceremony", "verify", *meeting))
        genesis["params"]["retention_ms"] = self.retention_s * 1000
        (self.folder / "genesis.json").write_text(json.dumps(genesis))
        self.liars, routes = sorted(liars or ()), []
        seats = [int(member["address"].split(":")[1]) - 18000 for member in genesis["validators"]]
        for i, seat in enumerate(seats):
            home = self.folder / f"v{i}"
            (self.folder / f"h{seat}").rename(home)
            shutil.copy(self.genesis, home / "genesis.json")
            self.must("init", home, "--listen", f"{self.host}:{18000 + seat}", "--api", f"{self.host}:{18100 + seat}")
            config = home / "config.toml"
            relayed = [(18400 + i * self.n + j, 18000 + seats[j], (i, j)) for j in everyone if i != j and {i, j} & set(cuttable)]
            peers = "".join(f'{j} = "{self.host}:{port}"\n' for port, _, (_, j) in relayed)
            if slow_ms:
                peers = "".join(f'{j} = "{self.host}:{17800 + seats[j]}"\n' for j in everyone if i != j)
            config.write_text(f"checkers = {self.checkers}\nthreads = 2\n{config.read_text()}\n[peers]\n{peers}")
            routes += relayed
            command = [self.program, "validator", "--config", str(config)]
            if i in self.liars or lies:
                (home / "clock").write_text("0")
                attack = dict(from_ms=0, behaviours=liars[i]) if i in self.liars else None
                orders = dict(attack=attack, allies=self.liars, strikes=[], clock=str(home / "clock"), **(dict(lies=lies) if lies else {}))
                (home / "orders.json").write_text(json.dumps(orders))
                command = [self.program + "-rogue", "--orders", str(home / "orders.json"), *command[2:]]
            self.v.append(Server(self, f"v{i}", 18100 + seat, home, command))
        self.honest = [v for i, v in enumerate(self.v) if i not in self.liars]
        self.add("setup", act=self.act, seed=self.seed, n=self.n, liars=self.liars, retention_s=self.retention_s, genesis=json.dumps(genesis))
        self.wires = Wires(self.host, self.n, routes) if routes else None
        for v in self.v:
            v.clock(clocks_s, False)
            v.start()
        self.thread(self.watch)
        at_once(Server.whole, self.v)

    def thread(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception as error:
                if not self.over.is_set():
                    self.add("broken", error=repr(error))
                    raise

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def run(self, script, *arguments):
        """One of the check's own programs, in a process that ends with the act at the latest."""
        command = [*TIED, sys.executable, HERE / script, *map(str, arguments)]
        self.others.append(STARTER.submit(lambda: subprocess.Popen(command, stdout=subprocess.PIPE)).result())
        return self.others[-1]

    def watch(self):
        while not self.over.wait(0.05):
            for server in self.v + self.gateways:
                if server.lock.acquire(blocking=False):
                    server.note_exit()
                    server.lock.release()

    def module(self, step):
        (self.folder / f"step{step}.wat").write_text(rules.module(step))
        return f"step{step}.wat"

    def register(self, chain, *options, module=None, interval_ms=200):
        arguments = ("chain", "register", chain, module or self.module(1), "--key", "registrar.key", "--owner", self.keys["owner"])
        done = self.cli(*arguments, "--producer", self.keys["a"], "--interval-ms", interval_ms, *options, chain=chain, costly=str(module).endswith(("costly.wat", "timed.wat")))
        if done["code"] != 0:
            raise RuntimeError(done)
        self.chains.append(chain)

    def gateway(self, chain, key="a", options=()):
        name = f"g-{chain}" + (f"-{key}" if key != "a" else "")
        home, port = self.folder / name, next(self.gateway_ports)
        home.mkdir()
        command = [self.program, "gateway", "--genesis", self.genesis, "--chain", chain, "--key", str(self.folder / f"{key}.key"), *options]
        server = Server(self, name, port, home, command + ["--data", str(home / "data"), "--listen", f"{self.host}:{port}"])
        server.chain = chain
        self.gateways.append(server)
        server.start()
        server.whole()
        return server

    def stop(self):
        for server in self.v + self.gateways:
            server.note_exit()
            lines = (server.home / "log").read_text(errors="replace").splitlines()
            self.add("log", at=server.name, panics=[line[:400] for line in lines if "panicked" in line][:5])
        self.over.set()
        self.add("end")
        with self.lock:
            self.file.close()
        for server in self.v + self.gateways:
            server.kill()
        if self.wires:
            self.wires.stop()
        for process in self.others + [self.far] * bool(self.far):
            process.kill()
