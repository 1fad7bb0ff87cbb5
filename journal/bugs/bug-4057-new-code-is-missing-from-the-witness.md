# Bug 4057: a transaction that makes code which an older account has is never included

**Fixed.** An outside tester, who tried other projects' bug reports on the Ethereum node, found it. A factory made a vault and then called the one before. The estimate passed, the transaction vanished, and its sender was banned.

**The cause.** ethrex's EVM made the witness, and revm needed it. The first keeps new code by its hash at once, so it never read the older account's. The second learns new code only when the transaction ends.

**The fix.** The node runs its blocks with the rules' own code, so the witness is what the rules have read. The page on [one EVM](../decisions/rules/one-evm-runs-blocks.md) has the cost.

**The tests** are `blocks::new_code_that_an_older_account_has_too_is_in_the_witness`, and `operating.test.mjs` under the module of release 4.
