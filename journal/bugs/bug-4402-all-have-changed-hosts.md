# Bug 4402: an epoch whose validators have all moved to new host names cannot turn

**Open.** It is what the fix of [bug 4249](bug-4249-all-had-moved.md) leaves. Nothing is lost, and the old epoch goes on.

A charter keeps no move to another host name, unless the registrar has consented. If no validator is at its URL in the genesis, or at one that the charter keeps, the new validators know nobody of the old epoch, and it never closes.

The service could hand its new validator the old epoch's moves. Clients would then also need a way to the new epoch, whose genesis has no live URL. Until then, one validator must move with the registrar's consent, which a charter keeps.

The case `a_turn_after_all_have_changed_hosts` is expected to fail.
