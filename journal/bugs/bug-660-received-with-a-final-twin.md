# Bug 660: just after a start, a gateway called a block `received` whose twin was final

**Fixed.** It was never released. A gateway looked for a twin only up to the final number in its own ledger, which is 0 until it has caught up. Reads of old epochs had been slow enough to hide that.
When they became quick, the test of [bug 504](bug-504-an-old-id-gets-no-answer.md) got six such answers at once.

For a block that it does not carry itself, the gateway now asks the network for the final block of that number.
