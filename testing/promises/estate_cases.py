"""What a revived epoch keeps of the one before, and a `migrate join` that must be repeated. cases.py runs them."""

import shutil
import signal
import subprocess
from typing import Any

from acts import each
from net import LATTICE, Net, Server, at_once, rules
from patience import settled_answer
from postman import until
from registry import case
from revivers import join, meeting, must_migrate, revive


def stop_with_blocks(net: Net, size: int = 20_000) -> dict[str, str]:
    """Gives the hash of each final block's bundle, by id. The last one's proof is in a.json."""
    net.n, blocks, roots = 4, {}, []
    net.found()
    net.register("a")
    for _ in range(3):
        recipe = rules.recipe(net.rng, size, most_work=1)
        (net.folder / "bundle").write_bytes(rules.bundle(recipe))
        (net.folder / "a.json").unlink(missing_ok=True)
        done = net.cli("submit", "a", "bundle", "--key", "a.key", "--proof", "a.json")
        blocks[done["got"]["id"]] = rules.sha256(recipe)
        roots.append(bytes.fromhex(done["got"]["header"]["chunk_root"]))

    def has_every_chunk(validator: Server) -> bool:
        disk = b"".join(it.read_bytes() for it in validator.data.glob("chunks/*"))
        return all(root in disk for root in roots)

    for validator in net.v:
        # Three are enough to save a block, and the fourth may get its chunk only by repair.
        until("it has every chunk", lambda it=validator: has_every_chunk(it))
        until("it has the ruling", lambda it=validator: net.ask(it, "/v1/chains/a/final/3")["status"] == 200)
    each(lambda it: it.kill(signal.SIGTERM), net.v)
    return blocks


def until_ready(net: Net, server: Server) -> None:
    until(f"{server.name} is ready", lambda: net.ask(server, "/readyz")["status"] == 200, 95)


def start_all(net: Net) -> None:
    each(Server.start, net.v)
    assert all(it.whole() for it in net.v)


def bundles(net: Net, server: Server, blocks: dict[str, str]) -> dict[str, Any]:
    return {block: settled_answer(net, server, f"/v1/blocks/{block}/bundle").get("sha256") for block in blocks}


@case("landing")
def revived_disks_are_replaced(net: Net) -> bool:
    """Bugs 4014 and 4027. Two disks lack their data at the revival. Once they are ready, the other two lose theirs."""
    blocks = stop_with_blocks(net)
    lacking, holders = net.v[:2], net.v[2:]
    each(lambda it: it.lose("chunks", "archive"), lacking)
    revive(net, net.v)
    holders[0].damage("flip", "estate/index", flips=1)
    each(Server.start, net.v[:3])

    def status() -> Any:
        return net.ask(lacking[0], "/v1/status")["got"] or {}

    until("the successor runs", lambda: status().get("height", 0) > 20 and status().get("synced"))
    assert status()["validator"]["chunks_missing"] and net.ask(lacking[0], "/readyz")["status"] == 503
    holders[1].start()
    for validator in lacking:
        until_ready(net, validator)
    holders[0].wipe(), holders[1].lose("estate")
    each(Server.start, holders), until_ready(net, holders[0])
    assert (holders[0].data / "estate/records").stat().st_size > 3 * 10_000, "it is ready without its chunks"
    finals = [settled_answer(net, holders[0], f"/v1/chains/a/final/{number}")["got"] for number in (1, 2, 3)]
    return [it["ruling"]["block"] for it in finals] == list(blocks) and bundles(net, holders[0], blocks) == blocks


@case("landing")
def revived_validators_move(net: Net) -> bool:
    """Bug 4021. In the end nobody is where the genesis says."""
    blocks = stop_with_blocks(net)
    revive(net, net.v)
    start_all(net)
    for validator in net.v:
        config, api = validator.home / "config.toml", validator.port
        places = "--validator", f"{net.host}:{api + 2900}", "--api", f"http://{net.host}:{api + 3000}"
        net.must("move", "--config", config, *places)
        for port in (api, api - 100):
            config.write_text(config.read_text().replace(f":{port}", f":{port + 3000}"))
        validator.kill(signal.SIGTERM)
        validator.port += 3000
        validator.start()
        until_ready(net, validator)
    return all(bundles(net, it, blocks) == blocks for it in net.v)


@case("landing")
def revived_without_proofs_or_chunks(net: Net) -> bool:
    """Bugs 4030 and 3032. What every disk has lost within its day is not denied, nor given an earlier stage."""
    blocks = stop_with_blocks(net)
    for validator in net.v:
        validator.lose("archive", "log-blocks", "quick-votes")
    must_migrate(net, "prove", "--genesis", net.genesis, "--folder", meeting(net), "a.json")
    revive(net, net.v)
    start_all(net)

    def cannot_tell(path: str, why: str) -> None:
        def is_said(validator: Server) -> bool:
            answer = net.ask(validator, path)
            assert answer["status"] in (0, 429, 503), answer
            return why in (answer["got"] or {}).get("detail", "")

        for validator in net.v:
            until(f"{validator.name} says why", lambda it=validator: is_said(it))

    first, _, last = blocks
    cannot_tell(f"/v1/blocks/{first}", "it may be final")
    gateway = net.gateway("a")
    assert bundles(net, gateway, blocks) == blocks
    each(Server.kill, net.v), each(lambda it: it.lose("estate"), net.v[1:])
    start_all(net)
    for block in (first, last):
        cannot_tell(f"/v1/blocks/{block}/bundle", "too few of its chunks")
    return bool(net.ask(gateway, f"/v1/blocks/{first}/bundle")["status"] == 503)


@case("landing")
def join_after_a_full_disk(net: Net) -> bool:
    """Bug 4015. Two of four run out of room. The successor is then revived in turn, before its first relay block."""
    blocks, options = stop_with_blocks(net, 60_000), ("--folder", meeting(net))

    def first_try(validator: Server) -> subprocess.CompletedProcess[str]:
        limit = 'trap "" XFSZ; ulimit -f 80' if validator in net.v[:2] else ":"
        words = LATTICE, "migrate", "join", "--config", validator.home / "config.toml", *options
        return subprocess.run(["bash", "-c", f'{limit}; exec "$@"', "-", *words], capture_output=True, text=True)

    tries = at_once(first_try, net.v)
    assert [(it.returncode, "cannot copy" in it.stderr) for it in tries] == [(1, True)] * 2 + [(0, False)] * 2, tries
    shutil.rmtree(net.v[0].home / "data-epoch-2")
    told = [join(net, net.v[0], *options), join(net, net.v[1], *options, "--data", net.folder / "larger")]
    assert all((net.folder / it["data"] / "log-record").exists() for it in told), "fenced"

    for validator in net.v[:2]:
        validator.start()
        until("it runs", lambda it=validator: net.ask(it, "/v1/status")["status"] == 200)
    each(Server.kill, net.v)
    account, _ = revive(net, net.v, folder="again")
    assert account["tips"]["a"] == [3, list(blocks)[2]], account
    start_all(net)
    net.must("change", "status", "--genesis", net.genesis, "--save", "saved.json")  # Bug 4040.
    assert net.cli("submit", "a", "bundle", "--key", "a.key", genesis="saved.json")["got"]["number"] == 4
    assert bundles(net, net.v[0], blocks) == blocks

    # Bug 4240. These are as if founded without their old disks.
    each(Server.kill, net.v), each(lambda it: it.lose("estate"), net.v)
    each(lambda it: join(net, it, "--folder", meeting(net, "again")), net.v[:2])
    each(Server.start, net.v)
    return bundles(net, net.v[0], blocks) == blocks
