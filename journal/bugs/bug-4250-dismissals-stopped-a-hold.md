# Bug 4250: the registrar could keep validators from `hold`, by dismissing them

**Fixed.** An outside tester of the operator's tools found it. After 16 dismissals, a validator's `hold` had to wait for over two hours.

**The cause.** The service answers each dismissal, and each answer used up ten minutes of its allowance of requests.

**The fix.** An answer that asks for nothing else is free. There is at most one for each decree, so no validator can fill the relay chain with them. It is a rule of version 5.

The test is `answers_to_dismissals_leave_a_validator_all_its_requests`.
