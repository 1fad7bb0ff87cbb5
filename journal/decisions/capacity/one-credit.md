# One credit, which overloaded backers cut by the predicted delay

## The problem

[The first attempt](reservations.md) at one rule for capacity could not land. Nothing held a block to its time, and its rule for backers doubled the wait under a lasting overload.
Lapses now do the first. This page is about the rest. All figures are simulated seconds, of one seed.

## What a chain reserves

The design had rates for time and for bytes. We reserve one mean block in each interval, which is the largest unless the registrar says less. A change of the interval then keeps its old meaning, and most chains need no new number.
The bucket stays one number: a block's price is the most times that it exceeds the mean in anything. It still refills at twice the rate, since the credit alone bounds the wait, and at the plain rate a chain would never catch up.

The share that a validator checks is (`faulty` + 4) ÷ the honest ones, which counts the backers and needs no special case for small networks.
Eight cores then carry 62 default chains among 100 validators, and sixteen carry `full-target`.

A chain of 100 ms with the default limits would reserve eight cores, so its documented registration would be refused. By default it gets less time instead. A smaller mean time would have throttled it, since producers declare all that is allowed.

## The backer's rule

One block of each chain can be too much, so in every variant a credit below one block is kept by rests. The question was what to measure.

| | `slow-checks`, from acceptance: p99, longest | too little CPU: longest | `thin-links`: p99 from due | starved attack: p99 from due |
|---|---|---|---|---|
| windows and rests, with the old queue of checks | 31.0, 35.2 | 58.5 | 33.4 | 22.5 |
| the blocks' ages, squared | 42.1, 51.9 | 77.2 | 28.6 | 20.6 |
| cubed | 37.7, 38.8 | 79.3 | | |
| cubed and much stricter | 32.3, 33.8 | 77.7 | | |
| open blocks ÷ approvals a second, halved during disputes | 21.8, 24.1 | 55.5 | 30.4 | 24.8 |
| that, with disputes excusing a span of a chain's own delay | 31.4, 35.1 | 54.7 | 22.7 | 19.4 |
| and a third of the backer's queue under overload | 21.8, 22.8 | | | |
| and more credit for [long blocks](../../bugs/bug-360-long-blocks-on-slow-machines.md) | 23.7, 27.8 | | | |

The queue of checks and the draws changed between the rows, so the gains in the last two columns are not the rule's alone. The jump in the sixth row came with a queue that gives hand-ins a third of the workers:
the wait had moved to before inclusion, where the pace cannot see it. [The clock of relay blocks](../../bugs/bug-361-a-slow-relay-chain.md) came after all these runs.

**Ages fail however strict the rule is.** A first burst ends all at once, and no block is old then. So every chain comes back with its whole credit, and nothing shows until those blocks have aged.
The predicted delay rises with the first few that come back. Over 200 s with too little CPU, the longest wait was 55.7 s against 61.8, and 351 blocks ended against 376.
`third-malicious` had a p99 of 18.6 s, and `false-disputes` 7.6 against 7.4.

We chose between variants with a small queue model first, which is not kept. In it:

- Taking the larger of the age and the predicted delay gained nothing, so ages went.
- A delay that falls by 3 s a second let two blocks of each chain in, and doubled the longest wait.
- Rests that fade smoothly above one block were worse than rests that end there: 124 s against 47.
- The highest recent rate of approvals was kinder to a short stall, but let a sudden slowdown wait 40 to 47 s against 25.

## Why rests stay

They were meant to go with the admission windows. But no credit can be cut below one block without them. With `--set longest_rest_ms=0`, accepted blocks in `short-of-cpu` waited 23.3 s on average for 17.7, and 55.6 s at the longest for 44.8.
Only 442 became final, for 487. Each is one run.

## What is left

- A first burst is still accepted whole ([bug 45](../../bugs/bug-45-too-little-cpu.md)), and chains whose backers lie keep their whole credit ([bug 50](../../bugs/bug-50-documents.md)).
- No real machines have played this rule.
