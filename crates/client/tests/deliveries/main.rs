//! Whole deliveries, among validators whose every answer a test chooses.

mod expiry;
mod network;
mod polls;
mod queues;
mod quick;
mod refusals;
#[path = "../support/signing.rs"]
mod signing;
mod uploads;
mod warmth;
