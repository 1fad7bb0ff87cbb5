# Bug 4032: `trustEpoch: null` trusted every retired epoch

**Fixed.** An outside tester of the clients found it, in the JavaScript verifier.

**The cause.** A default replaces only `undefined`, and `Math.min` takes `null`, `false` and an empty string for 0. So a setting that was left blank passed the proofs of all retired keys.

**The fix.** Anything but a positive integer is a `TypeError`. The other options, `block` and `checkedHash`, already refused such values. It costs nothing.

**The test** is `verifiers/js/tests/options.test.mjs`.
