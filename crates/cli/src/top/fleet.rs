//! `emberfs top --cluster`: the busiest nodes and volumes, from two surveys of the primaries' counters.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Instant;

use anyhow::Result;
use emberfs_admin::summary::Traffic;
use emberfs_types::{Member, NodeId, VolumeId};
use serde::Serialize;

use crate::cluster::Cluster;
use crate::survey::Survey;
use crate::{list, show};

/// The rows above the tables, and those of their headings.
const FIXED_ROWS: usize = 6;

/// Asks every node at each look.
pub struct Watch {
    cluster: Cluster,
    members: Vec<Member>,
    paths: BTreeMap<VolumeId, String>,
    last: (Instant, Survey),
}

/// Rates for each second.
#[derive(Clone, Copy, Default, Serialize)]
struct Rates {
    calls: u64,
    fsyncs: u64,
    read_bytes: u64,
    written_bytes: u64,
}

#[derive(Serialize)]
struct Row {
    node: NodeId,
    /// A node's row has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    path: Option<String>,
    #[serde(flatten)]
    rates: Rates,
}

/// The busiest come first.
#[derive(Serialize)]
pub struct Look {
    total: Rates,
    nodes: Vec<Row>,
    volumes: Vec<Row>,
    /// The nodes that have not answered, or whose release does not count.
    unknown: Vec<NodeId>,
}

impl Watch {
    pub fn begin(cluster: Cluster) -> Result<Self> {
        let paths = cluster.volumes()?.into_iter().map(|it| (it.volume, it.path)).collect();
        let members = cluster.members()?;
        let last = (Instant::now(), Survey::take(&cluster.config, &members)?);
        Ok(Self { cluster, members, paths, last })
    }

    /// What has happened since the last look. A volume that has moved meanwhile is left out.
    pub fn look(&mut self) -> Result<Look> {
        let next = (Instant::now(), Survey::take(&self.cluster.config, &self.members)?);
        let (then, earlier) = std::mem::replace(&mut self.last, next);
        let (millis, survey) = ((self.last.0 - then).as_millis().max(1) as u64, &self.last.1);
        let mut look = Look {
            total: Rates::default(),
            nodes: Vec::new(),
            volumes: Vec::new(),
            unknown: survey.silent().collect(),
        };
        for (node, summary) in survey.answers() {
            let Some(Ok(before)) = earlier.of(node).filter(|_| summary.disk_bytes.is_some()) else {
                look.unknown.push(node);
                continue;
            };
            let mut sum = Rates::default();
            for (volume, traffic) in &summary.traffic {
                if let Some(rates) =
                    before.traffic.get(volume).and_then(|it| Rates::between(it, traffic, millis))
                {
                    let path = self
                        .paths
                        .get(volume)
                        .cloned()
                        .or_else(|| Some(format!("volume {volume}")));
                    look.volumes.push(Row { node, path, rates });
                    sum.add(rates);
                }
            }
            look.total.add(sum);
            look.nodes.push(Row { node, path: None, rates: sum });
        }
        for rows in [&mut look.nodes, &mut look.volumes] {
            rows.sort_by_key(|row| Reverse(row.rates.calls));
        }
        Ok(look)
    }
}

impl Rates {
    fn between(earlier: &Traffic, later: &Traffic, millis: u64) -> Option<Self> {
        let rate = |read: fn(&Traffic) -> u64| {
            Some(read(later).checked_sub(read(earlier))?.saturating_mul(1000) / millis)
        };
        Some(Self {
            calls: rate(|it| it.calls)?,
            fsyncs: rate(|it| it.fsyncs)?,
            read_bytes: rate(|it| it.read_bytes)?,
            written_bytes: rate(|it| it.written_bytes)?,
        })
    }

    const fn add(&mut self, other: Self) {
        self.calls += other.calls;
        self.fsyncs += other.fsyncs;
        self.read_bytes += other.read_bytes;
        self.written_bytes += other.written_bytes;
    }
}

impl Look {
    pub fn screen(&self, height: usize) -> String {
        let Rates { calls, fsyncs, read_bytes, written_bytes } = self.total;
        let [read, written] = [read_bytes, written_bytes].map(show::size);
        let mut text =
            format!("calls {calls}/s   fsyncs {fsyncs}/s   read {read}/s   written {written}/s\n");
        if !self.unknown.is_empty() {
            let _ = writeln!(
                text,
                "! That leaves out these nodes: {}. See `emberfs status --cluster`.",
                list(&self.unknown)
            );
        }
        let room = height.saturating_sub(FIXED_ROWS);
        let nodes = self.nodes.len().min(room / 3);
        for (rows, count, last) in
            [(&self.nodes, nodes, ""), (&self.volumes, room - nodes, "  VOLUME")]
        {
            let _ = writeln!(text, "\n NODE   CALLS/S  FSYNCS/S      READ/S   WRITTEN/S{last}");
            for Row { node, path, rates: Rates { calls, fsyncs, read_bytes, written_bytes } } in
                rows.iter().take(count)
            {
                let [read, written] = [*read_bytes, *written_bytes].map(show::size);
                let path =
                    path.as_ref().map_or_else(String::new, |it| format!("  {}", show::safe(it)));
                let _ = writeln!(
                    text,
                    "{:>5}  {calls:>8}  {fsyncs:>8}  {read:>10}  {written:>10}{path}",
                    node.0
                );
            }
        }
        text
    }
}
