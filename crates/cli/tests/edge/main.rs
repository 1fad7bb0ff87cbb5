//! Real validators and gateways among what the internet puts around them.

mod balancer;
#[path = "../common/mod.rs"]
mod common;
