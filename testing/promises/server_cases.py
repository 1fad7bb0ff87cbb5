"""Cases on the clocks, disks, starts and doors of servers. cases.py runs them."""

import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import urllib.request
from time import sleep

sys.dont_write_bytecode = True
import signer
from acts import DAY, bring_back, costly_chain, each, hurry, replace_disks
from clients import Producer
from net import HERE, LATTICE, TIED, Net, Server, at_once, rules
from registry import case

CONTROL = "--control" in sys.argv


def says(e):
    got = e["got"] or {}
    return f"{e['status']} " + " ".join(str(got[key]) for key in ("code", "detail", "stage") if key in got)


def expect(e, what, *statuses):
    print(f"{what}: {says(e)}")
    return e["status"] in statuses


def post(net, data, query="wait=final"):
    return net.ask(net.gateways[0], f"/v1/chains/a/blocks?{query}", b"\0\0" + data, timeout=100)


def begin(net, validators=4, **options):
    """Founds the network and the chain `a`, and gives the id of its first block, which is final."""
    net.n = validators
    net.found(**options)
    net.register("a"), net.gateway("a")
    return post(net, b"first")["got"]["id"]


def prune(net, limit_s=60):
    net.busy = Producer(net, "busy", 0, (10, 100), interval_ms=20)
    hurry(net, limit_s=limit_s)


@case("landing")
def jump_then_wipe(net):
    block = begin(net)
    if not CONTROL:
        each(Server.clock, net.v, 3 * DAY, False), sleep(66), each(Server.clock, net.v, 0), sleep(3)
    replace_disks(net)
    print("chunks_missing:", [net.ask(v, "/v1/status")["got"]["validator"]["chunks_missing"] for v in net.v])
    return expect(net.ask(net.v[0], f"/v1/blocks/{block}/bundle"), f"the bundle of a block that is {net.now():.0f} s old", 200)


@case("landing")
def start_ahead(net):
    block = begin(net, pace_ms=20)
    each(Server.kill, net.v), each(Server.clock, net.v, 0 if CONTROL else 2 * DAY, False), bring_back(net.v)
    prune(net)
    each(Server.clock, net.v, 0), sleep(3)
    return expect(net.ask(net.v[0], f"/v1/blocks/{block}/bundle"), f"the bundle of a block that is {net.now():.0f} s old", 200)


def age(net, until_s):
    """Time switched off ages nothing, so these cases have a short retention, and wait."""
    prune(net), sleep(max(0, until_s - net.now()))


@case("landing")
def lost_proof(net):
    """A chunk that is left would have repair bring its proof along, so the files must be gone first."""
    net.retention_s = 200
    block = begin(net, pace_ms=20)
    final, files = net.now(), [path for v in net.v for path in v.data.glob("chunks/*")]
    assert files
    # A file goes a whole retention after four periods have passed. Only those count that begin after its slack, of up to a twelfth.
    sleep(net.retention_s / 10), prune(net, limit_s=0.7 * net.retention_s)
    while (left := [path for path in files if path.exists()]) or net.now() < final + 1.3 * net.retention_s:
        assert net.now() < final + 1.9 * net.retention_s, f"not pruned: {left}"
        sleep(1)
    assert net.ask(net.v[0], f"/v1/blocks/{block}/bundle")["status"] == 410
    for victim in [] if CONTROL else net.v:
        victim.wipe(), victim.start()
        assert victim.whole(), f"{victim.name} is not repaired"
    what = f"the proof of a block whose chunks are gone, {net.now() - final:.0f} s after it was final"
    return all([expect(net.ask(v, f"/v1/blocks/{block}/proof"), f"{v.name}: {what}", 200) for v in net.v])


@case("landing")
def final_is_unknown(net):
    net.retention_s = 30
    first = begin(net, pace_ms=20)
    second = post(net, b"second", f"parent={first}&wait=final")["got"]["id"]
    age(net, net.now() + (1.2 if CONTROL else 2.5) * net.retention_s)
    gateway = net.gateways[0]
    gateway.kill(), bring_back([gateway])
    assert net.ask(gateway, "/v1/chains/a")["got"]["final"]["id"] == second
    return all([
        expect(net.ask(gateway, f"/v1/blocks/{second}"), "the status of the chain's final tip", 200, 410),
        expect(net.ask(gateway, f"/v1/blocks/{second}/bundle"), "its bundle", 410),
        expect(net.ask(net.v[0], f"/v1/blocks/{first}"), "the status of its parent, at a validator", 200, 410),
        expect(post(net, b"second", f"parent={first}"), "a retry of its post", 200, 410),
    ])


