# Bug 1412: an idle chain's mailbox is denied just after a change

**Fixed.** The test of the fixes to mail and changes found it.

**How it shows.** A gateway on an empty disk gives 410 to `/prepare` for some seconds. A partner's gateway goes on calling the chain `uncertain`.

**The cause.** New validators say `no-record` before they have copied the mailbox, and `count_up_to` never asks again.

**The fix.** A validator gives 503 for a final tip's mailbox until it has it, or knows that a quorum lack it. A plain 503 would not do, since validators that all lack one
would wait for each other's denial for ever. So they ask each other with `copy=true`, and get the old answer. A new code in the 503 would have served too, but old clients cannot read one.

A gateway also asks again every 30 s for the mailbox of each partner that is `uncertain`.

**The tests** are the cases `every_route` and `idle_routes`, which both failed at this route before. They ask every route of both OpenAPI documents from one table, again and again,
while servers come back from an outage, start on old and new disks, and go through an upgrade and a change. A route that the table lacks fails them.

**The cost.** A busy chain's mailbox gets 503 where it got 410. Its bundle has it.
