//! `emberfs --remote DIR COMMAND`: administration from a machine that has no mount.
//!
//! A node takes orders only on its Unix socket, where the kernel says who is asking. So the command
//! runs on a server, and ssh authenticates the operator. The nodes need no second way in.

use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitCode};
use std::{env, slice};

use anyhow::{Context, Result, ensure};
use emberfs_types::{Member, MemberState, NodeId};

use crate::cluster::with_retries;
use crate::cluster_spec::ClusterSpec;
use crate::keys::{Issuer, revoke_node};
use crate::presence::absent;
use crate::setup::host_of;
use crate::survey::Survey;
use crate::times::without_zone;

/// Replaces this process with ssh, so the exit code is the remote command's, or 255 if ssh fails.
/// If the command forgets a node, this process stays, to revoke the node's certificates afterwards.
pub fn run(dir: &Path, forgets: Option<NodeId>) -> Result<ExitCode> {
    let mut members = members(dir)?;
    // A revoked node may be in a thief's hands. The directory need not have the authority's files.
    let issuer = Issuer::open(dir).ok();
    members.retain(|member| !issuer.as_ref().is_some_and(|it| it.has_shut_out(member.node)));
    // A frozen node still takes connections.
    let answers = |member: &Member| {
        let survey = |issuer| Survey::take_as_authority(issuer, slice::from_ref(member)).ok();
        issuer.as_ref().and_then(survey).is_none_or(|it| it.answers().next().is_some())
    };
    // Every node can write to the map, so an address must be well formed before ssh sees it.
    let mut listening = (members.iter())
        .filter(|member| member.state == MemberState::Active && absent([*member]).is_empty())
        .filter_map(|member| Some((member, host_of(&member.address)?)))
        .peekable();
    // If none answers, it may be this machine's key that they refuse.
    let first = listening.peek().copied();
    let (Member { node, .. }, host) = (listening.find(|it| answers(it.0)).or(first)).context(
        "no active node takes a connection from here; check the servers and the firewall",
    )?;
    // It locks the directory, which a revocation needs too.
    drop(issuer);

    let mut command = ssh()?;
    if io::stdin().is_terminal() && io::stdout().is_terminal() {
        command.arg("-t");
    }
    // The option comes first, as one argument or as two.
    let is_joined = env::args_os().nth(1).is_some_and(|it| it != "--remote");
    let arguments = env::args_os().skip(if is_joined { 2 } else { 3 });
    let arguments = with_exact_times(arguments.collect()).into_iter();
    command.args(["--", host, "emberfs"]).args(arguments.map(|it| quoted(it.as_bytes())));
    eprintln!("Running on node {node} ({host}).");
    let program = command.get_program().display().to_string();
    let cannot_run = || format!("cannot run `{program}`; install it, or set EMBERFS_SSH");
    let Some(forgotten) = forgets else { return Err(command.exec()).with_context(cannot_run) };
    match command.status().with_context(cannot_run)?.code() {
        Some(0) => revoke_node(dir, forgotten).map(|()| ExitCode::SUCCESS),
        code => Ok(code.and_then(|it| u8::try_from(it).ok()).unwrap_or(u8::MAX).into()),
    }
}

/// The nodes of the cluster whose directory this is.
pub fn members(dir: &Path) -> Result<Vec<Member>> {
    ensure!(
        ClusterSpec::exists(dir),
        "{} holds no cluster; give the directory that `emberfs init` made",
        dir.display()
    );
    let map = ClusterSpec::load(dir)?.open_map()?;
    with_retries(|| map.members())
        .context("the nodes cannot be listed; check etcd, or run the command on a server")
}

/// The command that reaches a server, without its arguments.
pub fn ssh() -> Result<Command> {
    let line = env::var("EMBERFS_SSH").unwrap_or_else(|_| "ssh -l root".into());
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().context("EMBERFS_SSH is empty; unset it")?);
    command.args(words);
    Ok(command)
}

/// The server may be in another time zone than the operator.
fn with_exact_times(mut arguments: Vec<OsString>) -> Vec<OsString> {
    let options: &[_] = match arguments.first().and_then(|it| it.to_str()) {
        Some("backup") => &["--at", "--removed-since"],
        Some("undelete") => &["--since"],
        _ => return arguments,
    };
    for &option in options {
        let (joined, mut is_value) = (format!("{option}="), false);
        for argument in &mut arguments {
            let text = argument.to_string_lossy().into_owned();
            let prefix = if is_value { "" } else { &joined };
            if let Some(time) = text.strip_prefix(prefix).and_then(without_zone) {
                *argument = format!("{prefix}{time}").into();
            }
            is_value = text == option;
        }
    }
    arguments
}

/// Quotes an argument for the shell that ssh starts on the server.
fn quoted(argument: &[u8]) -> OsString {
    let parts: Vec<_> = argument.split(|&byte| byte == b'\'').collect();
    OsString::from_vec([b"'", &parts.join(&br"'\''"[..])[..], b"'"].concat())
}

#[test]
fn a_local_time_is_sent_as_the_moment_that_it_is_here() {
    let sent =
        |line: &str| with_exact_times(line.split(' ').map(Into::into).collect()).join(" ".as_ref());
    let exact = without_zone("2025-01-31").unwrap();
    for line in ["backup restore 14:00 --at DAY --removed-since DAY", "undelete --since=DAY 14:00"]
    {
        assert_eq!(sent(&line.replace("DAY", "2025-01-31")), *line.replace("DAY", &exact));
    }
    for line in ["undelete a --since 2h", "exec program --at 14:00"] {
        assert_eq!(sent(line), line);
    }
}
