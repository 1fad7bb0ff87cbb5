# Bug 1029: `init --rejoin` took a genesis on which no validator starts

**Fixed.** The test of the operator's tools at 17f47d9e found it. With the file from `change status --save`, `init` said "ready", and the validator exited because that file lacks the chains' records.

**The fix.** `init` fetches the records from the other validators and checks them against the genesis hash. If nobody gives them, it fails and writes nothing.

**The test** is `a_validator_rejoins_with_its_key_and_the_genesis_for_clients`. It costs nothing.
