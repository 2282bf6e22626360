//! The tests of `main.rs`, in a cluster that has not been finalized.

mod disk;
mod oracle;
mod random;
mod scenarios;
mod world;

const VERSION: emberfs_types::Version = emberfs_types::Version::OLDEST_RUNNABLE;
