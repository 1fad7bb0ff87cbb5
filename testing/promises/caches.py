"""Cases in which disks take writes and read nothing, while the page cache answers what it can (bug 215).

They need a real disk for temporary files, since nothing ever leaves the cache of a tmpfs.
"""

from __future__ import annotations

import os
from time import sleep

from acts import bring_back, each
from net import Net, Server, at_once


def post(net: Net, data: bytes, parent: str, wait: str = "", tries: int = 60) -> str | None:
    """The block's id, if the gateway takes it."""
    for _ in range(tries):
        answer = net.ask(net.gateways[0], f"/v1/chains/a/blocks?parent={parent}{wait}", b"\0\0" + data)
        if answer["status"] and not answer["retry_after"]:
            break
        sleep(0.3)
    return answer["got"]["id"] if answer["status"] in (200, 202) else None


def stored_blocks(net: Net, count: int) -> list[str]:
    """A final block, and `count` more that all have stored. Their chain's rate keeps those off the relay chain."""
    net.n = 4
    net.found()
    net.register("a", "--burst", 1, interval_ms=3_600_000)
    gateway, blocks = net.gateway("a"), ["00" * 32]
    for number in range(count + 1):
        # A large final block would keep `chunks_missing` above 0 by itself. The others share the chain's credit.
        query = "&cpu_ms=250" if number else "&wait=final"
        block = post(net, net.rng.randbytes(200_000 if number else 5), blocks[-1], query)
        assert block
        blocks.append(block)
    until = net.now() + 30
    for v in net.v:
        while (held := net.ask(v, "/v1/chains/a/held?after=1"))["status"] != 200 or len(held["got"]) != count:
            assert net.now() < until, "the blocks were not stored"
            sleep(0.3)
    sleep(1)
    gateway.kill()
    # Backers would otherwise serve the bundles from memory.
    each(Server.kill, net.v)
    bring_back(net.v)
    return blocks[1:]


def begin_outage(v: Server) -> None:
    """Old chunks have left the cache, as they do on any validator with more disk than memory."""
    for path in v.data.glob("chunks/*"):
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    v.disk("uncached_reads_fail")


def statuses(net: Net, paths: list[str]) -> set[int]:
    return set(at_once(lambda it: net.ask(*it)["status"], [(v, path) for v in net.v for path in paths]))


def cache_answers(net: Net) -> bool:
    """While all disks are out, none is whole or denies a block, and a new gateway signs no sibling (P53, P60)."""
    first, stored = stored_blocks(net, 1)
    each(begin_outage, net.v)
    paths = [f"/v1/blocks/{block}{part}" for block in (first, stored) for part in ("", "/bundle")]
    answers = statuses(net, paths)
    whole = at_once(lambda v: v.whole(40), net.v)
    answers |= statuses(net, paths)
    lists = statuses(net, ["/v1/chains/a/held?after=1"])
    net.gateways[0].wipe()
    net.gateways[0].start()
    net.gateways[0].whole(20)
    sibling = post(net, b"sibling", first, tries=20)
    print(f"whole: {whole}; the blocks: {answers}; the held lists: {lists}; a sibling: {sibling}")
    return not (any(whole) or answers & {404, 410} or 200 in lists or sibling)


def cache_loss(net: Net) -> bool:
    """Three of four disks are out, and each is replaced once all are whole. No block is lost (P19, P60)."""
    paths = [f"/v1/blocks/{block}/bundle" for block in stored_blocks(net, 3)[1:]]
    each(begin_outage, net.v[:3])
    print("in the outage:", statuses(net, paths))
    for v in net.v[:3]:
        if not all(at_once(lambda v: v.whole(90), net.v)):
            break
        print(f"all say 0, so {v.name} gets a new disk")
        v.wipe()
        v.disk("sound")
        v.start()
    each(Server.disk, net.v, "sound")
    is_whole, answers = all(at_once(Server.whole, net.v)), statuses(net, paths)
    print(f"afterwards all are whole: {is_whole}; the bundles: {answers}")
    return is_whole and answers == {200}


CASES = cache_answers, cache_loss
