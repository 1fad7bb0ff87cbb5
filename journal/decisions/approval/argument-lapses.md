---
summary: "The full argument for R19: blocks that run too long."
---
# Blocks that run too long

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

The same fuel can take 200 times as long in one program as in another. So [capacity](../capacity/argument-capacity.md#capacity) goes by the time that a block declares, and something must hold it to that.
A clock may delay, decline or drop a block. It never finalizes one, or punishes a validator.

## A block's time

A block may run for its declared `cpu_ms`, plus a little for starting (`protocol/src/run_time.rs`). A slow machine must not blame the block, so only CPU time counts, scaled to a reference core by the machine's own benchmark.
Nor must a machine that lacks the rules' compiled code. Its run changes over when the code comes, and the interpreter's time makes a block late only if 30 s have not sufficed to compile its rules, on a machine that compiles others.

Workers take checks in the order in which they are due, in short slices, so a long run does not hold up a short one. A block in [parts](../../../chains/README.md#parts) may use several idle workers at once.
Beyond its time, a run delays its own chain's later checks. At one and a half times, a backer declines the block. At twice its time, the run gets little more than idle workers, and the validator calls the block *late*.
That makes all the others run it.

## Lapses and trials

**R19. A block that `two_thirds` have called late *lapses*, and is then tried.** They are heard only from 20 s after its draw, and only while it is unapproved or disputed. It is dropped with its descendants.
Each of these blocks that lacked a verdict goes on *trial*, and the chain includes nothing until all trials have ended. A trial ends like a dispute (R7), and its losers are punished (R9).
None of these blocks ever becomes final, so their contents can safely be sent again. Calling a block late is never punished. A validator does not do it to a block that it [may have signed](argument-quick-proofs.md#the-rule).

Without the trial, liars could back invalid blocks that are too slow to judge, until they won a draw. A trial has no clock, so it gets them disabled.
Descendants are tried so that a slow parent shields nothing, and no update of the chain changes a trial's rules or ends it.

Liars alone cannot make a block lapse, since half of the honest validators must also measure twice its time. A chain whose blocks lapse repeatedly waits ever longer, starting at 30 s.
A validator that finished the block in time also calls it late after 40 s, if those who do and those who are down make `two_thirds`. Too few are then left to approve it.

Trials run on spare capacity, and only fuel bounds them. The slowest that we know takes about a quarter of an hour. Chunks, verdicts and rules are kept meanwhile.
Chains take turns of up to 20 s. Longer trials run one at a time beside those turns, as far as memory allows.
Its backers stay in good standing until it ends, so they can have one try on each other chain.
