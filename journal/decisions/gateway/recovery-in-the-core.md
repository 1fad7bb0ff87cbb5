# How the core recovers a lost, old or damaged log

**The problem.** The old gateway finds the blocks that its disk lacks in four tasks and about 800 lines, and the simulator could play none of them. Bugs [1400](../../bugs/bug-1400-a-sibling-under-a-new-key.md), [2075](../../bugs/bug-2075-a-stored-block-behind-an-old-silence.md) and [2181](../../bugs/bug-2181-a-damaged-blocks-place.md) were all found late, on real processes.

**The choice.** `producer/src/recover` is one step of each pass, and one test before a new post is signed. A listed block is matched to its parent by line, so earlier epochs and twins need no code: the block joins the queue as it was, and the path signs it again.

| question | options | why |
|---|---|---|
| Who pages through the lists? | The core, with a question for each validator, or **the edge** | 600 answers would each cost a pass. The edge uses the pure `Lists`, and so does the old gateway |
| Is a listed block run first? | **Yes,** or leave that to its delivery | Backers spread invalid blocks too. Posts would be built on one, and be dropped with it |
| What keeps a damaged record's place? | Its number, or **8 bytes each of its line and its parent's, in its key** | By number alone no repeat could be recognized, and the place would be kept on a rival's line too |
| Is the post made again from its sound bundle? | **No** | The damaged record had its module and its stated head, so it could run under rules that its team never named |
| Does a force outlast a restart? | **Yes** | A first version forgot it, so a silent epoch needed a force at every start |

**What it costs.** A start reads a quorum's lists in each epoch, and then takes one more look. Lost blocks come back one after another. A running gateway asks nothing more.

## In the simulator

The checker fails a gateway that signs a new post beside a block that was stored before its start, or beside a damaged record, unless an order, a ruling or a force excuses it. An operator forces only past damage or a block that was never stored.

A block is stored and not included for well under a second, unless it waits for its chain's rate. So `--gateways --lost-disks` has teams post faster than that. Its first 112 seeds passed, took up 957 posts, and needed one force. Each takes about 5 s of CPU.

| planted bug | the first seed that found it | a scripted test finds it |
|---|---|---|
| No post waits | 6 | yes |
| A damaged record keeps no place (2181) | 36 | yes |
| A block that the log has dropped is not taken up (1400) | none in a short batch | yes |
| Earlier epochs are not asked (1223) | none in a short batch | yes |
| A retired epoch is waited for (like 2075) | none in a short batch | yes |

Those batches were cut off after 170 s on a busy machine. The likely reasons for the misses: a new key excuses most siblings of a dropped block, the other gateway soon has an old epoch's blocks stored again, and no gateway starts after a retirement.

**Not built.** A block that reaches its holders only after the lists were read is not taken up, so its team must post it again. Nor is a block of version 2 or 3, which has no line.
A log that is not marked whole takes damage to its last write before a power cut for a torn write, so the real edge must mark it, or lose that block's place.
