# Bug 1741: A liar's replay of old moves sent a gateway to dead addresses

**Fixed.** The test of the operator's fixes at 2f5c0929 found it, at 3 of 12 gateways. The liar was nearer than the others.

**The cause.** A saved genesis has no numbers of moves, so a client took any signed move for newer, and never called the genesis's address again. It also took only the first of three answers, which a near liar always gave.

| option | why, or why not |
|---|---|
| Put the signed moves into a saved genesis | Files that are saved already, or edited by hand, have none. |
| Ask a third and one each time | That is hundreds of requests every 2 s while any validator is down. |
| Always ask everywhere | Retired epochs and left addresses would be called for good. |
| Give up no address, and ask there once some validator is silent | Chosen. |

**The fix** is one search for all clients, in `client/src/search.rs`. It takes three answers. If a request fails or lasts a second, it also asks at the genesis's addresses, at those that moves have replaced, and at the epochs before and after.
A caller goes on after the first answer, unless that has changed an address. It then waits up to a second for two more, or for one among under seven validators.
The same search cures bugs [1740](bug-1740-remembered-moves.md), [1743](bug-1743-moves-after-a-crossing.md) and [1940](bug-1940-a-validators-old-moves.md).

**The test** is the case `replayed_moves`, which failed before.

**The cost.** While a validator is down, a client calls the left addresses and the last epoch's every 2 s, three of each at a time. Among ten or more, all three answers can be liars', and a command that asks only once may then fail. A gateway recovers in its next rounds.