@case("landing")
def stale(net):
    begin(net, cuttable=[0], clocks_s=0 if CONTROL else 600)
    each(Server.clock, net.v, 0), sleep(2)
    net.v[0].cut(), post(net, b"second"), sleep(40)
    return all([
        expect(net.ask(net.v[0], "/readyz"), "/readyz after 40 s without any peer", 503),
        expect(net.ask(net.v[0], "/v1/chains/a/final/2"), "a block that became final 40 s ago", 503),
    ])


@case("landing")
def step_forward(net):
    begin(net, clocks_s=0 if CONTROL else -20)
    each(Server.clock, net.v, 0), sleep(0.2)  # They were all 20 s slow, and are now right.
    t0, refusal = net.now(), None
    sleep(1.5)
    while (answer := post(net, b"second"))["status"] == 503 and net.now() < t0 + 100:
        refusal = says(answer)
        sleep(0.2)
    print(f"a block due 1.5 s after the step: {says(answer)}, {net.now() - t0:.1f} s after the step; until then: {refusal}")
    return answer["status"] == 200 and net.now() - t0 < 30


@case("long")
def too_slow(net):
    net.n = 4
    net.found()
    try:
        net.register("a", "--fuel", 90 * 10**9, module=str(HERE / "costly.wat"), interval_ms=6000)
        return False
    except RuntimeError as refusal:
        assert "cap on fuel is 80000000000" in str(refusal), refusal
    net.register("a", "--fuel", 2 * 10**9, module=str(HERE / "costly.wat"), interval_ms=6000), net.gateway("a")
    turns, t0 = 10_000_000 if CONTROL else 24_000_000, net.now()
    head = struct.pack("<Q", 1).hex() + "00" * 24
    answer = net.ask(net.gateways[0], f"/v1/chains/a/blocks?head={head}", struct.pack("<I", turns))
    print("the post:", says(answer))
    while net.now() < t0 + 75 and answer["got"]["stage"] not in ("final", "refused"):
        answer = net.ask(net.gateways[0], f"/v1/blocks/{answer['got']['id']}?wait_ms=5000")
    print(f"after {net.now() - t0:.0f} s:", says(answer), "waiting for", answer["got"]["waiting_for"])
    if answer["got"]["stage"] != "final":
        cheap = net.ask(net.gateways[0], f"/v1/chains/a/blocks?parent={rules.ZERO}", bytes(4))
        return expect(cheap, "a cheap block in its place", 200)
    return True


@case("long")
def slow_backers(net):
    """All validators are paused 94% of the time. A block that overruns its declared time must end all the same, and the owner can
    then replace it (bug 31). If it declares enough, the pauses are not held against it, and it is final once they are over."""
    net.n = 4
    net.found()
    for chain in "ab":
        net.register(chain, "--fuel", 2 * 10**9, "--cpu-ms", 4000, module=str(HERE / "costly.wat"), interval_ms=6000)
    (net.folder / "dear").write_bytes(struct.pack("<I", 24_000_000)), (net.folder / "cheap").write_bytes(bytes(4))
    submit = lambda *block: net.cli("submit", *block, "--key", "a.key", "--head", struct.pack("<Q", 1).hex() + "00" * 24, timeout=120)

    def under_pauses(for_s, *block):
        answers, until = [], net.now() + for_s
        delivery = net.thread(lambda: answers.append(submit(*block)))
        while delivery.is_alive() and net.now() < until and not CONTROL:
            sleep(0.04), each(Server.pause, net.v), sleep(0.6), each(Server.resume, net.v)
        delivery.join()
        [ending] = answers
        print(f"{block}, after {ending['t'] - ending['t0']:.0f} s: exit {ending['code']}, {ending['got']}, {ending['said']}")
        return ending

    ending = under_pauses(120, "a", "dear", "--cpu-ms", 1)
    if ending["code"] in (0, None) or "ran for too long at more than a third" not in f"{ending['got']} {ending['said']}":
        return False
    change = net.cli("chain", "limits", "a", "--fuel", 10**9, "--from", 1, "--key", "owner.key")
    cheap = submit("a", "cheap")
    print(f"the owner's new limits: exit {change['code']}; a cheap block in its place: exit {cheap['code']}, {cheap['got']}")
    is_first = lambda it: it["code"] == 0 and (it["got"]["number"], it["got"]["stage"]) == (1, "final")
    return change["code"] == 0 and is_first(cheap) and is_first(under_pauses(60, "b", "dear"))


