# Bug 69: if small relay blocks were lost on their way, the relay chain stalled

**Fixed.**

**How it showed.** CI found it. `lost_hints` drops every hint among 31 validators, a third of whom lie. The relay chain stood still from the 26th second, and a block waited over 60 s.

**The cause.** A block is pulled one piece from each of six random peers, which assumes that relayers have spread it. A small block has no relayers: its leader sends it whole to
everybody. If that is lost, only the leader has it. A block of one piece still spread within the view. Once a backlog made blocks of two or three pieces, at most half of the validators got one in time. Each failed view added to the backlog.

**The fix.** A pull of a block that is small enough to be sent whole is answered with all the pieces that it needs, which are eight at most.

**The test.** `without_hints_the_wait_does_not_grow_with_the_load` failed before, and is unchanged. Its longest wait is now 23.5 s.

**The cost.** Such a pull can bring six copies of the block, where it brought six pieces. From 80 validators on nothing changes, as those blocks have one piece.
