//! A validator as a process: its configuration, its key files and its start.

pub mod ceremony;
mod config;
pub mod files;
pub mod keyfile;
pub mod logs;

pub use config::{Config, ConfigError};
