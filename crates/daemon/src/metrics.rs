//! A node's status in the text format of Prometheus.
//!
//! Every family is named even when it has no samples, so that a rule or a dashboard can be checked
//! against any node. Labels are bounded by the node's copies and peers, never by files or processes.

use std::fmt;

use emberfs_admin::activity::Histogram;
use emberfs_admin::backup::{VolumeBackup, VolumeCheck};
use emberfs_admin::disks::SlowDisk;
use emberfs_admin::standby::Notes;
use emberfs_admin::{PeerStatus, Status};
use emberfs_engine::Traffic;
use emberfs_replication::{ReplicaStatus, RoleName, VolumeStatus};
use emberfs_types::VolumeSpace;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4";

/// A family's name and help, and how to read its value from each `T`.
type Family<T> = (&'static str, &'static str, fn(&T) -> f64);

const INFO: &[Family<Status>] = &[("node_info", "Which node this is, and what it runs.", |_| 1.0)];

#[rustfmt::skip]
const NODE: &[Family<Status>] = &[
    ("health", "0 if all is well, 1 if degraded, 2 if some volume cannot be reached.", |it| f64::from(it.health() as u8)),
    ("ready", "Whether the node reaches any of its volumes.", |it| it.is_ready().into()),
    ("uptime_seconds", "How long the daemon has run.", |it| it.uptime.as_secs_f64()),
    ("unreachable_volumes", "Volumes in use, with no copy here, whose primary is unreachable.", |it| it.unreachable().count() as f64),
    ("cluster_volumes", "The volumes of the whole cluster, including those of which no node reports a copy.", |it| it.volume_count as f64),
    ("standby_lag_seconds", "The greatest lag of the volumes that the node leads as part of a standby.", |it| it.standby().map(|(_, notes)| lag(&notes)).fold(0.0, f64::max)),
    ("standby_failing_volumes", "Those of them whose last attempt to apply the backups has failed.", |it| it.standby().filter(|(_, notes)| notes.failures > 0).count() as f64),
    ("map_up", "Whether the map answers. No takeover is possible without it.", |it| (!it.map_down).into()),
    ("certificate_remaining_seconds", "The time until the node's certificate expires. It is negative once it has, and infinite without TLS.", |it| it.certificate_seconds_left.map_or(f64::INFINITY, |left| left as f64)),
    ("journal_fill_ratio", "The share of the journal in use.", |it| it.journal_fill),
    ("journal_mended_entries", "Torn or damaged entries of the journal that the daemon mended when it started.", |it| it.journal_mended as f64),
    ("disk_size_bytes", "The size of the shared area's disk.", |it| it.space.total as f64),
    ("disk_available_bytes", "What may be written before only deleting is allowed.", |it| it.space.available as f64),
    ("disk_full", "Whether the disk is too full for new data.", |it| it.space.low.into()),
    ("disk_slow", "Whether a disk is far too slow.", |it| it.engine.replication.slow.into()),
    ("straggler", "Whether this node's peers find it slow to answer, and each other prompt.", |it| it.engine.replication.straggler.into()),
    ("disk_stalled", "Whether a disk hangs.", |it| it.engine.replication.stalled.into()),
    ("content_bytes", "File contents in the shared area.", |it| it.store.content_bytes as f64),
    ("garbage_bytes", "Space in the shared area that awaits cleaning.", |it| it.store.garbage_bytes as f64),
    ("index_bytes", "The shared area's index, on the disk.", |it| it.store.index_bytes as f64),
    ("cold_disks_down", "Slow disks that are dead, hung, read-only, not mounted or missing.", |it| it.slow_disks.disks.iter().filter(|disk| !disk.works() || disk.is_read_only).count() as f64),
    ("cold_size_bytes", "The size of the slow disks that take new contents.", |it| it.slow_disks.active_space().total as f64),
    ("cold_available_bytes", "What may still be written to those.", |it| it.slow_disks.active_space().free as f64),
    ("rebuild_remaining_bytes", "About what this node has yet to send to new copies of the volumes that it leads.", |it| it.rebuilds().bytes_left as f64),
    ("fenced_processes", "Live processes that have lost a write or a lock.", |it| it.engine.fenced_processes as f64),
    ("library_processes", "Processes that use the client library.", |it| it.library.processes.len() as f64),
    ("library_channels", "Channels between those processes and the node's shards.", |it| it.library.channels as f64),
    ("library_channels_max", "The channels that the node has room for. One user may have seven eighths.", |it| it.library.channels_max as f64),
    ("calls_total", "Calls by local processes.", |it| it.engine.counters.calls as f64),
    ("library_calls_total", "Calls that the client library served.", |it| it.library.total.served as f64),
    ("call_timeouts_total", "Calls that failed because no answer came in time.", |it| it.engine.counters.timeouts as f64),
    ("fsync_failures_total", "Local fsyncs that gave an error.", |it| it.failed_fsyncs as f64),
    ("fences_total", "Times that a process was fenced.", |it| it.engine.counters.fences as f64),
    ("fetches_total", "Reads of the shared area that a call had to wait for, as they were not in memory.", |it| it.engine.counters.fetches as f64),
    ("paced_writes_total", "Writes that were slowed because a journal was filling.", |it| it.engine.counters.paced as f64),
    ("lease_hits_total", "Calls answered from the cache, under a file lease.", |it| it.engine.counters.lease_hits as f64),
    ("lease_recalls_total", "File leases recalled from other nodes.", |it| it.engine.counters.recalls as f64),
    ("digested_bytes_total", "Records folded into the shared area.", |it| it.store.digested_bytes as f64),
    ("imported_bytes_total", "Snapshots taken in, to catch up or repair.", |it| it.store.imported_bytes as f64),
    ("exported_bytes_total", "Snapshots sent to copies that were behind.", |it| it.store.exported_bytes as f64),
    ("scrubbed_bytes_total", "Read by the scrub.", |it| it.store.scrubbed_bytes as f64),
    ("damage_found_total", "Times that a checksum failed.", |it| it.store.damage_found as f64),
];

