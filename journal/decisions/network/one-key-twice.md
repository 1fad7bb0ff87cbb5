# A peer stays with the process that it has

**The problem.** A validator's key was started on a second machine with an empty disk, while the first still ran.
Peers gave each new session the place of the last, so the two took turns. The copy lifted its own fence, and both were
`voting` in 69 of 87 looks. Nobody was told, and one of the faulty third was spent.

| option | | |
|---|---|---|
| Peers report two boot nonces that alternate, and the newer process stops | They alternate only once both have connections, so the copy can vote first. And a peer cannot tell which is newer without trusting a clock | no |
| A validator stops on seeing a signature of its own that it did not make | It cannot be forged. But certificates hold only the first quorum, so it may never see one, and by then both have voted | no |
| A peer keeps its connection while that answers, and refuses any other process | The copy hears nobody, so it stays fenced. A takeover from a vanished machine waits 4 s | **chosen** |

**How.** A greeting has 8 random bytes that name the process. A caller with other bytes than the present connection's
waits while that connection is asked for a sign of life. If one comes, the caller gets a MAC over its own greeting as a
refusal. A process that is refused twice running by over a third exits. One of those is honest, so liars cannot stop anybody.

**Reconnect requests need no nonce.** Of each pair only the lower index dials. The higher one asks for a call only while
it has no connection, so if the dialer's connection answers, the asker is another process. The dialer cannot tell that
from a request that crossed its own call, so it does not log it.

**What it costs.** Nothing for a restart, whose old socket is closed or reset at once, nor for a process whose firewall
forgot it, which has the same nonce. A machine that is replaced while its old address is silent waited 4 s for the peers
that dial it already, and now waits as long for the others. A second process ends after 10 to 20 s.

**What is left.** A copy that starts while the first is cut off from some peers gets those, and can lift its fence
through them. Once the cut heals, whichever is refused by over a third ends. Until then the key counts as faulty.

The cases `one_key_twice` and `key_moves_while_paused` both fail on aaa20719.
