# Bug 3000: after a change of validators, an inbox waited for another chain's trial

**Fixed.** The case `trial_changes` of the long tier found it.

A gateway with `--senders all` lists the chains before it answers `/inbox`, so that it misses no message that was final. Validators refuse that list until every chain has arrived from the last epoch.
So while one chain stayed behind for the trial of a slow forgery, every such inbox answered 503, here for 106 s. `lattice submit --senders` and the chains of `lattice status` need the same list. No answer was wrong.

The case was meant to show that other chains' messages move at once, but only counted them at its end. It failed because one pair of chains had 20 messages where it demands 21. It now demands five more final blocks of each chain while the trial lasts.

**The fix.** `/v1/chains?arrived=true` lists the chains that have arrived. After a refusal the library asks a third and one which chains are away, and then for that list.
Both answers are current, so in this order a chain that arrives between them is in one at least. The inbox marks a chain that is away as `uncertain`, as it does any sender whose newest block nobody proves.
