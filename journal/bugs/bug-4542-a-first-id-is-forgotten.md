# Bug 4542: an archive calls the first id of a final block unknown

**Fixed.** A tester of the queue's fixes found it.

**How it showed.** 560 blocks after a block had been prepared again, the id that came with its 200 got 404 `unknown-block`. After a restart, the repeat of its child's post got `unknown-parent`.

**The cause.** Only the core links the first id to the final one, for 512 numbers.

**The fix.** Before a final post's bundle leaves the queue, the archive gets the header of each other block that it has had, in the folder `twins`. That also covers a block that was only signed again. When an id is denied, as a read or as a parent, the gateway looks there. The header is verified by its id, and its line proves that the final block has its body. An import copies these files.

**It costs** a small file for each such block, and a denied id one more look at the disk. A follower never had those headers, and still does not know these ids.

**The tests** are `an_archive_knows_the_earlier_ids_of_its_final_blocks`, and the case `an_archive_knows_a_first_id`.
