# Bug 4444: `callTracer` names the wrong callee of a `DELEGATECALL` to an EIP-7702 account

**Fixed.** A tester who compared the Ethereum node with anvil found it. The trace named the account's delegate.

**The cause** was in ethrex's tracer, the last use of its EVM.

**The fix.** The trace is taken from [the rules' EVM](../decisions/rules/one-evm-runs-blocks.md). It has geth's `revertReason` and its words for a revert, and stops gathering at 25 MB. Rarer failures have revm's names.

**The tests** are `calls::a_trace_names_the_account_that_was_called` and `calls::a_trace_of_gigabytes_is_refused`.
