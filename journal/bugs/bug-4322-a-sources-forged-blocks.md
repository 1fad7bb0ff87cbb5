# Bug 4322: a follower kept and served blocks that its source had made up

**Fixed.** A reviewer of the followers found it, and played it on real processes. A source gave forged blocks without proofs. The follower never called them final, but it stored them and served their bundles under their own ids, and each pass could bring more.

**The cause.** A block without a proof of this epoch is proven only by its child, which comes later. So it was stored at once, among the others.

**The fix.** Such a block waits in the folder `unproven`, which has one file for each number, and is never served. It joins the others when a proof or a proven child names it. Older programs ignore that folder.

One bad file at the source would then hide all the unproven blocks below it. So a follower takes the header of a block whose bundle the source cannot give, and a source gives that header although the bundle's file is unreadable.

**The cost.** Such blocks are written twice, and each block that the source lacks takes a second request.

**The test** is `a_sources_blocks_without_proofs_are_served_only_if_the_tip_leads_to_them`.
