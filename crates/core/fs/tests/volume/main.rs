//! A volume over the real store, held in memory.

mod fixture;
mod layers;
mod model;
mod permissions;
mod random;
mod semantics;
mod shows;
