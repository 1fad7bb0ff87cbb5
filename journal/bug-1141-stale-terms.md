# Bug 1141: A carry-over lifts a suspension

**Open.** The second test of the operator's tools at 17f47d9e found it. After an interrupted `change unseal`, a carry-over from the same folder can lift a suspension and restore old fuel.

It showed in two runs of two: kill `unseal`, suspend the chain, and carry over from the same folder. `seal` keeps a stale entry of `terms.json` for any suspended chain.

No fix has been tried, and no test of CI shows it yet.
