# A validator that is behind asks each holder for several blocks at once

**The question.** Among 1,000 validators on 150 machines of 4 cores, requests for chunks and their answers are 85% of all messages, and their packets take most of the CPU.
Do the 60 s hold once fetches share their packets, and which part of the change gains what? The simulator charges nothing for a packet, and 32 cores cannot carry this load. So we keep the 150 machines of [the last round](full-load-fourth-round.md).
