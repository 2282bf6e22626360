//! The shared area's settings, and the sizes that are derived from them.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use emberfs_store::{GROUP_PREFIX, Shelf};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, CompactionDecision, DBCompressionType, Env,
    LogLevel, Options, SliceTransform,
};

use crate::Upstream;

const MIB: u64 = 1 << 20;

/// How a shared area is run.
#[derive(Clone, Debug)]
pub struct Config {
    /// All the memory that the index may use: memtables, blocks, block indexes and filters. File
    /// contents are cached by the kernel, in memory that it takes back as needed.
    pub cache_bytes: usize,
    /// The size of the journal. Room is kept on the disk for twice what it may hold.
    pub log_bytes: usize,
    /// The journal itself, from which an erasure must remove contents too.
    pub journal: Option<Arc<dyn Upstream>>,
    /// How fast the scrub reads, unless the store is too large for that rate. Zero turns it off.
    pub scrub_bytes_per_second: u64,
    /// How long the scrub rests before each pass.
    pub scrub_rest: Duration,
    /// How often the scrub saves its position.
    pub scrub_save_interval: Duration,
    /// The slow disks for old contents. A copy with packs on any other starts out bare.
    pub shelves: Vec<Arc<dyn Shelf>>,
    /// Contents age once there are this many in segments, even if the disk has room for more.
    pub hot_bytes: u64,
    /// Every pack is checked and rewritten this often.
    pub lap: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            cache_bytes: 512 << 20,
            log_bytes: 256 << 20,
            journal: None,
            scrub_bytes_per_second: 2 * MIB,
            scrub_rest: Duration::from_secs(10),
            scrub_save_interval: Duration::from_mins(1),
            shelves: Vec::new(),
            hot_bytes: u64::MAX,
            lap: Duration::from_hours(28 * 24),
        }
    }
}

/// Sizes that follow from the size of the disk, so that a small one works as a large one does.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// A segment is closed once it is this long.
    pub segment: u64,
    pub ballast: u64,
    /// The part of `low` that is kept in a file, so that no other program can take it.
    pub reserve: u64,
    /// With less than this available, space is tight.
    pub tight: u64,
    /// The lowest rate, in bytes per second, to which digestion is slowed while space is tight.
    pub digest_rate_min: u64,
    /// With less than this, the disk is full.
    pub full: u64,
    /// With less than this, space is low.
    pub low: u64,
    /// With more than this, space is no longer low.
    pub ample: u64,
    /// The most that may have been flushed and not yet compacted.
    pub backlog: u64,
    /// The room for the change logs of all copies, while no other copy is behind.
    pub change_logs: u64,
}

impl Sizes {
    pub fn new(config: &Config, disk: u64) -> Self {
        // Space for compaction and cleaning, and for the records that arrive before the primaries
        // learn that the disk is full.
        let slack = (disk / 16).min(1024 * MIB);
        // A full replica must digest its journal. If a commit then needs it, it is also sent what it
        // has missed, of which a primary keeps as much again.
        let low = (2 * config.log_bytes as u64 + slack).min(disk / 2);
        let ballast = (disk / 16).min(64 * MIB);
        Self {
            segment: (disk / 128).clamp(MIB, 64 * MIB),
            ballast,
            // New contents leave half a ballast free, and another program may have won the ballast's room.
            reserve: (low - slack) / 2 + ballast / 2,
            tight: low + 4 * slack,
            digest_rate_min: (slack / 32).max(4 * MIB),
            full: low - slack / 2,
            low,
            ample: low + slack / 4,
            backlog: disk / 12,
            change_logs: disk / 128,
        }
    }
}

/// RocksDB's options for the index.
pub fn index_options(config: &Config, sizes: Sizes) -> Result<Options, rocksdb::Error> {
    // Closing need not flush, since it is treated like a crash. And nothing is preallocated, since
    // the disk may be full.
    let mut options = Options::default()
        .get_options_from_string("avoid_flush_during_shutdown=true;allow_fallocate=false")?;
    options.set_compression_type(DBCompressionType::None);
    options.set_log_level(LogLevel::Warn);
    options.set_max_log_file_size(MIB as usize);
    options.set_keep_log_file_num(2);
    options.set_max_manifest_file_size((sizes.segment / 8) as usize);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);

    let memtable = (config.cache_bytes / 16).min(sizes.ballast as usize / 2).max(256 << 10);
    options.set_write_buffer_size(memtable);
    options.set_max_write_buffer_number(4);
    options.set_allow_concurrent_memtable_write(false);
    options.set_prefix_extractor(SliceTransform::create_fixed_prefix(GROUP_PREFIX));
    options.set_memtable_prefix_bloom_ratio(0.02);
    options.set_memtable_whole_key_filtering(true);

    // Block indexes and filters are cached in pieces like any block, so they do not add up with the
    // number of files. This cache takes no locks, so a background thread cannot hold up a read.
    let blocks = config.cache_bytes.saturating_sub(4 * memtable).max(MIB as usize);
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&Cache::new_hyper_clock_cache(blocks, 0));
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_bloom_filter(10.0, false);
    options.set_block_based_table_factory(&table);
    // Otherwise a row would leave memory each time that it is flushed or compacted.
    let mut options = options.get_options_from_string(
        "block_based_table_factory={prepopulate_block_cache=kFlushAndCompaction}",
    )?;

    // Every checkpoint makes a small table, several a second in a burst. But all those tables are
    // compacted at once, and if that does not fit the disk, no deletion ever gives room back.
    let tables = i32::try_from(sizes.backlog / memtable as u64).unwrap_or(i32::MAX).clamp(4, 96);
    options.set_level_zero_file_num_compaction_trigger((tables / 2).min(8));
    options.set_level_zero_slowdown_writes_trigger((tables * 2 / 3).max(4));
    options.set_level_zero_stop_writes_trigger(tables);
    options.set_target_file_size_base(sizes.segment / 2);
    options.set_max_bytes_for_level_base(2 * sizes.segment);
    options.set_max_compaction_bytes(4 * sizes.segment);
    // Removing much at once leaves runs of tombstones, which slow scans and hold space.
    options.add_compact_on_deletion_collector_factory(1024, 768, 0.5);
    // This is the only code of ours that a compaction calls often.
    options.set_compaction_filter("give-way", |_, _: &[u8], _: &[u8]| {
        emberfs_host::give_way();
        CompactionDecision::Keep
    });
    // With any filter, RocksDB would otherwise rewrite each table that is 30 days old.
    options.set_periodic_compaction_seconds(0);
    // Tables reach the disk in the same small steps as segments do.
    options.set_writable_file_max_buffer_size(crate::writeback::STEP);
    options.set_bytes_per_sync(crate::writeback::STEP);
    // They are spread out too, at 60 MiB/s. That is a twentieth of this bound, towards which RocksDB
    // raises the rate for as long as it is all used. See journal/checkpoint-tail.md.
    options.set_auto_tuned_ratelimiter(1200 << 20, 2000, 10);
    options.set_avoid_unnecessary_blocking_io(true);

    // Flushes and compactions run at a slightly lower priority. If they starved, digestion would
    // stop. RocksDB offers only the lowest priority or the normal one, but its threads
    // inherit their creator's, so we create them from a thread of the priority that we want.
    let mut env = Env::new()?;
    thread::scope(|scope| {
        scope.spawn(|| {
            emberfs_host::lower_priority(5);
            env.set_low_priority_background_threads(3);
            env.set_high_priority_background_threads(1);
        });
    });
    options.set_env(&env);
    options.set_max_background_jobs(4);
    Ok(options)
}
