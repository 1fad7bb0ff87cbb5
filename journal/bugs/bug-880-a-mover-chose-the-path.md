# Bug 880: a liar that moved chose the path that clients call

**Fixed in part.** In a network that runs on private addresses, a liar can still name any private host and port.

Nobody reviews a move. A validator could name `http://HOST:PORT/ANY/PATH`, and gateways would send requests there from inside their own networks, with our route appended.
The liar never sees the answer. But some services act on a path alone, whatever follows it.

| option | why, or why not |
|---|---|
| Refuse loopback and private addresses | A name can resolve to any of them, and whole networks run on private addresses. The owner of a name in the genesis could always do this. |
| Have the relay chain compare the path with that of the genesis | No hash covers those URLs, so validators could disagree. |
| Allow no path | A validator behind a proxy with a prefix could not move. |
| Clients follow a URL only if it has no path, or that of their genesis | Chosen. `lattice move` refuses any other. |

The test is `a_mover_chooses_no_path_and_clients_that_are_apart_follow_together`.

## The host

That left a liar free to have others call our routes, or begin the mesh's handshake, on their own loopback or private network.
Both objections to refusing those addresses have an answer.

- A moved name is filtered each time that it resolves, so changing its record later gains nothing.
- An address is refused only if over a third of the genesis's addresses are known to be less local. So a private network still moves within private addresses, and liars can neither widen nor narrow the rule. Link-local and unspecified addresses are always refused.

A first version allowed an address only if over a third were as local. A private network that had left its old names behind would then have fallen apart at a restart.

`lattice_names::Reach` has the rule, for the mesh and for clients. `lattice move` refuses what it can tell from the spelling.
The tests are `a_mover_in_a_public_network_has_nobody_call_their_own_machine`, which failed before, and `a_move_leads_no_nearer_than_over_a_third_of_the_validators_are`.

**The cost.** In a mostly public network, a move to a private address takes a change of the validators. The first such address has each name of the genesis looked up once.

## Posts

A hand-in's body is a producer's choice, so a liar with a producer could send another service any bytes. Before its first post to a mover's URL, a client now reads `/v1/status` there, and posts only if a validator answers.
That costs one round trip after a move. The test is `another_service_to_which_a_liar_has_moved_gets_no_post`.
To allow only the genesis's own private block was not chosen. It would cut off validators that have moved already, and leave every service in that block open.

**What is left.** Only a request can tell a private validator's new place from another private service, so reads still go there. A liar's name can also lead to its own server first, and to the service afterwards. A name that has got into a genesis file, also by `change status --save`, counts as reviewed.

## In version 4

If over a third of the genesis's addresses are private, a move to another private host, or to any other name, is followed only with the registrar's signature on both addresses. `lattice consent` prints it.
Followers check it, and not the relay chain, since no hash covers the addresses of a genesis. It costs 64 bytes, and one more command by another person.

| also weighed | why not |
|---|---|
| The registrar signs every move | Public networks gain nothing, and the registrar could keep an honest validator unreachable |
| Consent also on loopback | The liar then runs on the machine that it would have others call |
| Let a name through, and judge what it resolves to | Names are resolved once for all movers, so one mover's consent would serve another |
| Ask for consent unless the network is known to be public | A public network whose old names are gone would fall apart at a restart |

**What is left.** A liar can still name another port of its own host, and the owner of a name that was reviewed can point it anywhere. Nor is consent asked for while too few of the genesis's names resolve.

## Why that stays

Neither loses data or gives a wrong answer: the other service gets a read of one of our routes, and the liar never sees its answer. A liar can call a port of its own host itself.
To filter what the genesis's own names resolve to would cut off an operator whose name gives a private address inside its own network, which earlier releases allow.