const EIO: &[Family<u64>] =
    &[("eio_total", "Calls that failed with EIO, by cause.", |it| *it as f64)];

#[rustfmt::skip]
const FALLBACKS: &[Family<u64>] = &[
    ("library_fallbacks_total", "Connections and calls of the client library that were sent to the mount, by reason.", |it| *it as f64),
];

#[rustfmt::skip]
const COPY: &[Family<VolumeStatus>] = &[
    ("volume_available", "Whether this copy knows of a working primary.", |it| it.waiting_for.is_none().into()),
    ("volume_primary", "Whether this copy is the primary.", |it| (it.role == RoleName::Primary).into()),
    ("volume_epoch", "The volume's epoch, which grows with each takeover or move.", |it| it.epoch.0 as f64),
    ("volume_undigested_records", "Records not yet in the shared area.", |it| it.undigested() as f64),
    ("volume_bare", "Whether this copy has contents on a slow disk that cannot be reached.", |it| it.bare.into()),
    ("volume_thin_seat", "Whether a thin copy has the seat of an absent one.", |it| it.thin_seat.is_some().into()),
    ("volume_one_site", "Whether a thin copy and a full one in the same site or rack confirm writes alone.", |it| it.confirms_in_one_site.into()),
    ("volume_damaged_files", "Files that await repair from a peer.", |it| it.damaged_files as f64),
];

#[rustfmt::skip]
const SPACE: &[Family<VolumeSpace>] = &[
    ("volume_used_bytes", "The bytes in a volume that this node leads.", |it| it.used.bytes as f64),
    ("volume_used_files", "The files in a volume that this node leads.", |it| it.used.files as f64),
    ("volume_quota_bytes", "The volume's quota of bytes. It is infinite if there is none.", |it| it.quota.bytes.map_or(f64::INFINITY, |limit| limit as f64)),
    ("volume_quota_files", "The volume's quota of files. It is infinite if there is none.", |it| it.quota.files.map_or(f64::INFINITY, |limit| limit as f64)),
];

#[rustfmt::skip]
const TRAFFIC: &[Family<Traffic>] = &[
    ("volume_calls_total", "Calls from all nodes that this node has executed as the volume's primary.", |it| it.calls as f64),
    ("volume_fsyncs_total", "Those that were fsyncs, or writes with O_SYNC.", |it| it.fsyncs as f64),
    ("volume_read_bytes_total", "What those calls have read.", |it| it.read_bytes as f64),
    ("volume_written_bytes_total", "What those calls have written.", |it| it.written_bytes as f64),
];

