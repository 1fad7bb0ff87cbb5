"""Cases in which no lost disk may lose a final message. cases.py runs them."""

import json
import subprocess
from time import sleep
from urllib.request import urlopen

from acts import bring_back, each
from kept_mail_cases import begin, change_validators, hand_over, outlast, two_banks
from mail_cases import is_sound
from net import LATTICE, Net, Server
from postman import POSTMAN, Chain, sending, until
from registry import case

LARGE = 250_000


class Plain(Chain):
    """Its gateway has the default options, and may start later."""

    def __init__(self, net: Net, name: str, has_a_gateway: bool = True):
        net.register(name, module=POSTMAN, interval_ms=6000)
        self.net, self.name = net, name
        if has_a_gateway:
            self.gateway = net.gateway(name)


def follow(chain: Chain, senders: str) -> None:
    chain.gateway.kill()
    chain.gateway.command += ["--senders", senders]
    bring_back([chain.gateway])


def waiting(chain: Chain) -> list[bytes]:
    return [bytes.fromhex(it["payload"]) for it in chain.insist("/inbox").json()["messages"]]


def take_all(chain: Chain, sender: str, count: int) -> list[bytes]:
    """In final blocks, with no import."""
    taken: list[bytes] = []
    while len(taken) < count:
        some = until(f"message {len(taken)} is ready", lambda: waiting(chain), 30)
        chain.make(b"", f"take={sender}:{len(some)}")
        taken += some
    return taken


def replace_disk(server: Server) -> None:
    server.wipe()
    server.start()
    assert server.whole(), server.name


def metric(chain: Chain, name: str) -> float:
    with urlopen(f"http://{chain.net.host}:{chain.gateway.port}/metrics", timeout=10) as answer:
        lines = answer.read().decode().splitlines()
    [value] = [line.split()[1] for line in lines if line.startswith(f"gateway_{name} ")]
    return float(value)


@case("landing")
def payment_outlives_a_disk(net: Net) -> bool:
    """The sender's gateway gets a new disk once the bundle has expired. All options are the default (P113)."""
    begin(net, 10, None)
    bank, shop = Plain(net, "bank"), Plain(net, "shop")
    bank.make(sending([("shop", b"pay 100")]))
    outlast(net, bank.make(b"a later block"))
    replace_disk(bank.gateway)
    bank.make(sending([("shop", b"pay 200")]))
    follow(shop, "bank")
    until("both can be taken", lambda: waiting(shop) == [b"pay 100", b"pay 200"], 30)
    return bool(is_sound(net))


@case("long")
def each_disk_in_turn(net: Net) -> bool:
    """Every disk is lost in turn, each after the newest bundle has expired, and the receiver has no gateway (P113)."""
    begin(net, 6, None)
    bank, shop = Plain(net, "bank"), Plain(net, "shop", has_a_gateway=False)
    payments = [b"payment %d" % number for number in range(len(net.v) + 1)]
    for payment, server in zip(payments, [*net.v, bank.gateway], strict=True):
        outlast(net, bank.make(sending([("shop", payment)])))
        replace_disk(server)
    shop.gateway = net.gateway("shop", options=["--senders", "bank"])
    until("all can be taken", lambda: waiting(shop) == payments, 30)
    replace_disk(shop.gateway)
    assert take_all(shop, "bank", len(payments)) == payments

    def are_forgotten() -> bool:
        return all(net.ask(v, "/v1/chains/bank/untaken")["got"] == {} for v in net.v)

    until("validators keep them no longer", are_forgotten, 30)
    return bool(is_sound(net))


@case("landing")
def outbox_on_a_new_disk(net: Net) -> bool:
    """A sender's outbox passes over no message that validators keep, and `submit` takes one too (P304)."""
    begin(net, 10, None)
    bank, shop = Plain(net, "bank"), Plain(net, "shop")
    net.register("mall", module=POSTMAN, interval_ms=6000)
    outlast(net, bank.make(sending([("shop", b"first"), ("mall", b"only")])))
    replace_disk(bank.gateway)
    bank.make(sending([("shop", b"second")]))
    assert waiting(shop) == [], "a stranger's message is offered"
    assert hand_over(bank, shop, 0)[0] == b"first"
    (net.folder / "body").write_bytes(b"body")
    block = net.cli("submit", "mall", "body", "--key", "a.key", "--senders", "bank")["got"]
    return b"only" in bank.insist(f"/v1/blocks/{block['id']}/bundle").body and bool(is_sound(net))


