# Bug 1142: Offenders are misnamed or forgotten after a change

**Fixed.** The second test of the operator's tools at 17f47d9e found it. After a change, `verify --offences` prints an earlier epoch's indices, and a disabled key that leaves and returns is pardoned.

Each half was run once. The command prints an index without its epoch or key, and `Following::new` looks only at the last epoch.

**The fix.** `verify --offences` prints the epoch and the key. `ceremony plan` refuses a returning key that was disabled, unless it is given `--pardon KEY`.
No later genesis says who replaced whom, so that includes a key that came just as an offender left.

To have the protocol disable the returning key would change the genesis and gain nothing, since an offender can come back under a new key.

**The test** is `an_offender_is_named_by_its_key_and_returns_only_with_a_pardon`. **The cost** is that some innocent returning keys need the option.