#[rustfmt::skip]
const BACKUP: &[Family<VolumeBackup>] = &[
    ("volume_backup_age_seconds", "The age of the volume's last good backup. It is infinite if there is none.", |it| it.age_seconds.map_or(f64::INFINITY, |age| age as f64)),
    ("volume_backup_overdue", "Whether the volume has had no good backup for three intervals of the schedule.", |it| it.overdue.into()),
    ("volume_backup_check_overdue", "Whether some object of the volume's last backup has gone unread for a week longer than it should.", |it| it.check.as_ref().is_some_and(|it| it.overdue).into()),
    ("volume_backup_damaged_objects", "The objects of the volume's last backup that were found missing or damaged.", |it| it.check.as_ref().map_or(0.0, |it| it.damaged_objects as f64)),
];

#[rustfmt::skip]
const BACKUP_CHECK: &[Family<VolumeCheck>] = &[
    ("volume_backup_checked_ratio", "The share of the volume's last backup that it wrote, or that has been found sound since it began.", |it| f64::from(it.percent) / 100.0),
    ("volume_backup_check_age_seconds", "The time within which each object of the volume's last backup has been written or read.", |it| it.age_seconds as f64),
];

#[rustfmt::skip]
const BACKUP_SCHEDULE: &[Family<emberfs_admin::backup::Status>] = &[
    ("volume_backup_scheduled", "Whether this copy's node has a schedule, without which no backup counts as overdue.", |it| it.interval_seconds.is_some().into()),
];

#[rustfmt::skip]
const STANDBY: &[Family<Notes>] = &[
    ("volume_standby_lag_seconds", "The age of the last backup that a standby's volume has applied. It is infinite if there is none.", lag),
    ("volume_standby_whole", "Whether its files are those of that backup.", |it| it.is_whole().into()),
];

fn lag(notes: &Notes) -> f64 {
    notes.lag().map_or(f64::INFINITY, |lag| lag.as_secs_f64().floor())
}

#[rustfmt::skip]
const REPLICA: &[Family<ReplicaStatus>] = &[
    ("replica_in_sync", "Whether a replica could take over at once, as its primary sees it.", |it| it.is_in_sync().into()),
    ("replica_lag_records", "Records that a replica has not flushed.", |it| it.lag_records as f64),
    ("replica_lag_seconds", "The age of the oldest of those.", |it| it.lag.as_secs_f64()),
];

#[rustfmt::skip]
const SLOW_DISK: &[Family<SlowDisk>] = &[
    ("cold_disk_up", "Whether a slow disk can be read.", |it| it.works().into()),
    ("cold_disk_size_bytes", "The size of a slow disk.", |it| it.space.total as f64),
    ("cold_disk_available_bytes", "What may still be written to a slow disk.", |it| if it.is_active() { it.space.free as f64 } else { 0.0 }),
    ("cold_disk_content_bytes", "File contents on a slow disk.", |it| it.content_bytes as f64),
    ("cold_disk_garbage_bytes", "Space on a slow disk that awaits cleaning.", |it| it.garbage_bytes as f64),
];

#[rustfmt::skip]
const PEER: &[Family<PeerStatus>] = &[
    ("peer_connected", "Whether a connection to a peer stands.", |it| it.connected.into()),
    ("peer_sent_bytes_total", "Messages sent to a peer.", |it| it.sent_bytes as f64),
    ("peer_received_bytes_total", "Messages received from a peer.", |it| it.received_bytes as f64),
    ("peer_dropped_messages_total", "Messages dropped for want of a connection or of room.", |it| it.dropped_messages as f64),
];

