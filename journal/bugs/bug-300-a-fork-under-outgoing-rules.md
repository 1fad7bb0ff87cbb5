# Bug 300: After an upgrade, a gateway with a new disk forks its stored blocks

**Fixed.** A gateway took up a held block only if it named the rules that the schedule has for its number. Since [bug 217](bug-217-an-upgrade-drops-a-block.md) a block may also name outgoing rules, and the chain's terms did not list those.

**How it showed.** On four real validators, three blocks were stored and waited for the chain's rate. The owner upgraded the chain, and the gateway's disk was wiped.

| then | what happened |
|---|---|
| The validators restarted, and a new bundle was posted. | It became final in the place of the first. All three stayed `received`. |
| The first bundle was posted again, on its parent. | It got 200 under another id, and was then refused for losing to itself. |

No block had been called `saved`.

**The fix.** The terms list the outgoing rules. Asking `/rules` for the hash would not do, since a client caches rules, and so cannot tell that they are shut out.

**The test.** `a_wiped_gateway_signs_no_sibling_of_a_stored_block_under_outgoing_rules`.
