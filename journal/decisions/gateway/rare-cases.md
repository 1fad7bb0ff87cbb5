---
summary: "Rare cases of the HTTP interface and of running a gateway, which the manual leaves out."
---
# Rare cases at a gateway

These hold for version 4. [The API](../../../docs/api.md) and [the guide](../../../docs/running-a-gateway.md) leave them out, since a program that follows those pages need not tell them apart.

## Posts

- The same bundle with the same parent is the same block even with other `parts`, `cpu_ms` or rules. It may then become final under another id, with the post's in `replaces`.
- A gateway remembers its failed blocks for 512 numbers, and other servers may never have heard of them. One that cannot ask the validators still answers the repeat of a block on its disk, with `at_least`.
- After 400, 401, 405, 408 or 413, this gateway has signed nothing. After 422 `invalid-block` or `too-slow`, another gateway may have taken the body under earlier rules.
- 503 `contested` comes after the gateway has waited 5 s for the parent's other child, which it names as `rival`.
- A gateway takes a block that waits over 30 s for the chain's rate if the chain's interval is that long itself. In a shortage, validators accept only the blocks up to `granted_through` in the chain's terms. `granted_ms` there shows what the chain has been lent.
- `rules=HASH` takes the hash of the rules, or else the newest rules whose module has it. `/prepare` takes it too. With only a `head`, the gateway runs both modules until the chain has switched.
- Another order can replace new rules until a block under them is included. So the first such post is answered only then, and is `dropped` if they were replaced. Behind a long queue it gets 429, and after 20 s 500.
- A rejected registration can be kept from ever becoming valid by giving it a last height. The commands first send an order with a signature of zeros: if only that is rejected, it fits.
- Without a gateway, a block goes to its backers at `/v1/hand-in`, and the resulting certificate is repeated at `/v1/candidates` until it is included. `submit --quick-proof FILE` writes the quick proof. `submit --parent ID` exits with 0 if the body is final there.

## Reads

- Events wait for the relay chain's proof, but for the plain stream at the block's own gateway, which comes with the quick proof. Once a quick proof exists, no server calls the block less than final: a read without `hint` waits for the ruling.
- A server that is over 12 s behind gives 503 for anything that could be stale. `/v1/status`, `/metrics` and the explorer always show a validator's own view. A chain's list of `backers` is only a hint.
- A page of history leaves no block out. It stops before one that cannot be given, and the next request gets that block's error. Each of its blocks counts as one read.
- `lattice status ID` also exits with 0 for a block that is proven to have failed. `chain upgrade` does so once it has seen the change on the relay chain.
- While chains are still arriving from the last epoch, `/v1/chains` gives 503. With `arrived=true` it lists those that have arrived.
- A validator's URL reaches the live epoch, unless the header `lattice-genesis` or `?epoch=N` names another. A closed epoch answers 503 `moved`, and its `/v1/change` names the successor.

## Messages

- Once the parent has a child with that body, `/prepare` gives that child's bundle. The post of a bundle that was prepared before then is answered with that child too, unless it differs in the `take`, `time_ms` or `head` that was named. Then it gets `wrong-mail`. The bundle records whether the first two were named, so every gateway gives the same answer.
- Under rules without messages, a bundle that begins with a whole envelope gets `wrong-mail`.
- Senders take turns within half of the chain's limits. One on whose message the rules fail is set aside, and tried again every 30 s.
- For each of its `senders`, the inbox counts all that was final when it was asked, or calls that peer `uncertain`. That means that validators lack the sender's mailbox, so any number may wait. An import also proves that a sender has sent none.
- An imported letter is offered whoever has sent it. A letter can end before the last message.
- If another producer of the chain ignores the room, the inbox counts the messages that validators lack in that peer's `only_copy`, and the metrics in `gateway_only_copy_messages`.
- A gateway on a new disk finds its chain's untaken messages and mailbox at the validators. If the mailbox is ever lost, post the newest final bundle again.

## Disks and archives

- A restore keeps the gateway's sound files and its token, and renames the backup to `imported-1`. The gateway's own unreadable files go into folders `set-aside`. If it cannot read or verify some of the backup, it leaves `import` in place and tries again at the next start. Until then its outbox calls no message lost. A restore brings `archive-path` along.
- After a change of validators that its disk has missed, a gateway also waits for a quorum of the old ones, until they retire, unless its chain is newer than the change.
- `queue drop` frees the places of the dropped blocks, but for those that validators hold: the next start takes these up again.
- A gateway checks its archive at each start and an hour after each check. It also reads each block when that is 12 and 22 hours old, however large the archive is, and fetches a damaged one again while validators have it.
- An archive keeps all rules that are scheduled while it runs, so `chains/{name}/rules?number=N` answers for final blocks.
- A follower counts an earlier epoch's blocks only if their ids lead to a later one's, so a gap in its source hides those below it.

## Bad paths

| the path | what a gateway does on Linux |
|---|---|
| loses packets | It asks for BBR. If the system refuses that, it sends each large bundle over 16 connections, which is about three times slower than BBR |
| forgets open connections | It opens new ones, after about a second |
| drops large packets | It sends smaller ones to that validator from then on |
