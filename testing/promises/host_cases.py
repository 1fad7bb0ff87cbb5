"""Cases on what orchestrators and hosts do to validators. cases.py runs them."""

from time import sleep
from unittest.mock import patch

import changes
import kept_mail_cases
from acts import bring_back
from net import Net, Server
from postman import Chain, until


def begin(net: Net) -> None:
    net.n = 4
    net.found()
    net.register("a")
    net.gateway("a")


def finalize(net: Net, number: int) -> str:
    answer = net.ask(net.gateways[0], "/v1/chains/a/blocks?wait=final", b"\0\0block %d" % number, timeout=100)
    assert (answer["status"], answer["got"]["stage"]) == (200, "final"), answer
    return str(answer["got"]["id"])


def wait_until_ready(server: Server) -> None:
    began = server.net.now()
    until(f"{server.name} is ready", lambda: server.net.ask(server, "/readyz")["status"] == 200)
    print(f"{server.name} is ready after {server.net.now() - began:.0f} s")


def replaced_by_readyz(net: Net) -> bool:
    """Each disk is replaced as soon as the last validator is ready, and no bundle is lost (P60; bug 207)."""
    begin(net)
    for validator in net.v[2:]:
        validator.copy_disk()
    blocks = [finalize(net, number) for number in range(10)]
    faults = [Server.kill, Server.wipe, Server.wipe, Server.roll_back, Server.roll_back]
    for fault, validator in zip(faults, net.v[:1] + net.v, strict=True):
        fault(validator)
        validator.start()
        wait_until_ready(validator)
    served = sum(net.ask(net.v[0], f"/v1/blocks/{block}/bundle")["status"] == 200 for block in blocks)
    print(f"{served} of {len(blocks)} bundles are served")
    return served == len(blocks)


def mailboxes_by_readyz(net: Net) -> bool:
    """A validator that starts without an idle chain's mailbox is ready only once it has it again (bug 1590)."""
    net.n = 4
    net.found()
    Chain(net, "bank", "").make(b"")
    net.skip(0)  # A start takes every tip for idle.
    bring_back(net.v)
    kept, validator = kept_mail_cases.mailboxes(net.v[0]), net.v[0]
    validator.lose("mailboxes")
    validator.start()
    wait_until_ready(validator)
    return len(kept) == 1 and kept_mail_cases.mailboxes(validator) == kept


def mailbox_after_a_pause(net: Net) -> bool:
    """A validator that slept through a bundle's life counts its mailbox as missing (P60; bug 2082).

    With a shorter retention, repair keeps the count above 0 until the mailbox is there anyway."""
    kept_mail_cases.begin(net, 336)
    bank, sleeper = Chain(net, "bank", ""), net.v[3]
    sleep(3)
    sleeper.pause()
    bundle = f"/v1/blocks/{bank.make(b'')['id']}/bundle"
    until("it has expired", lambda: net.ask(net.v[0], bundle)["status"] == 410, 500)
    sleeper.resume()

    def lacks_nothing() -> bool:
        tip = (net.ask(sleeper, "/v1/chains/bank?hint=true")["got"] or {}).get("final", {})
        return tip.get("number") == 1 and net.ask(sleeper, "/v1/status")["got"]["validator"]["chunks_missing"] == 0

    until("it knows the block, and says that it lacks nothing", lacks_nothing)
    return len(kept_mail_cases.mailboxes(sleeper)) == 1


def no_threads(net: Net) -> bool:
    """For 40 s no validator's host can start a thread. None ends, and all go on afterwards (bug 1664)."""
    begin(net)
    finalize(net, 0)
    for validator in net.v:
        validator.disk("no_threads")
    sleep(15)  # Idle threads end.
    for number in range(1, 6):
        print("a post:", net.ask(net.gateways[0], "/v1/chains/a/blocks", b"\0\0block %d" % number)["status"])
        sleep(5)
    for validator in net.v:
        validator.disk("sound")
    assert all(validator.process for validator in net.v), "a validator has ended"
    bring_back(net.v)
    block = finalize(net, 6)
    return all(net.ask(validator, f"/v1/blocks/{block}/bundle")["status"] == 200 for validator in net.v)


def no_threads_after_a_pause(net: Net) -> bool:
    """The validators wake from a pause on hosts that can start no thread. None ends (bug 1664)."""
    begin(net)
    finalize(net, 0)
    for validator in net.v:
        validator.pause()
        validator.disk("no_threads")
    sleep(15)  # Idle threads end when they wake.
    for validator in net.v:
        validator.resume()
    print("a post:", net.ask(net.gateways[0], "/v1/chains/a/blocks", b"\0\0block 1")["status"])
    sleep(10)
    for validator in net.v:
        validator.disk("sound")
    assert all(validator.process for validator in net.v), "a validator has ended"
    bring_back(net.v)
    return bool(finalize(net, 2))


