# Bug 4062: the two EVMs differ on an empty account of the genesis

**Fixed.** Two testers of the Ethereum node found it. A transfer of nothing to such an account vanished. A final block with one ended every node, at every start.

**The cause.** ethrex assumes that no account is empty. revm deletes one that is touched, as EIP-161 says.

**The fix** is [one EVM](../decisions/rules/one-evm-runs-blocks.md), for blocks that the node builds and for those that it follows. So chains that have such an account need no change.
A block that an earlier release had built wrongly, and that the gateway never took, is left out at the start.

**The test** is `blocks::an_empty_account_that_is_touched_is_deleted`.
