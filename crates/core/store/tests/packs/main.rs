//! Old contents in packs, on slow disks in memory.

mod faults;
mod lap;
mod node;
mod random;
mod seeks;
#[path = "../support/mod.rs"]
mod support;
