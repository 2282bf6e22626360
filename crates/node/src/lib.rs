//! The shell of a node: everything that the pure engine must not touch.

pub mod admin;
mod config;
pub mod mounts;

pub use config::{Config, ConfigError, MapConfig, Polling, TlsFiles};
