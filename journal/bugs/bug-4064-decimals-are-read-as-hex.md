# Bug 4064: decimals in an Ethereum genesis are read as hex

**Fixed.** A tester who followed the documents as a new user found it. `"gasLimit": "30000000"` became 805,306,368, in the chain's first head.

**The cause.** ethrex reads some numbers as hex, with or without `0x`.

**The fix.** `init` refuses those without `0x`. Reading them as decimals would give a chain that was founded from such a file another first head. Its team puts `0x` in front.

**The test** is `disks::a_genesis_that_is_unclear_or_useless_is_refused`.
