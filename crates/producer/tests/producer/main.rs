//! The core, on an edge that a test scripts. The simulator plays it among real validators.

mod backers;
mod bench;
mod disks;
mod ends;
mod envelopes;
mod false_answers;
mod late_reads;
mod lost_disks;
mod posts;
mod quick;
mod signing_again;
