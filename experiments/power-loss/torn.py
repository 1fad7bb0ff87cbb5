#!/usr/bin/env python3
"""Power cuts for four real validators on one machine. See README.md. Run it from the project's root."""

import argparse, json, os, random, signal, struct, subprocess, sys, tempfile, threading, time, urllib.request
from pathlib import Path

LATTICE = os.environ.get("LATTICE", "target/release/lattice")
HEADER_BYTES, SECTOR_BYTES = 4096, 512
QUIET = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def ask(url, body=None, seconds=5):
    try:
        with urllib.request.urlopen(url, body, seconds) as answer:
            return answer.read() if answer.status == 200 else None
    except OSError:
        return None


def insist(what, attempt, seconds=40):
    until = time.time() + seconds
    while not (result := attempt()):
        if time.time() > until:
            sys.exit(f"FAILED: it never came about that {what}")
        time.sleep(0.2)
    return result


def read_log(path, syncs_lie):
    """For each file: whether it was removed, and its changes since, as [kind, offset, data, is synced]."""
    log, at, files, covered = path.read_bytes(), 0, {}, {}
    while at + 40 <= len(log):
        kind, ticket, offset, path_bytes, data_bytes = struct.unpack_from("<5Q", log, at)
        start, at = at + 40 + path_bytes, at + 40 + path_bytes + data_bytes
        if at > len(log):
            break
        kind, name = chr(kind), log[start - path_bytes:start].decode()
        changes = files.setdefault(name, (False, []))[1]
        if kind == "U":
            files[name] = (True, [])
        elif kind == "D":
            for change in covered.pop(ticket):
                change[3] = not syncs_lie
        elif kind == "S":
            covered[ticket] = list(changes)
        else:
            changes.append([kind, offset, log[start:at], False])
            covered[ticket] = changes[-1:]
    return files


def lose_power(data, before, files):
    """Rebuilds each stored file. An unsynced change is kept, lost, or kept only in some sectors."""
    harmed = []
    for path in data.glob("*/*"):
        was_removed, changes = files.get(str(path), (False, []))
        if not changes:
            continue
        header = path.read_bytes()[:HEADER_BYTES]
        contents = bytearray(header if was_removed else before.get(path, header))
        for kind, offset, written, is_synced in changes:
            share = 1 if is_synced else random.choice([0, 0.5, 0.5, 1])
            end = offset + len(written)
            if share == 0 or offset < HEADER_BYTES:
                continue
            contents += bytes(max(0, end - len(contents)))
            if kind == "T":
                del contents[offset:]
            for sector in range(offset - offset % SECTOR_BYTES, end, SECTOR_BYTES):
                first, last = max(sector, offset), min(sector + SECTOR_BYTES, end)
                if random.random() < share:
                    contents[first:last] = written[first - offset:last - offset]
        if contents != path.read_bytes():
            harmed.append(path.parent.name)
            path.write_bytes(contents)
    return harmed


class Validator:
    def __init__(self, listed, folder):
        self.api, self.command, self.folder = listed["api"], listed["command"], folder
        self.data, self.process = Path(listed["data"]).resolve(), None

    def start(self):
        self.before = {path: path.read_bytes() for path in self.data.glob("*/*")}
        env = dict(os.environ, LD_PRELOAD=str(self.folder / "log.so"), WRITE_LOG=str(self.folder))
        with (self.folder / "said").open("a") as said:
            self.process = subprocess.Popen(self.command, env=env, stdout=said, stderr=said)

    def lose_power(self, syncs_lie):
        self.process.wait()
        log = self.folder / str(self.process.pid)
        harmed = lose_power(self.data, self.before, read_log(log, syncs_lie))
        log.unlink()
        return harmed

    def votes(self):
        return json.loads(ask(self.api + "/v1/status") or "{}").get("validator", {}).get("mode") == "voting"


def produce(gateway, saved, stop):
    while not stop.is_set():
        bundle = os.urandom(random.randint(1000, 60_000))
        # After its burst the chain may save one block in 3 s, so a post waits about 9 s for its turn.
        if status := ask(gateway + "/v1/chains/notes/blocks?wait=saved", bundle, 60):
            saved[json.loads(status)["id"]] = bundle
        else:
            time.sleep(0.2)


def play(args, folder, chain, validators):
    saved, harmed = {}, []
    for cut in range(args.cuts):
        stop, count = threading.Event(), len(saved)
        os.kill(chain["pid"], signal.SIGCONT)
        for _ in range(3):
            threading.Thread(target=produce, args=(chain["gateway"], saved, stop), daemon=True).start()
        insist("new blocks are saved", lambda: len(saved) > count + 2)
        time.sleep(random.uniform(0, 2))
        for validator in validators:
            validator.process.kill()
        # A gateway would hand a lost block in again, and so hide the loss.
        os.kill(chain["pid"], signal.SIGSTOP)
        stop.set()
        harmed += [name for validator in validators for name in validator.lose_power(args.syncs_lie)]
        for validator in validators:
            validator.start()
        insist("every validator votes again", lambda: all(one.votes() for one in validators))
        for block, bundle in list(saved.items())[0 if cut + 1 == args.cuts else count:]:
            url = f"{random.choice(validators).api}/v1/blocks/{block}/bundle"
            insist(f"{block} comes back", lambda: ask(url) == bundle)
        print(f"cut {cut + 1}: {len(saved)} blocks so far", flush=True)
    print(f"{args.cuts} cuts, {len(saved)} blocks confirmed, none lost")
    print("files that lost writes:", {name: harmed.count(name) for name in sorted(set(harmed))})
    alarms = [line for line in (folder / "said").open() if "fenced until" in line or "damaged" in line]
    sys.exit("FAILED: " + alarms[0] if alarms else 0)


def main(args, folder):
    source = Path(__file__).with_name("write-log.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "log.so", source, "-ldl"], check=True)
    options = "--validators=4", "--toy-chains=0", "--checkers=1", "--chain=notes=examples/checksum.wat"
    devnet = subprocess.Popen([LATTICE, "devnet", f"--dir={folder}/net", *options], **QUIET)
    validators, chain = [], None
    try:
        insist("the network starts", (folder / "net/devnet.json").exists, 90)
        net = json.loads((folder / "net/devnet.json").read_text())
        chain = net["chains"]["notes"] | {"pid": devnet.pid}  # Its gateway runs in that process.
        for listed in net["validators"]:
            os.kill(listed["pid"], signal.SIGKILL)
        time.sleep(1)
        validators = [Validator(listed, folder) for listed in net["validators"]]
        for validator in validators:
            validator.start()
        play(args, folder, chain, validators)
    finally:
        for validator in validators:
            validator.process.kill()
        if chain:
            os.kill(chain["pid"], signal.SIGCONT)
        devnet.terminate()
        devnet.wait()


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--cuts", type=int, default=15)
# It shows that the experiment can fail, and is off because it then must. Turn it on after changing
# the experiment. There is no gain to measure. See `journal/measurements/power-loss.md`.
parser.add_argument("--syncs-lie", action="store_true", help="the control, which must fail")
with tempfile.TemporaryDirectory() as temporary:
    main(parser.parse_args(), Path(temporary).resolve())
