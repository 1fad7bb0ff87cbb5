"""Cases on moves that meet a turn or a restored backup. cases.py runs them."""

import shutil
from collections.abc import Callable

from net import Net, Server
from postman import until
from registry import case
from seat_cases import accept_new_terms, four_services, move, refusal
from service_cases import keep_only_the_backup
from turn_cases import epoch_of, found_services, wait_until_seated


def within(limit_s: int, happens: Callable[[], bool]) -> bool:
    try:
        return until("it happens", happens, limit_s)
    except AssertionError:
        return False


def move_from_a_backup(net: Net, own: Server) -> str:
    """Gives the command's error, if any."""
    keep_only_the_backup(own)
    shutil.rmtree(own.home / "programs", ignore_errors=True)
    mesh, api = f"{net.host.rsplit('.', 1)[0]}.240:19001", f"http://{net.host}:19501"
    return refusal(net, "move", "--config", own.home / "config.toml", "--validator", mesh, "--api", api)


def has_the_move(net: Net, epoch: int) -> bool:
    return within(60, lambda: ":19501" in str(net.ask(net.v[0], f"/v1/change/locations?epoch={epoch}")["got"]))


@case("alone")  # It listens on every address.
def a_turn_after_new_ports_and_urls(net: Net) -> bool:
    """Bug 4560. Two of four take another port for the mesh, and another host for the API."""
    four_services(net)
    for number, own in enumerate(net.v[2:]):
        own.kill(), own.outlast_children()
        config, mesh = own.home / "config.toml", f"{net.host}:{19010 + number}"
        text = config.read_text().replace(f"{net.host}:{own.port - 100}", mesh)
        config.write_text(text.replace(f"{net.host}:{own.port}", f"0.0.0.0:{own.port}"))
        api = f"http://{net.host.rsplit('.', 1)[0]}.{250 + number}:{own.port}"
        net.must("move", "--config", config, "--validator", mesh, "--api", api)
        own.start()
        wait_until_seated(net, [own], 1)
    accept_new_terms(net)
    return within(100, lambda: all(epoch_of(net, it) == 2 for it in net.v))


@case("long")
def a_move_from_a_backup_reaches_the_live_epoch(net: Net) -> bool:
    """Bug 4561."""
    four_services(net)
    move(net, own := net.v[3], to_another_host=True)
    wait_until_seated(net, [own], 1)
    accept_new_terms(net), wait_until_seated(net, net.v, 2, 200)
    assert not move_from_a_backup(net, own)
    if not has_the_move(net, 2):
        return False
    own.start()
    return has_the_move(net, 1)


@case("long")
def a_move_from_a_backup_after_a_retirement(net: Net) -> bool:
    """Bug 4562."""
    net.n, net.retention_s = 4, 15
    found_services(net)
    accept_new_terms(net), wait_until_seated(net, net.v, 2, 200)
    until("the first epoch has retired", lambda: 1 not in net.ask(net.v[3], "/v1/service")["got"]["epochs"], 300)
    return not move_from_a_backup(net, net.v[3]) and has_the_move(net, 2)
