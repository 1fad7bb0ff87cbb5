# Bug 2321: A parent that had failed under one id made its children lost

**Fixed.** It was found by going through every ending. A block can be refused for its head, or lapse for its time, while another gateway has the same body with the right ones. A post on the failed id got `wrong-parent`, and its body could then become final on the twin.

**The fix.** It gets 422 `parent-failed` until a block with that number is final. Then it is lost, or goes on the twin. `refused`, `invalid` and `orphaned` free a body only with `lost_to`.

**The test** is `a_parent_that_has_failed_under_one_id_frees_no_body`.
