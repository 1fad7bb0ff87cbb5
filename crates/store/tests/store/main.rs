//! The store's tests. They are one program, because each program compiles the generic store anew.

mod basics;
mod common;
mod copies;
mod faults;
mod freeing;
mod listing;
mod losses;
mod outages;
mod pairs;
mod register;
mod rescue;
mod scars;
mod starts;
