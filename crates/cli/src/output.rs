//! A command's standard output, as text or as lines of JSON.
//!
//! A command that prints a report declares `--json` itself. Every other command says what it does as it goes, and gets
//! that option here. Each thing that it says is then one object, with the text as its `message`, and any facts as fields.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use clap::{Arg, ArgAction, ArgMatches, Command};
use serde_json::{Value, json};

use crate::show;

const OPTION: &str = "json_lines";
/// Their output is another program's, or is a script or a manual.
const EXEMPT: [&str; 7] = ["dev", "demo", "bench", "check", "exec", "completions", "manual"];

static IS_JSON: AtomicBool = AtomicBool::new(false);

/// Gives `--json` to each command below this one that lacks it.
pub fn with_json_option(top: Command) -> Command {
    top.mut_subcommands(|it| if EXEMPT.contains(&it.get_name()) { it } else { add_option(it) })
}

fn add_option(command: Command) -> Command {
    if command.get_arguments().any(|it| it.get_long() == Some("json")) {
        command
    } else if command.has_subcommands() {
        command.mut_subcommands(add_option)
    } else {
        let option = Arg::new(OPTION).long("json").action(ArgAction::SetTrue);
        command.arg(option.help("Print each message as a line of JSON"))
    }
}

/// Takes note of that option.
pub fn choose_format(matches: &ArgMatches) {
    match matches.subcommand() {
        Some((_, inner)) => choose_format(inner),
        None => IS_JSON.store(matches!(matches.try_get_one(OPTION), Ok(Some(true))), Relaxed),
    }
}

/// Prints what may be long. A reader that stops early, such as `head`, is no error.
pub fn print(text: &str) {
    print_with(text, json!({}));
}

/// The same, with an object of facts for a script.
pub fn print_with(text: &str, mut facts: Value) {
    if IS_JSON.load(Relaxed) {
        facts["message"] = text.trim().into();
        print_facts(&facts);
    } else {
        println!("{}", show::safe_lines(text.trim_end()));
    }
}

/// Prints an object that only a script needs.
pub fn print_facts(facts: &Value) {
    if IS_JSON.load(Relaxed) {
        println!("{}", show::safe_lines(&facts.to_string()));
    }
}