type Labels = Vec<(&'static str, String)>;

pub fn render(status: Status) -> String {
    let (mut registry, mut page) = (Registry::with_prefix("emberfs"), String::new());
    registry.register_collector(Box::new(Metrics(status)));
    prometheus_text::encode(&mut page, &registry).expect("a string takes any text");
    page
}

#[derive(Debug)]
struct Metrics(Status);

impl Collector for Metrics {
    fn encode(&self, mut page: DescriptorEncoder) -> fmt::Result {
        let status = &self.0;
        let about = vec![
            ("cluster", status.cluster.clone()),
            ("node", status.node.to_string()),
            ("version", status.version.clone()),
        ];
        encode(&mut page, INFO, &[(about, status)])?;
        encode_fsyncs(&mut page, &status.fsyncs)?;
        encode(&mut page, NODE, &[(Labels::new(), status)])?;
        let causes =
            status.eio.iter().map(|(it, count)| (vec![("cause", it.label().into())], count));
        encode(&mut page, EIO, &causes.collect::<Vec<_>>())?;
        let reasons = emberfs_shm_server::Fallback::ALL.map(|reason| {
            let times = status.library.fallbacks.get(&reason).map_or(&0, |it| &it.times);
            (vec![("reason", reason.label().into())], times)
        });
        encode(&mut page, FALLBACKS, &reasons)?;

        let (mut copies, mut replicas, mut backups) = (Vec::new(), Vec::new(), Vec::new());
        let (mut spaces, mut traffic, mut standby) = (Vec::new(), Vec::new(), Vec::new());
        let notes: std::collections::BTreeMap<_, _> = status.standby().collect();
        for copy in &status.engine.replication.volumes {
            let path = status.path_of(copy.volume).to_owned();
            let labels = vec![("volume", copy.volume.to_string()), ("path", path)];
            for replica in &copy.replicas {
                let name = vec![("replica", replica.node.to_string())];
                replicas.push(([labels.clone(), name].concat(), replica));
            }
            backups.extend(status.backup.of(copy.volume).map(|it| (labels.clone(), it)));
            let space = status.engine.space.iter().find(|(volume, _)| *volume == copy.volume);
            spaces.extend(space.map(|(_, space)| (labels.clone(), space)));
            traffic.extend(status.engine.traffic.get(&copy.volume).map(|it| (labels.clone(), it)));
            standby.extend(notes.get(&copy.volume).map(|it| (labels.clone(), it)));
            copies.push((labels, copy));
        }
        encode(&mut page, COPY, &copies)?;
        encode(&mut page, SPACE, &spaces)?;
        encode(&mut page, TRAFFIC, &traffic)?;
        encode(&mut page, STANDBY, &standby)?;
        encode(&mut page, REPLICA, &replicas)?;
        encode(&mut page, BACKUP, &backups)?;
        let checks =
            backups.iter().filter_map(|(labels, it)| Some((labels.clone(), it.check.as_ref()?)));
        encode(&mut page, BACKUP_CHECK, &checks.collect::<Vec<_>>())?;
        let schedules = backups.into_iter().map(|(labels, _)| (labels, &status.backup));
        encode(&mut page, BACKUP_SCHEDULE, &schedules.collect::<Vec<_>>())?;
        let disks = status.slow_disks.disks.iter().map(|it| (vec![("disk", it.name())], it));
        encode(&mut page, SLOW_DISK, &disks.collect::<Vec<_>>())?;
        let peers = status.peers.iter().map(|it| (vec![("peer", it.node.to_string())], it));
        encode(&mut page, PEER, &peers.collect::<Vec<_>>())
    }
}

/// Encodes each family with one sample for each row. A name that ends in `_total` is a counter's.
#[expect(clippy::cast_sign_loss, reason = "no value is negative")]
fn encode<T>(
    page: &mut DescriptorEncoder,
    families: &[Family<T>],
    rows: &[(Labels, &T)],
) -> fmt::Result {
    for (name, help, read) in families {
        let counter = name.strip_suffix("_total");
        let kind = if counter.is_some() { MetricType::Counter } else { MetricType::Gauge };
        let mut family = page.encode_descriptor(counter.unwrap_or(name), help, None, kind)?;
        for (labels, row) in rows {
            let (mut sample, value) = (family.encode_family(labels)?, read(row));
            match counter {
                Some(_) => sample.encode_counter::<NoLabelSet, _, u64>(&(value as u64), None)?,
                None if value.fract() == 0.0 => sample.encode_gauge(&(value as i64))?,
                None => sample.encode_gauge(&value)?,
            }
        }
    }
    Ok(())
}

fn encode_fsyncs(page: &mut DescriptorEncoder, fsyncs: &Histogram) -> fmt::Result {
    let bounds = Histogram::BOUNDS.iter().map(|&micros| f64::from(micros) / 1e6);
    let buckets: Vec<_> = bounds.chain([f64::INFINITY]).zip(fsyncs.counts.clone()).collect();
    let (name, help) = ("fsync_duration_seconds", "How long the node held each local fsync.");
    page.encode_descriptor(name, help, None, MetricType::Histogram)?.encode_histogram::<NoLabelSet>(
        fsyncs.sum.as_secs_f64(),
        fsyncs.count(),
        &buckets,
        None,
    )
}
