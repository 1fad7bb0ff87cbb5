"""Cases on stored blocks that a gateway has lost, across a change of the validators. cases.py runs them."""

from acts import bring_back
from kept_mail_cases import begin, change_validators
from mail_cases import is_sound
from net import Net
from postman import ZERO, Chain, until


def stored_before_a_change(net: Net) -> bool:
    """A new disk takes up what the last epoch has stored, also behind a final twin (P89; bug 1223)."""
    begin(net, 86400)
    shop = Chain(net, "shop", "", "--burst", 1, module=net.module(1), every_ms=4000)
    ids, bundles = [ZERO], [b"\0\0payment %d" % number for number in range(7)]
    for bundle in bundles:
        ids.append(shop.insist(f"/blocks?parent={ids[-1]}", bundle).json()["id"])
    assert all(net.until_stored(shop.gateway, block) for block in ids[1:])
    shop.gateway.wipe()
    new = change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3, 4], 2)

    def tip() -> int:
        chain = until("it answers", lambda: (net.ask(new[0], "/v1/chains/shop")["got"] or {}).get("final"))
        return int(chain["number"])

    arrived = tip()
    assert arrived < len(bundles) - 1, "the old epoch has left too few blocks"
    bring_back([shop.gateway])
    until("a twin is final", lambda: tip() > arrived, 60)
    shop.gateway.wipe()
    bring_back([shop.gateway])
    assert shop.insist("/blocks", b"\0\0a new one").json()["number"] == len(bundles) + 1
    for number, bundle in enumerate(bundles, 1):
        block = shop.insist(f"/final/{number}?wait_ms=60000").json()["ruling"]["block"]
        assert shop.insist(f"/v1/blocks/{block}/bundle").body == bundle
        assert shop.insist(f"/v1/blocks/{ids[number]}").json()["id"] == block
    return bool(is_sound(net))


CASES = (stored_before_a_change,)
