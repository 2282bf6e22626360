//! Pads the map of a three-node test cluster with a share of Larkspur's. See `scripts/whole-map`.
//!
//! `cargo run --release -p emberfs-map --example pad -- URL PREFIX NODES FIRST_VOLUME`

mod larkspur;

use larkspur::{NODES, VOLUMES, fill};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, url, prefix, nodes, first] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give URL PREFIX NODES FIRST_VOLUME".into());
    };
    let nodes: u32 = nodes.parse()?;
    fill(std::slice::from_ref(url), prefix, 4..nodes + 1, first.parse()?..VOLUMES * nodes / NODES)
}
