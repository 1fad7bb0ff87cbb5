# Switching on a new rule of the relay chain

The genesis names the rules, and a change of the validators switches them. Version 3 kept both sets of rules in one program. [Version 4 no longer does](one-version.md).

## The problem

The fixes of bugs [1150](../../bugs/bug-1150-a-drop-undoes-an-upgrade.md) and [1151](../../bugs/bug-1151-a-dispute-on-trial.md) change what `State::apply` does. Operators upgrade one at a time, so two releases run together.
At the first relay block that meets the new rule, they would compute different states. If neither side is a quorum, the network stops. If one is, the other can no longer follow it.
A new release that replays stored blocks must also apply the old rule to them.

## The options

| option | for | against |
|---|---|---|
| A height or a date in the program | It is simple. | Networks differ in height, and nothing shows that their operators are ready. |
| New validators refuse to vote for what the new rule forbids. | No state changes. | It can only tighten a rule, so it cannot fix 1150. Old honest leaders lose their views for as long as such an entry is in their pools. |
| Validators signal in the relay chain, and the rule starts once enough have. | It needs no ceremony. | Old programs reject a new kind of entry, and a count in the state changes its root. The signal itself is a new rule. Liars can signal, so a quorum of signals can still strand a third of the validators. |
| The genesis names the rules, and a change of the validators switches them. | Every signature covers the genesis, so votes under two sets of rules never mix. Old programs refuse an unknown version at once. | Each switch costs a change, with two validators on each machine for a while. |

The last is the choice. [The formats](../../../docs/formats.md) already tie the protocol to the genesis's version, and it adds nothing to consensus.

## The steps

1. A release reads versions 2 and 3 of the genesis. Each changed rule asks the validator set for the version. Under version 2, states, encodings and roots stay the same, byte for byte.
2. Operators and teams install it one at a time. Nothing has changed yet, and they can go back.
3. The registrar plans a change to a genesis of version 3, which may have the same validators. An old program cannot read that plan, so it cannot take part. A change that lapses leaves the old epoch running.
4. The new epoch applies the new rules from its first block. Upgrades that it inherits count as named. A plan may never lower the version.

Gateways and verifiers must read version 3 before step 3, since they follow the link to the new genesis.

## What building it added

- **A plan has the version of the genesis that it founds.** Otherwise a new program would make another genesis than an old one from the same ceremony. The same holds for a carry-over's signed file, which founds version 2 unless it names another.
- **An old verifier keeps working with the genesis that it has,** since a link hides all that it need not read. Only a new genesis file is refused. We could have hidden the rules in the nonce and left `version` at 2, but an old validator would then join and fork.
- **An epoch that is known only by a link** has the least version that it can have.
- **Seeded tests keep version 2.** Every draw follows from the genesis hash, so another version would be another seed. The seeds that each commit draws play version 3, as do the state machine's tests and all real processes.

## The tests

The golden vectors of version 2 pass unchanged, and three new ones cross from 2 to 3.
The case `upgrade` takes a network of 17f47d9e to version 3 with the same validators. A gateway of 17f47d9e waits through that change and loses none of its queue, and that release's `lattice verify` accepts a proof of the new epoch.
