#!/usr/bin/env python3
"""Has an earlier release's own programs make the vectors in `golden/release-N`. Give N. It is run once for each release."""

import shutil
import sys
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
import releases  # noqa: E402
from check import new_folder  # noqa: E402
from kept_mail_cases import change_validators, hand_over  # noqa: E402
from net import Net, Server  # noqa: E402
from postman import Chain, sending, until  # noqa: E402


def get(server: Server, path: str) -> bytes:
    with urllib.request.urlopen(f"http://{server.net.host}:{server.port}{path}", timeout=30) as answer:
        return bytes(answer.read())


def give_orders(net: Net) -> None:
    """Each chain is left with another kind of change under way."""
    orders = {
        "upgraded": ("upgrade", net.module(2), "--key", "owner.key"),
        "scheduled": ("upgrade", net.module(3), "--from", "9", "--key", "owner.key"),
        "cut": ("limits", "--bundle-bytes", "3000", "--key", "registrar.key"),
        "suspended": ("suspend", "--key", "registrar.key"),
    }
    for name, (verb, *words) in orders.items():
        net.register(name, interval_ms=6000)
        net.must("chain", verb, name, *words, "--genesis", net.genesis)


def record(net: Net) -> dict[str, bytes]:
    net.found()
    give_orders(net)
    bank, shop, old = Chain(net, "bank", ""), Chain(net, "shop", ""), net.v[0]
    bank.make(sending([("shop", b"payment")]))
    letter = bank.insist("/outbox/shop?after=0").body
    files = {
        "genesis.json": Path(net.genesis).read_bytes(),
        "proof.json": bank.insist("/final/1").body,
        "chains.json": get(old, "/v1/chains"),
        "chain-proof.json": get(old, "/v1/chains/upgraded/proof?hint=true"),
    }
    new = change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 4], 2)[0]
    files |= {"handover": get(old, "/v1/change/handover"), "next.genesis.json": get(new, "/v1/genesis")}
    # Once the old epoch's proofs no longer count, a letter rests on a proof of its sender's tip.
    until("the letter is renewed", lambda: bank.insist("/outbox/shop?after=0").body != letter, 200)
    assert hand_over(bank, shop, 0) == [b"payment"]
    taken = shop.make(b"")
    return files | {"next.proof.json": shop.insist("/final/1").body, "next.bundle": get(shop.gateway, f"/v1/blocks/{taken['id']}/bundle")}


def main() -> None:
    version = int(sys.argv[1])
    net = Net(new_folder(), "release", validators=4, retention_s=30)
    net.program = str(releases.programs(version) / "lattice")
    try:
        files = record(net)
    finally:
        net.stop()
    shutil.rmtree(net.folder)
    (folder := releases.ROOT / f"golden/release-{version}").mkdir()
    for name, data in files.items():
        (folder / name).write_bytes(data)


if __name__ == "__main__":
    main()
