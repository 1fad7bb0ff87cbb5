# Bug 248: `submit` retried a proxy's 413 for ever

**Fixed.** nginx refuses bodies over 1 MiB by default. A gateway only logged that, and the doctor passed.

**The fix.** A delivery ends as `TurnedAway`, which claims nothing, once a third and one have refused so and no two other backers are left. With fewer, liars could stop the work. `submit` then exits with the error. A gateway goes on trying, but answers a waiting post with 202 and the error. The doctor sends 5 MiB through the validator's own proxy.

**What is left.** In a large network a group is less than a third. The delivery then goes on, since the next group may take the block, and `submit` and the gateway's log give the error within 5 s.

**The tests.** `plain_nginx_carries_its_one_mebibyte_and_everybody_is_told_of_its_limit` and `proxies_end_a_delivery_only_if_they_leave_no_two_backers_and_are_not_all_liars`.
