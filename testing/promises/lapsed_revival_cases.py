"""A block lapses, and every disk that shows it is lost. cases.py runs this."""

import json

from acts import each
from capacity_acts import TIMED, end_of, extend_honestly, include
from net import Net, Server
from postman import until
from registry import case
from revivers import meeting, must_migrate, revive


@case("long")
def a_lapse_outlasts_its_relay_block(net: Net) -> bool:
    """Bug 4640. The block is valid, and pending on every disk. Its team hands in the ruling, and it stays dropped."""
    net.checkers = 1
    net.found({i: ["back-invalid"] for i in (5, 6)}, pace_ms=100)
    net.register("forged", "--fuel", 8 * 10**10, "--cpu-ms", 50, module=TIMED, interval_ms=1000)
    extend_honestly(net)
    block = include(net, 80, False)
    each(Server.copy_disk, net.honest)
    assert end_of(net, block) == "lapsed", "the slow block had its verdicts in time, so this shows nothing"
    (net.folder / "lapse.json").write_text(json.dumps(net.ask(net.honest[0], f"/v1/blocks/{block}/ruling")["got"]))
    each(Server.kill, net.v), each(Server.roll_back, net.honest)
    must_migrate(net, "prove", "--genesis", net.genesis, "--folder", meeting(net), "lapse.json")
    account, _ = revive(net, net.honest, "--absent", 2)
    assert account["tips"]["forged"][0] == 1 and not account["pending"], account
    each(Server.start, net.honest)
    path = f"/v1/change/barred?chain=forged&block={block}"
    return bool(until("it answers", lambda: (it := net.ask(net.honest[0], path))["status"] == 200 and it)["got"])
