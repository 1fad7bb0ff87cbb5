# Bug 2641: after a revival, validators with lost disks deny a stored block

**Fixed.** The case `loser_before_a_revival` shows it.

1. Among four validators, two rivals are stored at each of four numbers. One of each pair is never included.
2. All stop, two lose their disks, and the network is revived. The other two still have a chunk each, which is enough.
3. The validators change, and a gateway and all validators are asked for each bundle, eight times.

33 answers were 410 `no-record`, all from the gateway or the newest epoch, and only for the four losers. The same servers gave 200 at other times.

**Cause.** A client asks for the header before the bundle. A revived validator asks its peers for a proof or a chunk that it lacks, but for a header it reads only its own disk.
So those with lost disks deny the block, and a third and one of them are believed. A final block has a proof, which hides this.

The act `ethereum` found it, in one of 38,531 requests.
