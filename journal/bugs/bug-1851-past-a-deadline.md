# Bug 1851: A standby's `/prepare` refused a stored body whose deadline had passed

**Fixed.** The test of the gateway's fixes at 620eebe3 found it. It got 422, and then became final.

**The cause.** The lists of stored blocks were read only under outgoing rules. But another time or other messages can change a verdict too.

**The fix.** They are read before any refusal by the rules of a chain with mail, if the parent is named. That costs a round trip.

**The test** is the case `past_a_deadline`.
