//! Puts questions to the indexes of volumes' copies, many at a time, through this server's node.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use emberfs_admin::usage::{List, PageQuery, Report, TOP_MAX};
use emberfs_admin::{self as admin, Request, Response};
use emberfs_types::{NodeId, VolumeId};

/// The pause between polls doubles from the first to the second, while no answer comes.
const PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(20)];
const SILENCE_MAX: Duration = Duration::from_secs(10);
const AT_ONCE: usize = 64;

/// The request for the first page of a list.
pub fn first_page(node: NodeId, volume: VolumeId, list: List) -> Request {
    Request::Page(node, PageQuery { id: rand::random(), page: 0, volume, list })
}

/// Repeats each [`Request::Usage`] or [`Request::Page`] until it has its answer, or until `deadline`.
/// `take` gets each page or failure, with its question's tag and whether it is that question's last.
pub fn ask_all<T>(
    runtime_dir: &Path,
    mut waiting: Vec<(T, Request)>,
    deadline: Option<Instant>,
    mut take: impl FnMut(&T, Result<Report>, bool),
) {
    let (mut running, mut pause) = (Vec::new(), PAUSES[0]);
    while !(waiting.is_empty() && running.is_empty()
        || deadline.is_some_and(|it| it < Instant::now()))
    {
        let admitted = waiting.drain(waiting.len().saturating_sub(AT_ONCE - running.len())..);
        running.extend(admitted.map(|(tag, request)| (tag, request, Instant::now())));
        pause = PAUSES[1].min(2 * pause);
        running.retain_mut(|(tag, request, heard)| {
            let Some(answer) = poll(runtime_dir, request, heard).transpose() else { return true };
            let has_more = match (request, &answer) {
                (Request::Page(_, query), Ok(page)) => {
                    query.page += 1;
                    page.largest.len() == usize::from(TOP_MAX)
                }
                _ => false,
            };
            take(tag, answer, !has_more);
            pause = PAUSES[0];
            has_more
        });
        thread::sleep(pause);
    }
}

fn poll(runtime_dir: &Path, request: &Request, heard: &mut Instant) -> Result<Option<Report>> {
    let (Request::Usage(node, _) | Request::Page(node, _)) = request else {
        unreachable!("no other request goes to an index")
    };
    match admin::ask_at(runtime_dir, request)? {
        Response::Usage(progress) => {
            *heard = Instant::now();
            progress.transpose().map_err(|error| anyhow!("node {node}: {error}"))
        }
        Response::Done if heard.elapsed() < SILENCE_MAX => Ok(None),
        Response::Done => bail!("node {node} does not answer. See `emberfs status --cluster`"),
        other => bail!(other.unexpected()),
    }
}
