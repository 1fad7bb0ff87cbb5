# Bug 4042: a client that shut its sending side after a post's body got no answer

**Fixed.** An outside tester found it with a plain socket. The post could be taken all the same, so its sender did not learn the outcome.

**The cause.** To a server that looks like hanging up, and hyper then drops the request.

**The fix.** While a post's answer is owed, the end of the input is held back from hyper. A body that ends early still fails at once. Hyper's own setting was not used, since it would also keep each waiting read of a client who has gone, and each hand-in that was called off. So reads, and the requests of our library, end at a hang-up as before.

**The cost.** A post whose sender has really gone runs to its answer, and holds its place until then.

**The test** is `a_post_is_answered_after_its_sender_has_shut_its_side`.
