//! A volume over the real store, held in memory.

mod commit_dependency;
mod fixture;
mod layers;
mod model;
mod permissions;
mod random;
mod semantics;
