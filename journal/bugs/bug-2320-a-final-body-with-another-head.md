# Bug 2320: A final body got `wrong-parent` for naming another head

**Fixed.** It was found by going through every refusal. Other rules give a body another head, so a repeat that named its first head got 409 although the body was final. The manual then had the team build on the tip.

**The fix.** It gets 422 `wrong-head`, or 503 `contested` until that block is final.

**The test** is `a_final_body_is_not_called_lost_for_naming_another_head`.
