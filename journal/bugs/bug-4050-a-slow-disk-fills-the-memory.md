# Bug 4050: a slow disk took a validator past its stated memory

**Fixed.** An outside tester of the limits found it.

**How it showed.** One disk of four wrote 3 MB/s under blocks of 10 MiB. That validator grew to over 5,000 MiB, against a budget of 4,200.

**The cause.** The chunks that wait for the disk were bounded by their number, 512. In a small network each has up to 5 MiB, and is held twice.

**The fix.** They may also have at most 128 MiB together. A further one is dropped before its chain pays for it, and its backers send it again.

**The cost.** Among four, a burst of over 25 of the largest blocks needs a second sending if the disk cannot keep up. Among 600 the count is still the bound.

**The test** is `a_slow_disk_has_only_so_many_bytes_waiting`.
