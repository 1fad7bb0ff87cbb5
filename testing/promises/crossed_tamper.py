"""As tamper.py, for the rules of crossed_judge.py, on a record of `crossed`."""

from collections.abc import Callable
from typing import Any

from tamper import OTHER, pick


def tamperings(r: list[Any]) -> list[tuple[str, Callable[[], object]]]:
    def done(chain: str, nth: int = 3) -> Any:
        return pick(r, lambda e: e["kind"] == "done" and e["chain"] == chain, nth)

    def due(chain: str, nth: int = 3) -> Any:
        work = done(chain, nth)["work"]
        return pick(r, lambda e: e["kind"] == "due" and e["work"] == work)

    def sender() -> Any:
        return pick(r, lambda e: e["kind"] == "due" and e["chain"] == "p" and "q" in e["receivers"], 2)

    def again(e: Any, **changes: Any) -> None:
        r.insert(-1, {**e, "t0": r[-1]["t"], "t": r[-1]["t"], **changes})

    def change_head(chain: str, nth: int) -> None:
        block = done(chain, nth)["block"]
        for e in r:
            answers = [e.get("got"), *(status for _, status in e.get("events", ()))]
            for got in (it for it in answers if isinstance(it, dict) and "header" in it):
                if block in (got.get("id"), got.get("ruling", {}).get("block")):
                    got["header"]["head"] = OTHER

    def one_more_message() -> None:
        """It is in the sender's last block, so no head of the receiver's is wrong."""
        due("q", -1)["receivers"].append("p")

    def other_relay_block() -> None:
        e = pick(r, lambda e: e["got"]["seal"]["headers"])
        headers = [{**it, "state": OTHER} for it in e["got"]["seal"]["headers"]]
        again(e, got={**e["got"], "seal": {**e["got"]["seal"], "headers": headers}})

    def quorum_for_ever() -> None:
        r[:] = [e for e in r if e["kind"] not in ("fail", "mend")]
        r.remove(done("busy"))

    def rpc(method: str, asked: str = "") -> Any:
        return pick(r, lambda e: e["method"] == method and e["result"] and asked in ("", e["params"][0]), -20)

    def tip_again(e: Any) -> None:
        again(e)
        again(e, t0=r[-1]["t"] + 1, result={**e["result"], "number": "0x1"})

    ethereum: list[tuple[str, Callable[[], object]]] = [
        ("finalized", lambda: rpc("eth_getBlockByNumber", "finalized")["result"].update(hash=OTHER)),
        ("finalized", lambda: tip_again(rpc("eth_getBlockByNumber", "finalized"))),
        ("paid", lambda: rpc("eth_getBalance").update(result="0x1")),
        ("paid", lambda: again(pick(r, lambda e: e["kind"] == "transfer"))),
    ]
    return ethereum * any(e["kind"] == "rpc" for e in r) + [
        ("once", lambda: r.remove(done("duel"))),
        ("once", lambda: done("duel").update(number=done("duel", 4)["number"])),
        ("once", lambda: done("library").update(block=done("library", 4)["block"])),
        ("once", lambda: again(due("busy"), work=0)),
        ("valid", lambda: due("duel").update(body=due("duel", 4)["body"])),
        ("delivered", lambda: change_head("q", 5)),
        ("delivered", lambda: sender()["receivers"].remove("q")),
        ("delivered", one_more_message),
        ("alike", lambda: again(pick(r, lambda e: e["sha256"] and "/bundle" in e["path"]), sha256=OTHER)),
        ("prepared", lambda: again(pick(r, lambda e: e["kind"] == "prepare"), got={"code": "wrong-parent"})),
        ("relay", other_relay_block),
        ("revived", lambda: pick(r, lambda e: e["kind"] == "revival")["account"]["tips"].update(busy=[1, OTHER])),
        ("minute", quorum_for_ever),
    ]
