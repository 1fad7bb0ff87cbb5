# Bug 1412: an idle chain's mailbox is denied just after a change

**Open.** The test of the fixes to mail and changes found it.

**How it shows.** A gateway on an empty disk gives 410 to `/prepare` for some seconds. A partner's gateway goes on calling the chain `uncertain`.

**The cause.** New validators say `no-record` before they have copied the mailbox, and `count_up_to` never asks again.

No fix has been tried, and no test of CI shows it. A plain 503 would not do: validators that all lack a mailbox would wait for each other's denial for ever. Peers and clients need different answers.
