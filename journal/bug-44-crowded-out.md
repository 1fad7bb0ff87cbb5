# Bug 44: a producer is kept out of its own places at a backer

**Open.** No fix has been tried.

**How it shows.** A lying backer that has a header, and is behind the same proxy as the producer, keeps the chain's 32 places. The block missed its 60 s in four runs of five. And 59 hostile chains that renew their uploads keep a large bundle out.

**The cause.** Anybody can replay a header, so places are shared out by address. The memory for arriving bundles has no part that a chain is sure of.

**The plan.** A place needs a fresh signature of the producer, for this backer. Each chain is sure of room for one bundle.

**The tests.** `a_replayer_behind_the_same_proxy_keeps_no_place_from_the_producer` in `cli/crowded_out`, and `many_chains_that_begin_their_uploads_anew_keep_no_bundle_out` in `node/src/api/places.rs`, are expected to fail.
The first reproducer is a race, so CI does not run it. Its twin ends before any place is given up, and a second reader found it sound.
