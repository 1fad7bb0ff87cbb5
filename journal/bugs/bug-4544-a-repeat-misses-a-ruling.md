# Bug 4544: a second gateway calls a ruled body `included`

**Open, and not tried.** A tester of the queue's fixes found it, too late for a fix.

**How it showed.** A body had its ruling at one gateway. Its post at another got `included` without `at_least`, in 6 of 290 tries.

**The cause.** By reading: adopting an included block counts as taking a new one, for which a glance is enough. A glance does not ask what is final.

**To try.** Take a full look if the post's number is included.

The case `a_second_gateway_calls_a_ruled_body_final` is expected to fail.
