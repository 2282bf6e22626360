//! The simulator gives an engine every kind of input that the daemon does, or this file says which it lacks.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// The inputs that no seed reaches. Take one off when the simulator learns it, and add none.
const UNSIMULATED: &[&str] = &[
    // The library's server and the mount, which only real clusters run.
    "HostEvent::Abandoned",
    "HostEvent::Doubt",
    "HostEvent::Draining",
    "HostEvent::FailedWrite",
    "HostEvent::LastClose",
    "HostEvent::LostWrite",
    "handle_declined_walk",
    "handle_exit_check",
    "handle_probe",
    "handle_unreported_change",
    "report_losses",
    "undo_open",
    "unwatch",
    // Operators' commands, and the coordinator's news of servers and volumes.
    "accept_import",
    "give_up_as_of",
    "hide_volume",
    "note_creation",
    "note_in_use",
    "remove_volume",
    "reopen_removed",
    "set_barred",
    "set_server",
    "set_unheard",
    // A shard's own chores.
    "confine_fences",
    "handle_freeze",
    "journal_mut",
    "tidy",
];

/// The Rust source below a directory of the repository.
fn source(dir: &Path) -> String {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(dir));
    let read = |entry: std::io::Result<fs::DirEntry>| match entry.unwrap().path() {
        path if path.is_dir() => source(&path),
        path => fs::read_to_string(path).unwrap(),
    };
    entries.unwrap().map(read).collect()
}

/// The bodies of the items whose first line `is_wanted`.
fn items(source: &str, is_wanted: fn(&str) -> bool) -> impl Iterator<Item = &str> {
    source.split("\n}\n").filter_map(move |text| {
        let head = text.lines().find(|line| is_wanted(line))?;
        Some(text.split_once(head)?.1)
    })
}

fn identifier(text: &str) -> &str {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap()
}

/// The public methods that can change an engine, and the kinds of event that it takes from its host.
fn inputs(engine: &str) -> BTreeSet<String> {
    let blocks = items(engine, |line| line.starts_with("impl<") && line.contains("> Engine<"));
    let methods = blocks
        .flat_map(|block| block.split("\n    pub ").skip(1))
        .filter_map(|method| method.split_once("fn ")?.1.split_once('('))
        .filter(|(name, rest)| {
            name.starts_with("handle_") || rest.trim_start().starts_with("&mut self")
        })
        .map(|(name, _)| format!(".{}", identifier(name)));
    let events = items(engine, |line| line.starts_with("pub enum HostEvent"))
        .flat_map(|variants| variants.split("\n    ").map(identifier))
        .filter(|name| !name.is_empty())
        .map(|name| format!("HostEvent::{name}"));
    methods.chain(events).collect()
}

fn uses(source: &str, input: &str) -> bool {
    source.split(input).skip(1).any(|rest| identifier(rest).is_empty())
}

#[test]
fn the_daemon_gives_an_engine_no_input_that_the_simulator_does_not() {
    let [engine, daemon, simulator] =
        ["crates/core/engine/src", "crates/daemon/src", "testing/sim/src"]
            .map(|dir| source(Path::new(dir)));
    let inputs = inputs(&engine);
    assert!(inputs.contains(".handle_message"), "the engine's source was misread: {inputs:?}");
    let is_listed = |input: &str| UNSIMULATED.contains(&input.trim_start_matches('.'));
    let missing: Vec<_> = (inputs.iter())
        .filter(|it| uses(&daemon, it) && !uses(&simulator, it) && !is_listed(it))
        .collect();
    assert!(missing.is_empty(), "teach testing/sim to give an engine these: {missing:?}");
    let learned: Vec<_> =
        inputs.iter().filter(|it| uses(&simulator, it) && is_listed(it)).collect();
    assert!(learned.is_empty(), "take these off the list in this file: {learned:?}");
}
