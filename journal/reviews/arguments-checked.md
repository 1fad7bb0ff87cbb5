---
topic: "Tests and reviews"
summary: "Most arguments that a bug has no fix hold, and five claim too much."
---

# Arguments that a bug has no fix

Pages that changed since a2351c27 argue that some bugs have no fix, or break no promise. A model that wrote none of them checked each, by reading only.

## These claim too much

| bug | why | what is left to do |
|---|---|---|
| [1627](../bugs/bug-1627-a-slow-earlier-epoch.md) | A silent epoch does look like one that is switched off. But operators must keep it on for 49 hours, so giving up after 10 s is a choice. A longer pause can cost a stored block its place. | Wait while that epoch is owed, and let `--force-block` end the wait. Until then it needs an expected failure. |
| [9](../bugs/bug-09-repairs-count.md) | The sum is right, but the share of the link that the registrar may grant is ours to choose. Nothing is lost meanwhile. | Under seven validators, grant at most half and repair with the rest. |
| [85](../bugs/bug-85-kept-too-long.md) | It holds if nearly all were off, as in its tests. The last section says "over a third", but the others then still have their monotonic clocks. | Narrow the claim. Going by their clocks has not been ruled out. |
| [90](../bugs/bug-90-doubt-for-a-day.md) | No rule of *repair* can end the doubt. But the page itself names a second round of saving that could, and which was not tried. | Say "no fix within this protocol". The same goes for [207](../bugs/bug-207-ready-is-not-repaired.md). |
| [380](../bugs/bug-380-late-lapses.md) | The two records are the same. But the honest block's needs a third of liars *and* a validator that mismeasures, and only the 60 s are among the README's promises. Bug 1601 settles the same conflict the other way. | Call it a choice. A promise stays broken, after one real attempt. |

## These hold

| bug | remark |
|---|---|
| [1151](../bugs/bug-1151-a-dispute-on-trial.md) | It breaks none of the five promises. It does break P205, whose two sentences conflict once trials have no clock. |
| [1341](../bugs/bug-1341-retired-keys.md) | For a verifier with only today's genesis and a proof. A test shows the equal bytes. Signed tips would still stop forgeries above them, as the page says. |
| [317](../bugs/bug-317-an-outage-ends-event-sources.md), [761](../bugs/bug-761-the-last-to-move.md) | No server of ours gives a proxy's 502, and none answers at a dead address. |
| [1621](../bugs/bug-1621-letters-in-the-archive.md) | Once every copy is lost. More copies could be kept within a quota, and a block that is archived without its proof could be used. |
| [1601](../bugs/bug-1601-a-valid-block-lapses.md) | For a block that really overruns. It does not cover an honest block whose compiled code is missing, and says so. |
| [1602](../bugs/bug-1602-padded-votes.md) | For the backers, whom nobody can blame before the trial ends. The padded votes break P27 and have a fix, which was not tried. |
| [1301](../bugs/bug-1301-a-seal-drops-a-queue.md) | The old gateway refuses posts once suspended, but what it has queued by then stays unseen. |
| [1400](../bugs/bug-1400-a-sibling-under-a-new-key.md), [1622](../bugs/bug-1622-refused-by-new-rules.md) | A block that never left a gateway has no other trace, and a retired key's looks like a thief's. |
| [1666](../bugs/bug-1666-repair-yields-to-checks.md) | The certificate's signers hold the block without that validator. |
| [What no gateway can mend](../decisions/gateway/what-no-gateway-can-mend.md) | All three. A message that traps stalls no chain, so P114 holds, and a dead receiver looks like a slow one. `expired` and `dropped` claim no more than is known. |

## These have no argument

- The rest of [502](../bugs/bug-502-a-crossing-waited-for-denials.md) is a 503, and so no wrong answer. Nothing shows that it has no fix.
- The rest of [1013](../bugs/bug-1013-final-repeat-called-untaken.md) has a fix: 500 for a post that names its parent in an outage. That the judges forbid it is no reason for a wrong answer.
