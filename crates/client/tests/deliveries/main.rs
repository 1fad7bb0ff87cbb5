//! Whole deliveries, among validators whose every answer a test chooses.

mod expiry;
mod network;
mod polls;
mod refusals;
mod uploads;
mod warmth;
