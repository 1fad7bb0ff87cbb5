# Bug 248: `submit` retried a proxy's 413 for ever

**Fixed.** nginx refuses bodies over 1 MiB by default. A gateway only logged that, and the doctor passed.

**The fix.** A delivery ends as `TurnedAway`, which claims nothing, once a third and one have refused so and no two other backers are left. With fewer, liars could stop the work. `submit` then exits with the error. A gateway goes on trying, but answers a waiting post with 202 and the error. The doctor sends 5 MiB through the validator's own proxy.

**In a large network** a group is less than a third, so the delivery still went on. Once its group leaves no two backers, it now offers the bundle to all validators, and ends if a third and one turn it away.
Lying backers can bring that about, so a client does it at most every two minutes. The second test has two rows with 100 validators for it.

**The tests.** `plain_nginx_carries_its_one_mebibyte_and_everybody_is_told_of_its_limit` and `proxies_end_a_delivery_only_if_they_leave_no_two_backers_and_are_not_all_liars`.
