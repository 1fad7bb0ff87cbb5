---
summary: "Each number of a chain has a place, to which the state or a ruling commits, so one validator proves any stage."
---

# Proven stages

## The problem

An end had a proof, but any other stage was the word of a third and one. So was the timeline of a final block. Among 600 a status therefore took at least 201 requests, and a gateway asked that for each reader's poll.
A validator also could not always tell a block that had lost from one whose ruling had expired ([bug 123](../../bugs/bug-123-a-losers-stage.md)).

## The options

They were argued, and only the last was built.

| option | what is wrong with it |
|---|---|
| A mountain range of all rulings, in which each names its chain's previous one | It was the plan. It shows a range complete only to whoever still has the rulings, and bug 123 is about those that have expired. It also changes the relay header. |
| A tree of all pending blocks by id | It proves that a block is pending, or is not. It says nothing of one that has ended, so a liar could call any final block `received`. |
| The stages in the chain's own record | Each approval would copy and hash the whole record, and the hash that vouchers and polls compare would change three times as often. |
| The timeline inside the ruling | Every finality proof grows by about 70 bytes, and every verifier must parse what decides nothing. |
| **A place for each number, in the leaf beside the chain's or the ruling's** | Chosen. No format and no verifier changes. A proof's path has one more hash. |

A block's number is in its header, and every question about it is a question about that number. The dropped blocks stay in the state until their number is final, and then move into that ruling's place.
So nothing is forgotten early, and the state needs no cap: only a window of numbers is open, an invalid block costs two backers their standing, and lapses at one number come ever more rarely.

## What it costs, and gains

Each state root takes one more hash for each chain, and two for each pending block. A status among 600 takes one request, which `a_current_stage_takes_one_request_among_600` counts.

`backed` was the word of a block's few backers, so only the smallest networks ever gave it a third and one. The library now says `received` until inclusion. A gateway still says `backed` of its own blocks, by their certificates.

## Wrong guesses

- A poll was first to take any proof. But a liar could then show a final block as `received` for ever, where a third and one had been at most 12 s behind. So a poll goes by the relay block's time, and falls back on a nonce.
- The first form indexed the pending blocks by a chain's serials. Roots are also taken of forged snapshots ([bug 640](../../bugs/bug-640-a-forged-snapshot-panics.md)).
- A closed epoch's root has another form, so that it proves no tips. But it must go on answering for its blocks, so a stage's proof can name the closing.
