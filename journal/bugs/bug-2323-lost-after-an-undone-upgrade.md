# Bug 2323: A final body could be called lost after an upgrade to mail was undone

**Fixed.** It was found by reading. A body was final without an envelope, and had been prepared under rules with mail, which were then replaced. Only the gateway that had prepared it remembered that. Any other took the bundle for a rival, and gave `wrong-parent`.

**The fix.** A bundle that opens to the winner's body always gets `wrong-mail`. Only its team knows which body it meant, and `/prepare` answers for that one. A true rival of that shape pays one request.

**The test** is the case `rival_like_an_envelope`.
