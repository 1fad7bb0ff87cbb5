# Bug 1649: a leaver's `join` failed and left its endorsement

**Fixed.** A reader of `join` suspected it.

Run again after the chains had ceased to fit, a leaver's `join` failed, and its earlier endorsement stood. It now withdraws, as a member's does.
The test is `a_leaver_that_gives_up_takes_its_endorsement_back`.

It still exits once it has endorsed. To stay until the closing would hang a script that runs several leavers in turn.