@case("alone")
def costly(net, chains=4):
    net.checkers = 1
    net.found({5: ["back-invalid"], 6: ["back-invalid"]})
    names = [f"costly{i}" for i in range(chains)]
    for name in names:
        net.register(name, module=str(HERE / "costly.wat"), interval_ms=6000)
    until = net.now() + 14
    each(lambda name: costly_chain(net, name, until, 1000 if CONTROL else 12_000_000), names)
    for _ in range(60):
        sleep(1)
        tips = [net.ask(net.v[0], f"/v1/chains/{name}")["got"] for name in names]
        if all(tip["included"] == tip["final"] for tip in tips):
            return True
    print("60 s after the last inclusion, final of included:", *(f"{tip['final']['number']}/{tip['included']['number']}" for tip in tips))
    print("lag_s:", net.ask(net.v[0], "/v1/status")["got"]["lag_s"])
    return False


@case("long", open_bug=85)
def expiry_after_an_outage(net):
    """The first form of `final_is_unknown`: 52 hours pass with everything switched off (P41)."""
    block = begin(net, pace_ms=20)
    net.skip((20 if CONTROL else 52) * 3600), bring_back(net.v + net.gateways)
    prune(net)
    return expect(net.ask(net.gateways[0], f"/v1/blocks/{block}/bundle"), f"a bundle after {net.now() / 3600:.0f} hours", 200 if CONTROL else 410)


@case("long")
def lost_ruling(net):
    """An invalid block's ruling outlives its chunks, also if every disk is replaced (P37, P42)."""
    net.retention_s = 170
    net.found({i: ["back-invalid"] for i in (5, 6)}, pace_ms=20)
    net.register("a")
    (net.folder / "bundle").write_bytes(b"\0\0forged")
    block = net.cli("submit", "a", "bundle", "--key", "a.key", "--head", "ab" * 32, "--backers", "5,6")["got"]["id"]
    assert net.ask(net.v[0], f"/v1/blocks/{block}/ruling?wait_ms=20000")["got"]["ruling"]["kind"] == "invalid"
    ruled = net.now()
    age(net, ruled + 1.25 * net.retention_s)
    if not CONTROL:
        replace_disks(net)
    assert net.now() < ruled + 1.95 * net.retention_s
    return expect(net.ask(net.v[0], f"/v1/blocks/{block}/ruling"), f"its ruling, {net.now() - ruled:.0f} s of {2 * net.retention_s} s later", 200)


def store(net, header, bundle):
    """Gives the id in the backers' certificate."""

    def hand_in(v):
        request = urllib.request.Request(f"http://{net.host}:{v.port}/v1/hand-in?backers=0,1", bundle, {"lattice-header": signer.signed(net, header)})
        return json.loads(urllib.request.urlopen(request, timeout=40).read().splitlines()[-1])

    return next(it["saved"] for it in at_once(hand_in, net.v[:2]) if "saved" in it)["backings"][0]["body"]["block"]


@case("long")
def old_chunks(net):
    """A block is saved twice. Then each validator in turn gets back its chunks from between the two, which fences nobody (P2, P60)."""
    net.retention_s = 150
    first = begin(net, pace_ms=20)
    net.busy = Producer(net, "busy", 0, (10, 100), interval_ms=20)
    header = net.ask(net.v[0], f"/v1/blocks/{first}")["got"]["header"] | dict(number=3, parent="ab" * 32)  # So it is never included.
    save = lambda: store(net, header, b"\0\0first")
    block = save()
    hurry(net, 10**6, limit_s=0.7 * net.retention_s)
    for v in net.v:
        v.copy_disk()
    again = net.now()
    assert save() == block
    for v in net.v:
        v.kill()
        if not CONTROL:
            shutil.rmtree(v.data / "chunks"), shutil.rmtree(v.data / "chunks-bounds")
            for name in ("chunks", "chunks-bounds"):
                (v.home / "copy" / name).rename(v.data / name)
        v.start()
        assert v.whole(), f"{v.name} is not repaired"
    hurry(net, 10**6, limit_s=again + 0.95 * net.retention_s - net.now())
    assert net.now() < again + net.retention_s
    return expect(net.ask(net.v[0], f"/v1/blocks/{block}/bundle"), f"its bundle, {net.now() - again:.0f} s of {net.retention_s} s after the second saving", 200)


