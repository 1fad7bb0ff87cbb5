# Bug 159: a request that could not be parsed got no problem document

**Fixed.**

**How it showed.** A tester got 400 and 414 with an empty body, although [the API](../../docs/api.md#errors-and-limits) promises a problem document with every error.

**The cause.** The HTTP library answers a malformed or overlong head by itself, before any route sees it, and has no setting for that.

**The fix.** Its answer is held back, and the server gives 400 `bad-request` with the library's reason (`http/src/server/unparsed.rs`). The library's answer is told by its time: no route's answer is owed then.
Telling it by its bytes would have let a bundle imitate it.

**The test.** `a_request_that_cannot_be_parsed_gets_a_problem_document` in `http/tests/limits.rs` failed before.

**The cost, and what stays.** 414 and 431 are now 400, since each code has one status. Each write takes an uncontended lock.
If a client sends a malformed head without waiting for its last answer, and that answer has not left the buffer yet, the bare one can still follow it.
