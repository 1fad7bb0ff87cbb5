"""An operator's commands and moves, around a turn. None may cost a seat."""

import shutil
from collections.abc import Sequence

from net import Net, Server, at_once
from postman import until
from registry import case
from service_cases import keep_only_the_backup
from turn_cases import admit_newcomer, epoch_of, found_services, members, wait_until_seated


def four_services(net: Net) -> None:
    net.n = 4
    found_services(net)


def refusal(net: Net, *words: object) -> str:
    try:
        net.must(*words)
    except RuntimeError as error:
        return str(error)
    return ""


def move(net: Net, server: Server, *, to_another_host: bool = False) -> str:
    """As the manual says, and gives its URL. A charter keeps no move to another host of this machine."""
    server.kill(), server.outlast_children()
    number, config = net.v.index(server), server.home / "config.toml"
    host = f"{net.host.rsplit('.', 1)[0]}.{250 + number}" if to_another_host else net.host
    mesh, api = f"{host}:{19010 + number}", f"{net.host}:{19510 + number}"
    text = config.read_text().replace(f"{net.host}:{server.port}", api)
    config.write_text(text.replace(f"{net.host}:{server.port - 100}", mesh))
    server.port = 19510 + number
    net.must("move", "--config", config, "--validator", mesh, "--api", f"http://{api}")
    server.start()
    return f"http://{api}"


def wait_until_filed(net: Net, url: str, epoch: int) -> None:
    path = f"/v1/change/locations?epoch={epoch}"
    until(f"epoch {epoch} has the move", lambda: url in str(net.ask(net.v[1], path)["got"]), 120)


def accept_new_terms(net: Net) -> None:
    """This turn keeps the indices. Of each pair the lower one calls, so nobody hears from the last by itself."""
    at_once(lambda it: net.must("accept", it.home, "--cores", 1001), net.v)


@case("landing")
def no_command_costs_a_seat(net: Net) -> bool:
    """Bugs 4241, 4246, 4254 and 4400."""
    four_services(net)
    first, own = members(net), net.v[0]
    newcomer = admit_newcomer(net)
    assert "is admitted" in refusal(net, "leave", newcomer.home) and not (newcomer.home / "leaving").exists()
    net.v.remove(newcomer), newcomer.kill()

    at_once(lambda it: net.must("hold", it.home), net.v[1:3])
    net.must("rotate", own.home), net.must("leave", own.home, "--undo"), net.must("hold", net.v[1].home, "--undo")
    wait_until_seated(net, net.v, 2, 180)
    assert len(members(net) - first) == 1
    seated = (own.home / "next.key").read_bytes()
    assert "has not ended" in refusal(net, "rotate", own.home) and (own.home / "next.key").read_bytes() == seated

    url = move(net, net.v[3])
    wait_until_filed(net, url, 1), wait_until_filed(net, url, 2)
    return True


def turn_after_moves(net: Net, movers: Sequence[int], *, to_another_host: bool) -> bool:
    four_services(net)
    for number in movers:
        move(net, net.v[number], to_another_host=to_another_host)
        wait_until_seated(net, [net.v[number]], 1)
    accept_new_terms(net)
    deadline = net.now() + 100
    while net.now() < deadline and any(epoch_of(net, it) < 2 for it in net.v):
        net.over.wait(1)
    if all(epoch_of(net, it) == 2 for it in net.v):
        wait_until_seated(net, net.v, 2)
        return True
    return False


@case("long")
def a_turn_after_half_have_changed_hosts(net: Net) -> bool:
    """Bug 4248. The new epoch has no quorum without them."""
    return turn_after_moves(net, (2, 3), to_another_host=True)


@case("long")
def a_turn_after_all_have_changed_ports(net: Net) -> bool:
    """Bug 4249."""
    return turn_after_moves(net, range(4), to_another_host=False)


@case("long", open_bug=4402)
def a_turn_after_all_have_changed_hosts(net: Net) -> bool:
    return turn_after_moves(net, range(4), to_another_host=True)


@case("long")
def a_move_outlives_a_lost_home(net: Net) -> bool:
    """Bug 4248. No backup has `place.json`."""
    four_services(net)
    url = move(net, mover := net.v[0], to_another_host=True)
    mover.wipe(), (mover.home / "place.json").unlink(), mover.start()
    wait_until_seated(net, [mover], 1)
    accept_new_terms(net), wait_until_seated(net, net.v, 2, 200), wait_until_filed(net, url, 2)
    return True


@case("long")
def a_ceremonys_key_gives_the_seat_back(net: Net) -> bool:
    """Bug 4245."""
    four_services(net)
    own, cards = net.v[0], [it.home / "card" for it in net.v]
    plan = net.must("ceremony", "plan", "--folder", "next", "--follows", net.genesis, "--keep-ports", *cards)
    join = "change", "join", "--folder", "next", "--plan", plan, "--config"
    at_once(lambda it: net.must(*join, it.home / "config.toml"), net.v)
    wait_until_seated(net, net.v, 2)
    keep_only_the_backup(own)
    [path] = own.home.glob("ceremonies/*/validator.key")
    key = path.read_bytes()
    shutil.rmtree(path.parent), (own.home / "ceremony.json").unlink()
    path.parent.mkdir(), path.touch(0o600), path.write_bytes(key)
    own.start()
    wait_until_seated(net, [own], 2)
    return True
