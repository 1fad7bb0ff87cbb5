"""Cases on the files that validators copy over HTTP and keep for good. cases.py runs them."""

from time import sleep

from acts import bring_back, each
from host_cases import wait_until_ready
from kept_mail_cases import begin, change_validators, has_inherited_a_proof, mailboxes, outlast
from net import Net, Server
from postman import Chain, until


def missing(server: Server) -> int:
    return int(server.net.ask(server, "/v1/status")["got"]["validator"]["chunks_missing"])


def with_an_idle_chain(net: Net, retention_s: int) -> tuple[list[Server], list[Server]]:
    """The old and the new validators, just after a change."""
    begin(net, retention_s)
    Chain(net, "bank", "").make(b"")
    return list(net.v), list(change_validators(net, dict(enumerate(net.v)), [0, 1, 2, 3], 2).values())


def removed_heirlooms(net: Net) -> bool:
    """Inherited proofs that are removed or damaged under running validators outlast a restart (bug 1801)."""
    old, new = with_an_idle_chain(net, 100)
    until("all is inherited", lambda: all(map(has_inherited_a_proof, new)))
    each(Server.wipe, old)
    each(Server.remove, new, "inherited.json")
    until("it is written again", lambda: all(map(has_inherited_a_proof, new)), 30)
    sound = (new[0].data / "inherited.json").read_bytes()
    new[0].damage("zero", "inherited.json")
    until("it is mended", lambda: (new[0].data / "inherited.json").read_bytes() == sound, 30)
    each(Server.kill, new)
    bring_back(new)
    return all(net.ask(it, "/v1/chains/bank/final/1")["status"] == 200 for it in new)


def removed_mailboxes(net: Net) -> bool:
    """A mailbox that is removed under a running validator is fetched again at once (bug 1960)."""
    begin(net, 86400)
    Chain(net, "bank", "").make(b"")
    net.skip(0)  # A start takes every tip for idle.
    bring_back(net.v)
    [kept] = mailboxes(net.v[0])
    net.v[0].remove("mailboxes")
    return bool(until("it is back", lambda: mailboxes(net.v[0]) == [kept], 30))


def unread_heirlooms(net: Net) -> bool:
    """Validators that cannot read their inherited proofs at a start neither deny nor forget them (bug 1961)."""
    old, new = with_an_idle_chain(net, 100)
    until("all is inherited", lambda: all(map(has_inherited_a_proof, new)))
    each(Server.wipe, old)
    each(Server.kill, new)
    for server in new:
        (server.data / "inherited.json").rename(server.home / "aside")
        (server.data / "inherited.json").symlink_to("inherited.json")  # Every read of a loop fails.
    each(Server.start, new)
    until("they answer", lambda: all(net.ask(it, "/v1/chains/bank")["status"] == 200 for it in new))
    answers = [net.ask(it, "/v1/chains/bank/final/1?copy=true")["status"] for it in new]
    print("a peer that seeks its copy gets", answers)
    for server in new:
        (server.home / "aside").rename(server.data / "inherited.json")
    until("it is served", lambda: all(net.ask(it, "/v1/chains/bank/final/1")["status"] == 200 for it in new), 30)
    return answers == [503] * 4


def heirlooms_of_a_silent_epoch(net: Net) -> bool:
    """A proof counts as missing while only the old validators have it, and those are silent (bug 1962)."""
    old, new = with_an_idle_chain(net, 48 * 30)  # Proofs are fetched 30 s after the change.
    until("the mailbox is inherited", lambda: all(map(mailboxes, new)))
    each(Server.kill, old)
    assert not any(map(has_inherited_a_proof, new)), "the old validators were stopped too late"
    sleep(75)
    counts = [missing(it) for it in new]
    print("chunks_missing:", counts)
    each(Server.start, old)
    return all(it.whole() and has_inherited_a_proof(it) for it in new) and all(counts)


def restarted_new_disk(net: Net) -> bool:
    """A restart does not make a new disk ready while it lacks a mailbox (bug 1963)."""
    begin(net)
    outlast(net, Chain(net, "bank", "").make(b""))
    validator = net.v[0]
    sound = (genesis := validator.home / "genesis.json").read_text()
    genesis.write_text(sound.replace(":1810", ":1700"))  # Its peers' APIs are out of reach, and the mesh is sound.
    validator.wipe()
    validator.start()
    until("it answers", lambda: net.ask(validator, "/v1/chains/bank")["status"] == 200)
    sleep(60)
    until("only the mailbox is missing", lambda: missing(validator) == 1)
    validator.kill()
    validator.start()
    for _ in range(45):
        assert not mailboxes(validator), "its peers' APIs were in reach"
        assert net.ask(validator, "/readyz")["status"] != 200, "it is ready without the mailbox"
        sleep(1)
    genesis.write_text(sound)
    validator.kill()
    validator.start()
    wait_until_ready(validator)
    return len(mailboxes(validator)) == 1


CASES = (removed_heirlooms, removed_mailboxes, unread_heirlooms, heirlooms_of_a_silent_epoch, restarted_new_disk)
