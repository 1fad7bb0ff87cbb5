# Bug 1741: A liar's replay of old moves sends a gateway to dead addresses

**Open.** The test of the operator's fixes at 2f5c0929 found it, at 3 of 12 gateways. The liar was nearer than the others.

A saved genesis has no numbers of moves, so a client takes any signed move for newer, and never calls the genesis's address again. It should go on asking there too. No fix has been tried, and no test of CI shows it.
