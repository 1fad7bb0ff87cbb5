"""Writes golden/release-VERSION/stopped: the folders of a small network of that release, killed with a queue.

    python3 testing/promises/stopped_folders.py VERSION
"""

import json
import os
import shutil
import sys

sys.dont_write_bytecode = True
from acts import each  # noqa: E402
from check import new_folder  # noqa: E402
from migration_cases import found, give_orders  # noqa: E402
from net import HERE, Net, Server  # noqa: E402
from postman import until  # noqa: E402
from revivers import Team  # noqa: E402

STORES = ("archive", "chunks", "log-blocks", "log-record", "log-snapshots")


def main(version: int) -> None:
    net, out = Net(new_folder(), "golden", validators=4), HERE.parents[1] / f"golden/release-{version}/stopped"
    try:
        found(net, version, {3: ["false-dispute"]})
        team = Team(net, "busy", 1000, 50, "--burst", 1)
        net.register("idle")
        until("the accuser is disabled", lambda: team.post() or net.ask(net.v[0], "/v1/status")["got"]["disabled"])
        # Validator 0 has its first snapshot of height 64, and the others have theirs just before.
        until("all have a snapshot", lambda: net.ask(net.v[0], "/v1/status")["got"]["height"] > 81)
        give_orders(net)
        for _ in range(6):
            team.post()
        team.gateway.kill()
        told = {name: net.ask(net.v[0], f"/v1/{name}")["got"] for name in ("chains", "offences")}
        each(Server.kill, net.v)
        shutil.copytree(team.gateway.data, out / "gateway")
        for index, validator in enumerate(net.v):
            for store in STORES[: 5 * (index < 2)]:
                shutil.copytree(validator.data / store, out / f"data-{index}" / store)
            told[f"keys {index}"] = json.loads((validator.home / "validator.key").read_text())
        told["producer"], told["taken"] = json.loads((net.folder / "a.key").read_text()), team.taken[1:]
        (out / "told.json").write_text(json.dumps(told))
        shutil.copy(net.genesis, out)
    finally:
        net.stop()
    shutil.rmtree(net.folder)
    os._exit(0)


if __name__ == "__main__":
    main(int(sys.argv[1]))