@case("long")
def messages_cross_epochs_alone(net: Net) -> bool:
    """No gateway runs while all validators are replaced, twice, and the old ones' disks are lost (P113)."""
    begin(net, 10, None)
    bank, shop = Plain(net, "bank"), Plain(net, "shop", has_a_gateway=False)
    outlast(net, bank.make(sending([("shop", b"expired")])))
    bank.make(sending([("shop", b"fresh")]))
    bank.gateway.wipe()
    validators = dict(enumerate(net.v))
    for epoch in (2, 3):
        old, members = validators, list(range(4 * epoch - 4, 4 * epoch))
        validators = change_validators(net, old, members, epoch)
        until("all is inherited", lambda: all(net.ask(v, "/v1/change/inherited")["got"] is True for v in net.v[-4:]))
        each(Server.wipe, old.values())
    sleep(12)  # The old epochs' proofs count for the retention at most.
    replace_disk(validators[8])
    (net.folder / "genesis.json").write_bytes((validators[8].home / "genesis.json").read_bytes())
    shop.gateway = net.gateway("shop", options=["--senders", "bank"])
    return take_all(shop, "bank", 2) == [b"expired", b"fresh"]


@case("landing")
def beyond_the_validators_room(net: Net) -> bool:
    """A dead receiver crowds out no other. The sender sees what validators do not keep, and a receiver that
    does not follow it keeps that (P113)."""
    begin(net, 10, 1)
    bank, shop = Plain(net, "bank"), Plain(net, "shop")
    mall = Plain(net, "mall", has_a_gateway=False)
    large = [bytes([number]) * LARGE for number in range(6)]
    bank.make(sending(("shop", it) for it in large))
    outlast(net, bank.make(sending([("mall", b"small")])))
    until("the sender sees it", lambda: bank.peer("shop").get("only_copy") == 2, 30)
    assert metric(bank, "only_copy_messages") == 2 and "only_copy" not in bank.peer("mall")
    assert metric(shop, "spare_letter_bytes") > 6 * LARGE and waiting(shop) == []
    bank.gateway.wipe()
    follow(shop, "bank")
    mall.gateway = net.gateway("mall", options=["--senders", "bank"])
    assert take_all(shop, "bank", 6) == large and take_all(mall, "bank", 1) == [b"small"]
    until("no spare letter is left", lambda: not list(shop.gateway.data.glob("mail/spare/*")), 30)
    bring_back([bank.gateway])
    return bool(is_sound(net))


@case("landing")
def damaged_depots(net: Net) -> bool:
    """Running validators mend their files of untaken messages from each other (P113)."""
    begin(net, 10, None)
    bank, shop = Plain(net, "bank"), Plain(net, "shop", has_a_gateway=False)
    outlast(net, bank.make(sending([("shop", b"payment")])))
    bank.gateway.wipe()

    def files() -> list[bytes]:
        return [it.read_bytes() for v in net.v for it in v.data.glob("untaken/bank.????????")]

    for v, how in zip(net.v, ["flip", "delete", "cut", "zero"], strict=True):
        v.damage(how, "untaken/bank.????????")
        damaged = files()
        until("all are written anew", lambda: not set(damaged) & set(files()), 30)  # noqa: B023
        until("it is mended", lambda: [b"payment" in it for it in files()] == [True] * 4, 30)
    shop.gateway = net.gateway("shop", options=["--senders", "bank"])
    return take_all(shop, "bank", 1) == [b"payment"]


@case("landing")
def receipt_passes_once(net: Net) -> bool:
    """Of many who show one payment's receipts, from any folder, only one gets it accepted (P308)."""
    begin(net, 86400)
    east, _ = two_banks(net)
    pay = "transfer", "--from", "ann.key", "--to", "bob.key", "--amount", 5, *east.at
    for name, block in zip(("first", "second"), [east.command(*pay), east.command(*pay)], strict=True):
        east.command("prove", block["id"], "--out", name, *east.at)
    (net.folder / "again").write_text(json.dumps(json.loads((net.folder / "first").read_text()), indent=1))

    def verify(name: str, *more: str, place: int = 0) -> subprocess.Popen[bytes]:
        words = [LATTICE + "-payments", "verify", str(net.folder / name), "--genesis", net.genesis, "--chain", "east"]
        home = {"HOME": str(net.folder / "home")}
        return subprocess.Popen([*words, *more], cwd=net.v[place].home, env=home, stderr=subprocess.PIPE)

    assert verify("first", "--amount", "6").wait() == 1 and verify("first", "--no-record").wait() == 0
    tries = [verify(name, place=place) for name in ("first", "again") for place in range(4)]
    refusals = [it.communicate()[1] for it in tries if it.wait()]
    assert len(refusals) == 7 and all(b"accepted before" in it for it in refusals), refusals
    return verify("second", "--accepted", "config.toml").wait() == 1 and verify("second").wait() == 0
