"""Waiting through what docs/api.md calls "not yet", and through nothing else.

A quorum is enough for all that a case waits for, so any one server may still be starting.
"""

from collections.abc import Collection
from typing import Any

from net import Net, Server
from postman import until

NOT_YET = (0, 429, 503)


def settled_answer(net: Net, server: Server, path: str) -> Any:
    """The first answer to a read that claims something, right or wrong."""
    return until(f"{server.name} answers {path}", lambda: (it := net.ask(server, path))["status"] not in NOT_YET and it)


def until_synced(net: Net, servers: Collection[Server]) -> None:
    """Unlike `Server.whole`, this does not wait for any repair."""

    def is_synced(server: Server) -> bool:
        return bool((net.ask(server, "/v1/status", timeout=3)["got"] or {}).get("synced"))

    until("all have caught up", lambda: all(map(is_synced, servers)))
