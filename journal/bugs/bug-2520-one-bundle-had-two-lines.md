# Bug 2520: One bundle had two lines, so it was called lost and became final twice

**Fixed.** [A review](../reviews/review-of-terms-lines-and-keepers.md) played it. A bundle was prepared and queued under a chain's first rules with mail, and that upgrade was undone.
A standby signed the same bytes whole. The first gateway's line covered only the body, so it answered `lost_to`.

**The cause.** The rules decided whether a bundle has an envelope. So the same bytes had two readings, and only their team knows which one it meant.

| option | verdict |
|---|---|
| The line leaves an envelope out whether or not the header has `mail` | Two different bundles of a plain chain would share a line, and the loser would be called final. It also changes R1 |
| The gateway strips the envelope, and signs the body | It would silently change a plain chain's bundle that only looks so |
| Refuse it only on a chain that has had rules with mail | A standby cannot see undone orders, and the same fault exists in the other order: whole first, and then the upgrade |
| Envelopes name their chain | A new format, and anybody could still write such bytes |
| **The bytes alone decide, and plain rules refuse a whole envelope** | Chosen |

**The fix.** The gateway answers `wrong-mail`, and the team prepares its body again, which has the first line. `/prepare` refuses such a body, so that no program loops.
`lattice submit` is always given a body, so it has one reading and still signs any bytes. The core knows such a block when its bytes are posted.

**The cost.** A plain chain can no longer post a bundle that begins with a whole, well-formed envelope. That breaks a notary that posts other chains' bundles unchanged.

**The tests** are the case `prepared_under_an_undone_upgrade`, which failed before, and `a_prepared_bundle_is_final_whether_it_was_signed_as_its_body_or_whole` for the core.
