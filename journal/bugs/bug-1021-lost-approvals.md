# Bug 1021: After 9 s without packets, chains stopped becoming final

**Fixed.** The test of the core at 17f47d9e found it, with three of four validators up and all packets dropped for 9 s.

**The cause.** A checker sent each collector its approval once, and again only if it saw the connection down. A connection that breaks is dialled again at once.
In a small network the first teams soon cover everybody, so no later team had a member who had not been told. The simulator's storms end too soon for that, or leave spare approvers.

**The fix.** Each team is told afresh, whoever its members are. A collector answers a repeated ticket with its call, so that covers lost calls too.
A collector also submitted its certificate only once, although a full queue can drop an entry. It now makes it again every `silence_ms` until the block is approved.

Repeating also under overload made `on_slower_machines_every_chain_is_served_in_time_and_is_free_soon_after` fail, so tickets' repeats waited until that had passed. That was [bug 1190](bug-1190-no-repeats-under-overload.md).

**The tests** are in `unseen_losses`. With a bare quorum up, they lose all messages of one kind for 23 s, with no connection seen to break. They do so for every kind, among 4 and among 16.
Their first form failed for every kind, also with the fix, because it made a block by hand before it started the producer. `a_certificate_that_does_not_land_is_submitted_again` covers the certificate.

**The cost.** A block that is unapproved after 2 s costs each checker three small messages for each team, where a small network sent fewer. No format changes.

**Not done.** The seeds' storms draw no such loss yet, and networks of 65 and more, which have other rules, are not played.