@case("long")
def slow_start(net):
    """One of a bare quorum of 16 starts during a stall, with a clock that is two minutes slow (P64)."""
    begin(net, 16, pace_ms=200)
    each(Server.kill, net.v[11:]), sleep(10), net.v[0].kill(), sleep(20)
    net.v[0].clock(0 if CONTROL else -120), net.v[0].start()
    t0 = net.now()
    while (answer := post(net, b"second"))["status"] == 503 and net.now() < t0 + 60:
        sleep(0.2)
    return expect(answer, f"a block, {net.now() - t0:.0f} s after the quorum was back", 200) and net.now() < t0 + 60


@case("long", open_bug=36)
def two_wiped(net):
    """Two of four disks are lost at once, and all four validators run again (P59, P65)."""
    begin(net)
    victims = net.v[: 1 if CONTROL else 2]
    each(Server.wipe, victims), bring_back(victims)
    print("modes:", [net.ask(v, "/v1/status")["got"]["validator"]["mode"] for v in net.v])
    return expect(post(net, b"second"), "a block after that", 200)


@case("long", open_bug=2184)
def restart_of_mended_disks(net):
    """Each validator loses files and is whole again. After a restart of all, a post is soon taken (P65; bug 2184)."""
    parent = begin(net)
    for victim in [] if CONTROL else net.v:
        victim.remove("chunks", "archive"), sleep(5)
        assert victim.whole()
    net.skip(0), each(Server.start, net.v + net.gateways), sleep(16)
    answer = post(net, b"second", f"parent={parent}")
    assert answer["status"] == 200 or "whole disks" in answer["got"]["detail"], answer
    return expect(answer, "a post 16 s after the start", 200)


@case("landing")
def unreadable_start(net):
    """Three of four start while no read of their disks works, and then the disks are sound again (P57, P58)."""
    begin(net)
    victims = net.v[1:]
    each(Server.kill, victims), each(Server.disk, victims, "sound" if CONTROL else "reads_fail")
    each(Server.start, victims), sleep(6)
    each(Server.disk, victims, "sound"), bring_back(victims)
    print("modes:", [net.ask(v, "/v1/status")["got"]["validator"]["mode"] for v in net.v])
    return expect(post(net, b"second"), "a block after that", 200)


@case("landing")
def unread_list(net):
    """No chunk can be read after a restart. A list without the saved block would let a gateway sign its sibling (P53, P60)."""
    net.n = 4
    net.found(), net.register("a", "--burst", 1, interval_ms=86_400_000), sleep(2)
    for number in (1, 2):  # The second waits for the chain's rate.
        (net.folder / "bundle").write_bytes(b"\0\0block %d" % number)
        block = net.cli("submit", "a", "bundle", "--key", "a.key", "--backers", "0,1")["got"]["id"]
        sleep(3)
    for v in net.v:
        v.kill(), v.disk("sound" if CONTROL else "chunk_reads_fail"), v.start(), sleep(3)
    sleep(15)
    lists = [net.ask(v, "/v1/chains/a/held?after=1") for v in net.v]
    print("the lists:", [(e["status"], len(e["got"])) for e in lists], "and the saved block:", block)
    return all(e["status"] == 503 or e["got"] for e in lists)


