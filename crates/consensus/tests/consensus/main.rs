//! Whole networks of logs, in simulated time. Throughout, a witness checks that nobody contradicts
//! itself (R10), and that all deliver the same certified blocks in order.

mod catching_up;
mod clocks;
mod formats;
mod net;
mod progress;
mod restarts;
mod unfinalized;
