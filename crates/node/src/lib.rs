//! A validator as a process: its configuration, its key files, its founding and its HTTP API.

pub mod api;
pub mod ceremony;
mod cgroup;
mod compiling;
mod config;
pub mod courier;
mod data;
pub mod doctor;
pub mod estate;
mod first_check;
pub mod hatch;
mod identity;
pub mod keyfile;
pub mod logs;
mod moves;
mod ports;
mod priority;
mod process;
mod replaced;
mod retirement;
mod seams;
mod successor;
pub mod tape;
mod tenancy;
pub mod words;

pub use config::{Config, ConfigError};
pub use data::{belongs_to, clear_data, lacks_data};
pub use identity::{Identity, read_genesis, read_predecessor};
pub use ports::listen_for_api;
pub use process::{found, keep_disk_threads, run, run_as, stop_signal};
pub use retirement::mark_of_retirement;
pub use seams::{Parts, Seams};
pub use successor::{
    end_revival, found_revived, found_successor, note_of_endorsing, note_of_leaving,
};