@case("long")
def doors(net):
    """Keys that others can read, a gateway's token, second processes, and other versions (P30, P56, P66, P68)."""
    begin(net)
    v, gateway = net.v[0], net.gateways[0]
    contents = lambda: {path: path.read_bytes() for path in gateway.data.rglob("*") if path.is_file()}

    def refused(what, command, *words):
        done = subprocess.run(command, capture_output=True, text=True, timeout=30)
        print(f"{what}: {done.returncode} {done.stderr.strip()[-200:]}")
        return done.returncode == 1 and all(word in done.stderr for word in words)

    def changed(path, change, *refusal):
        old = path.read_text()
        path.write_text(change(old))
        before = contents()
        held = refused(*refusal) and contents() == before
        path.write_text(old)
        return held

    held = [refused("a second validator", v.command, "another process"), refused("a second gateway", gateway.command[:-1] + [f"{net.host}:18299"])]
    v.kill(), gateway.kill()
    held.append(refused("a port in use", gateway.command[:-1] + [f"{net.host}:{net.v[1].port}"], "in use"))
    held.append(refused("a public gateway without a token", gateway.command[:-1] + ["0.0.0.0:0", "--no-token"], "token"))
    for key, server in ((v.home / "validator.key", v), (net.folder / "a.key", gateway)):
        key.chmod(0o644), held.append(refused("a key that others can read", server.command, key.name)), key.chmod(0o600)
    newer = lambda text: json.dumps({**json.loads(text), "version": 77})
    held += [changed(v.home / name, newer, f"{name} of version 77", v.command, "77") for name in ("genesis.json", "validator.key")]
    held.append(changed(gateway.data / "owner", lambda text: "77 " + text.split(" ", 1)[1], "a gateway's disk of version 77", gateway.command, "77"))
    bring_back([v, gateway])
    held.append(expect(post(net, b"second"), "a block after all that", 200))
    paths = net.ask(gateway, "/openapi.json")["got"]["paths"]
    gateway.kill(), gateway.env.update(LATTICE_GATEWAY_TOKEN="a-token-of-sufficient-length"), gateway.start(), sleep(3)
    for path, methods in paths.items():
        answer = net.ask(gateway, path.format(name="a", to="a", id=rules.ZERO, number=1), b"\0\0" if "post" in methods else None)
        held.append(expect(answer, f"{path} without the token", *((200, 503) if path in ("/healthz", "/readyz") else (401,))))
    return all(held)


@case("long")
def devnet(net):
    """Each signal stops all of a devnet's processes, and it resumes with what was final (P81)."""
    command = [*TIED, LATTICE, "devnet", "--validators=4", "--toy-chains=0", "--chain=a=examples/checksum.wat", f"--dir={net.folder}/net"]
    notice, held = net.folder / "net/devnet.json", []
    for number, how in enumerate((signal.SIGINT, signal.SIGTERM, signal.SIGKILL, signal.SIGTERM), 1):
        notice.unlink(missing_ok=True)
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        while not notice.exists():
            assert process.poll() is None
            sleep(0.1)
        listed = json.loads(notice.read_text())
        block = json.load(urllib.request.urlopen(listed["chains"]["a"]["gateway"] + "/v1/chains/a/blocks?wait=final", b"hello", 70))
        process.send_signal(how), process.wait(20), sleep(2)
        left = [v["pid"] for v in listed["validators"] if os.path.exists(f"/proc/{v['pid']}/exe")]
        print(f"block {block['number']} is {block['stage']}; left after {how.name}: {left}")
        held.append((block["number"], block["stage"], left) == (number, "final", []))
    return all(held)


@case("long")
def manners(net):
    """Requests that cannot be parsed get problem documents, and the doctor fails a fenced validator (P46, P83; bugs 159 and 160)."""
    begin(net)
    heads = [b"nonsense", b"GET /%s HTTP/1.1" % (b"a" * 70000), b"GET / HTTP/1.1\r\nno colon", b"GET / HTTP/1.1" + b"\r\na: b" * 300, b"POST / HTTP/1.1\r\nContent-Length: -1"]
    held = []

    def send(connection, head):
        connection.sendall(head + b"\r\n\r\n")
        (answer := http.client.HTTPResponse(connection)).begin()
        return answer.status, answer.read()

    for server in (net.v[0], net.gateways[0]):
        for head, is_first in [(head, is_first) for head in heads for is_first in (True, False)]:
            with socket.create_connection((net.host, server.port), 10) as connection:
                assert is_first or send(connection, b"GET /v1/status HTTP/1.1\r\nHost: a")[0] == 200
                status, body = send(connection, head)
            print(f"{server.name}, {head[:32]}: {status} {body[-90:]}")
            held.append(status >= 400 and b'"code"' in body)

    def doctor():
        done = subprocess.run([LATTICE, "doctor", "--config", net.v[0].home / "config.toml"], capture_output=True, text=True, timeout=60)
        print("the doctor:", done.returncode, *(line for line in done.stdout.splitlines() if "votes" in line))
        return done.returncode

    held.append(doctor() == 0)
    each(Server.wipe, net.v[:2]), each(Server.start, net.v[:2]), sleep(5)
    return all(held) and doctor() == 1