def no_threads_at_a_gateway(net: Net) -> bool:
    """A gateway whose host can start no thread takes blocks through a change of validators (bug 1872)."""
    begin(net)
    finalize(net, 0)
    gateway = net.gateways[0]
    gateway.disk("no_threads")
    finalize(net, 1)
    kept_mail_cases.change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    until("it has crossed", lambda: not gateway.process or (gateway.data / "epoch-2").exists())
    assert gateway.process, gateway.last_words()
    wait_until_ready(gateway)
    return bool(finalize(net, 2))


def no_threads_at_a_paused_gateway(net: Net) -> bool:
    """A gateway wakes from pauses on a host that can start no thread. It goes on once there are some (bug 2142)."""
    begin(net)
    finalize(net, 0)
    gateway = net.gateways[0]
    gateway.disk("no_threads")
    for _ in range(3):
        gateway.pause()
        sleep(11)  # Idle threads end when it wakes, unless work reaches them first.
        gateway.resume()
        sleep(1)
        net.ask(gateway, "/v1/chains/a/final/1", timeout=1)
    gateway.disk("sound")
    assert gateway.process and "panicked" not in gateway.last_words(), gateway.last_words()
    return bool(finalize(net, 1))


def no_threads_at_a_start(net: Net) -> bool:
    """A validator that starts on a host without threads says why it ends, and loses nothing (bug 1664)."""
    begin(net)
    validator = net.v[0]
    validator.kill()
    validator.disk("no_threads")
    validator.start()
    until("it has ended", lambda: not validator.process)
    assert "can start no more threads" in validator.last_words(), validator.last_words()
    validator.disk("sound")
    validator.start()
    return validator.whole()


def down_since_before_the_closing(net: Net) -> bool:
    """A validator that has missed both its epoch's closing and its retirement ends by itself (bug 1665)."""
    kept_mail_cases.begin(net, 10)
    sleeper, *others = net.v
    sleeper.copy_disk()
    kept_mail_cases.change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    sleeper.roll_back()
    until("the others have retired", lambda: all(has_retired(it) for it in others), 200)
    sleeper.start()
    return until("it has retired too", lambda: has_retired(sleeper), 200)


def down_at_retirement(net: Net) -> bool:
    """A validator that is down while its epoch retires ends by itself after its next start (bug 1665)."""
    kept_mail_cases.begin(net, 10)
    kept_mail_cases.change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    sleeper, *others = net.v[:4]
    sleeper.kill()
    until("the others have retired", lambda: all(has_retired(it) for it in others), 200)
    sleeper.start()
    return until("it has retired too", lambda: has_retired(sleeper), 100)


def down_for_two_epochs(net: Net) -> bool:
    """A validator that stays down until the next epoch has retired too ends by itself (bug 1665)."""
    kept_mail_cases.begin(net, 10)
    second = kept_mail_cases.change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2)
    sleeper, *others = net.v
    sleeper.kill()
    until("its peers have retired", lambda: all(has_retired(it) for it in others[:3]), 200)
    kept_mail_cases.change_validators(net, second, [0, 1, 2, 3], 3)
    until("the next epoch has retired", lambda: all(has_retired(it) for it in others), 200)
    sleeper.start()
    sleep(100)
    return has_retired(sleeper)


def cut_to_fit_a_plan(net: Net) -> bool:
    """Nobody endorses a plan that fits only once a waiting cut of the bundles is in force (bug 2002)."""
    net.n = 4
    net.found()
    for chain in "abcd":
        net.register(chain, interval_ms=6000)
        assert net.cli("chain", "limits", chain, "--key", "registrar.key", "--bundle-bytes", 10_000)["code"] == 0
    must = net.must
    with patch.object(net, "must", lambda *words: must(*words, *(("--link-mbit", 6) if "--follows" in words else ()))):
        new = list(changes.successor(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2).values())
    net.v += new
    for server in new:
        server.start()
    until("all have refused", lambda: not any(it.process for it in new), 150)
    assert all("does not fit that plan" in it.last_words() for it in new)
    return "open" in net.ask(net.v[0], "/v1/change")["got"]["phase"]


def walled_in(net: Net) -> bool:
    """Old validators that cannot call the new ones retire all the same (bug 1546)."""
    kept_mail_cases.begin(net, 10)
    old = list(net.v)
    until("all are connected", lambda: all(net.ask(it, "/v1/status")["got"]["validator"]["peers"] == 3 for it in old))
    for validator in old:
        validator.disk("no_calls")
    kept_mail_cases.change_validators(net, dict(enumerate(old)), [0, 1, 2, 3], 2)
    sleep(150)
    return all(has_retired(it) for it in old)


def has_retired(validator: Server) -> bool:
    return any(validator.data.glob("retired.*")) and not (validator.data / "log-blocks").exists()


CASES = (
    cut_to_fit_a_plan,
    *(replaced_by_readyz, mailboxes_by_readyz, no_threads, no_threads_after_a_pause, no_threads_at_a_start),
    *(mailbox_after_a_pause, no_threads_at_a_gateway, no_threads_at_a_paused_gateway),
    *(down_at_retirement, down_since_before_the_closing, down_for_two_epochs, walled_in),
)
