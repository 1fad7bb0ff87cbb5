# Bug 1341: retired keys can prove a block that never was

**Fixed in part.** A genesis now [takes no earlier epoch's word](../decisions/epochs-and-versions/retired-keys.md), and servers add the newer epoch's. The case `retired_validators_fork` and `a_later_genesis_refuses_a_block_that_retired_keys_invent` test it.
The rest of this page is from when it was open. Its argument holds, and is why a stored proof needs its own genesis, an anchor or `--trust-epoch`.

**How it shows.** Over two thirds of an earlier epoch's keys sign a proof in that epoch's name, and it verifies with every later genesis.
So does a later block of a carried-over network, with any genesis but [the carried one](bug-1340-proofs-that-were-left-behind.md).

**The cause.** A genesis is fixed before its predecessor closes, while chains still grow. So it cannot say where they stood at the hand-over.

| option | why it is not enough |
|---|---|
| Refuse relay heights above the closing's | Pending blocks become final after the closing, and a forger chooses its heights. |
| Refuse all proofs of earlier epochs | Archives and receipts would stop verifying. |
| Put the chains' tips at their arrival into the genesis file, outside its hash, with the new epoch's signature | Not built. It needs a new format and a new signed statement, and helps only with a file that was fetched after the hand-over. A forger could still invent a sibling of an older block. |

## Why a genesis and a proof cannot show it

Take one network up to its adoption, and let it go on in two ways. In one, a further block becomes final before the closing. In the other none does, and the retired keys later play the first way in private.
Both give the same successor's genesis and the same proof, byte for byte. A verifier must accept it in the first, so it accepts it in the second.
`a_forgery_by_retired_keys_has_the_bytes_of_a_genuine_proof` plays both. A bound on heights or numbers would pass the test above, and stop no forger.

Only keys that no longer exist help, or a verifier that asks the running network. Keys that are erased as they age still rely on operators keeping no copy, which is the present assumption.

The same holds for a carried-over network's own genesis. Its programs are those of the first release, and to them fuel that comes back after the signing is a carry-over that was called off.
No order of that release is beyond its registrar's recall, and stopping the old validators would lose their bundles.

## A gateway's reads

A gateway checked an earlier epoch's proof only against the tip with which the chain had arrived. So its status, its history and its archive took a forged sibling of any older block, from an old URL, a liar or a follower's source.
Seven such reads in `retired_validators_fork` gave the forgery. `client/src/ancestry.rs` now has the present epoch bear each ruling out.

| the ruling | what it takes |
|---|---|
| One of the chain's last 1,024 blocks | Its id must lead to the arrival tip. Each header is read once |
| Any other | A third and one of the present epoch must have given such a ruling within the last minute. They do so only while that epoch serves |
| One from a follower's source, or from an archive's `import` | Its child must name it, however old it is |

An import took any epoch's proofs until version 5, although the manual said that its source needs no trust. `an_import_takes_an_earlier_epochs_proof_only_of_a_block_that_its_child_names` shows that. The price is that a missing header leaves an earlier epoch's blocks below it unproven. An operator who trusts that archive can serve it, and import the newer one. A backup of the gateway's own data directory is trusted as before.

Following the ids without a limit would close the rest. But a day of a chain of 100 ms has 864,000 headers, and each new reader would get 503 until it had them all.
Validators only pass old proofs on, and do not check them so, or each would read every chain's headers.

**What is left is outside the fault model.** For the two days in which an epoch serves, its validators have the only copies of its bundles, so at most a third of them may be faulty then.
A verifier that is given an old genesis is told to trust those keys.
