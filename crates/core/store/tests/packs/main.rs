//! Old contents in packs, on slow disks in memory.

mod faults;
mod lap;
mod node;
mod random;
mod seeds;
mod seeks;
#[path = "../support/mod.rs"]
mod support;
