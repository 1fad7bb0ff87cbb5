# Bug 744: one liar could hide every move from a client

**Fixed.** It was found by reading, and was never released.

A client told validators the sum of the numbers of the locations that it knew, and got an answer only if theirs was higher. But a liar can sign its own location with number 100, and show it to clients alone.
Such a client then learned of no honest validator's move for as long as it ran.

It now sends a hash of what it knows, and gets the list whenever that differs. So a liar can cost it only that list, every two seconds while some validator does not answer.

The test is in `validators_and_clients_follow_signed_moves`.
