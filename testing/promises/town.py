"""A small network of version 4 with one of everything that must cross an upgrade: a queue, messages, an archive
and two ledgers. Run as a script, it has that release's programs write `golden/release-4/town.tar.xz`."""

import json
import shutil
import sys
import tarfile
import time
from functools import partial
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
import releases  # noqa: E402
from acts import each  # noqa: E402
from check import new_folder  # noqa: E402
from kept_mail_cases import change_validators, remit, says, two_banks  # noqa: E402
from mail_cases import Bank  # noqa: E402
from net import Net, Server  # noqa: E402
from pages import keep_archive  # noqa: E402
from postman import Chain, head_after, sending, until  # noqa: E402
from upgrade_cases import Sender, post  # noqa: E402

RECORDING = releases.ROOT / "golden/release-4/town.tar.xz"
# Gateways keep their validators' addresses under a checksum. No other case draws this one.
RECORDED_HOST = "127.251.0.4"
QUEUED = 5


def payload(number: int) -> bytes:
    return b"payment %d" % number


def settle(net: Net) -> dict[str, Any]:
    """Gives what the teams know. The bank's gateway is then down with a queue, which its slow rate has kept."""
    shop, bank = Chain(net, "shop", "bank"), Chain(net, "bank", "", "--burst", 1, every_ms=60_000)
    keep_archive(bank.gateway)
    east, west = two_banks(net)
    blocks = [post(bank, sending([("shop", payload(0))]), "&wait=final")]
    first = shop.make(b"", until("it has come", lambda: shop.peer("bank").get("ready") and "take=bank:1"))
    says(east, 0, *remit("bob.key", 250))
    until("it has come", lambda: west.chain.peer("east").get("ready"))
    says(west, 0, "receive")
    says(east, 0, *remit("bob.key", 30))
    until("it is archived", (bank.gateway.home / "archive/final/0/1.json").exists)
    blocks += [post(bank, sending([("shop", payload(number + 1))]), "") for number in range(QUEUED)]
    bank.gateway.kill()
    assert list(bank.gateway.data.glob("queue/*")), "no queue is left, so this shows too little"
    return dict(bundles={block: bundle.hex() for block, bundle in blocks}, head=first["head"])


class KnownChain(Chain):
    def __init__(self, net: Net, name: str) -> None:
        self.net, self.name = net, name
        [self.gateway] = [it for it in net.gateways if it.chain == name]


class KnownBank(Bank):
    def __init__(self, net: Net, name: str) -> None:
        self.net, self.name, self.chain = net, name, KnownChain(net, name)
        self.at = "--chain", name, "--gateway", f"http://{net.host}:{self.chain.gateway.port}"


class KnownSender(Sender):
    def __init__(self, net: Net, known: dict[str, Any]) -> None:
        self.chain = KnownChain(net, "bank")
        self.bundles = {block: bytes.fromhex(bundle) for block, bundle in known["bundles"].items()}
        self.payloads = [payload(number) for number in range(len(self.bundles))]


def expect_all(net: Net, known: dict[str, Any], genesis: Path, validator: Server) -> Sender:
    """The gateways run this release by now. Nothing is lost, nothing comes twice, and every chain goes on."""
    bank, shop = KnownSender(net, known), KnownChain(net, "shop")
    east, west = KnownBank(net, "east"), KnownBank(net, "west")
    faster = net.cli("chain", "limits", "bank", "--interval-ms", 200, "--key", "registrar.key", genesis=genesis)
    assert faster["code"] == 0, faster
    bank.chain.insist(f"/final/{len(bank.bundles)}?wait_ms=60000")
    bank.send()
    bank.expect_all_everywhere(genesis, validator, 4)
    until("all have come", lambda: shop.peer("bank")["ready"] == len(bank.payloads) - 1)
    taken = [("bank", number, it) for number, it in enumerate(bank.payloads)][1:]
    assert shop.make(b"")["head"] == head_after(known["head"], taken, b"")
    says(east, 0, *remit("bob.key", 4))
    until("both have come", lambda: west.chain.peer("east")["ready"] == 2)
    says(west, 0, "receive")
    assert east.command("balance", "ann.key")["balance"] == Bank.FUNDS - 284
    assert west.command("balance", "bob.key")["balance"] == Bank.FUNDS + 284
    return bank


def has_a_snapshot(server: Server) -> bool:
    server.net.ask(server, "/v1/status")  # It makes a relay block.
    return any(server.data.glob("log-snapshots/*"))


def record() -> None:
    """It is in its second epoch, and the first one's validators are gone."""
    net = Net(new_folder(), "town", validators=4)
    net.host, net.program = RECORDED_HOST, str(releases.programs(4) / "lattice")
    try:
        net.found()
        first = list(net.v)
        second = list(change_validators(net, dict(enumerate(first)), [0, 1, 2, 3], 2).values())
        known = settle(net)
        for server in second:
            until("it has a snapshot", partial(has_a_snapshot, server))
        each(Server.kill, net.v + net.gateways)
    finally:
        net.stop()
    for it in [*(it.home for it in first), net.folder / "shared", *net.folder.glob("v?e2/*/compiled")]:
        shutil.rmtree(it)
    for it in [net.folder / "faults.so", net.folder / "record.jsonl", *net.folder.glob("*/log")]:
        it.unlink()
    servers = [[it.name, it.port, it.chain, it.data.name, it.command[1:]] for it in second + net.gateways]
    known |= dict(servers=servers, folder=str(net.folder), time_s=int(time.time()) + 1)
    (net.folder / "known.json").write_text(json.dumps(known))
    with tarfile.open(RECORDING, "w:xz") as archive:
        archive.add(net.folder, ".")
    shutil.rmtree(net.folder)


def unpack(net: Net) -> dict[str, Any]:
    """Gives `net` the recording's servers, stopped, with their clocks a minute after that."""
    shutil.unpack_archive(RECORDING, net.folder)
    known: dict[str, Any] = json.loads((net.folder / "known.json").read_text())
    for it in [*net.folder.glob("*/config.toml"), *net.folder.glob("*/data/archive-path")]:
        it.write_text(it.read_text().replace(known["folder"], str(net.folder)))
    net.build_faults()
    net.host, net.skipped_s = RECORDED_HOST, known["time_s"] + 60 - int(time.time())
    for name, port, chain, data, words in known["servers"]:
        command = [net.program, *(it.replace(known["folder"], str(net.folder)) for it in words)]
        server = Server(net, name, port, net.folder / name, command)
        server.chain, server.data = chain, server.home / data
        (server.home / "log").touch()
        server.clock(0)
        (net.gateways if chain else net.v).append(server)
    return known


if __name__ == "__main__":
    record()
