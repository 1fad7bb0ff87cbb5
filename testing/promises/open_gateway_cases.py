"""Open bugs of gateways and of reading messages. Each counts requests, so no machine's speed decides it."""

import time

from acts import bring_back
from kept_mail_cases import begin
from letter_cases import queue
from net import Net
from postman import ZERO, Chain, sending
from registry import case
from trust_cases import behind_one_proxy

MESSAGES = 200


def with_a_backlog(net: Net) -> tuple[Chain, str]:
    """Each of the bank's blocks has sent one small message, and the shop has taken none. Gives the last."""
    bank, block = Chain(net, "bank", "", every_ms=40), ZERO
    Chain(net, "shop", "").gateway.kill()
    for number in range(MESSAGES):
        block = queue(bank, block, sending([("shop", b"%d" % number)]))
    bank.insist(f"/v1/blocks/{block}/proof?wait_ms=60000")
    return bank, block


@case("long", open_bug=4048)
def restarted_sender_reads_no_backlog(net: Net) -> bool:
    """Its gateway has those letters on its own disk, so its next block need not wait to fetch them (P11, P296)."""
    begin(net, 86400, None)
    bank, block = with_a_backlog(net)
    paths: list[str] = []
    behind_one_proxy(net, lambda _, path, ask: paths.append(path) or ask(path))
    bank.gateway.kill()
    bank.gateway.command[bank.gateway.command.index("--genesis") + 1] = net.genesis
    bring_back([bank.gateway])
    before = len(paths)
    queue(bank, block, sending([("shop", b"one more")]))
    print("letters fetched for one block:", fetched := sum("/letters/" in path for path in paths[before:]))
    return fetched < MESSAGES // 10


@case("long", open_bug=4049)
def submit_passes_over_a_silent_validator(net: Net) -> bool:
    """Each batch of reads that asks it again waits for it again (P11)."""
    begin(net, 86400, None)
    with_a_backlog(net)
    unanswered = []

    def meddle(port, path, ask):
        if port == net.v[2].port:
            unanswered.append(path)
            time.sleep(30)
        return ask(path)

    behind_one_proxy(net, meddle)
    (net.folder / "body").write_bytes(b"takes them")
    ran = net.cli("submit", "shop", "body", "--key", "a.key", "--senders", "bank", timeout=200)
    assert ran["code"] == 0, ran
    print("letters asked of the silent one:", asked := sum("/letters/" in path for path in unanswered))
    return asked < MESSAGES // 10
