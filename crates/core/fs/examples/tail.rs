//! What the volume costs the commit path: `cargo run --release -p emberfs-fs --example tail`.
//!
//! Times planning and applying alone. Encoding and the store are left out.

use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use emberfs_fs::{Cache, Context, Volume};
use emberfs_store::{MemoryMedium, Worker};
use emberfs_types::{
    Caller, Create, Index, InodeId, Kind, Name, Op, Reply, SessionId, Timestamp, VolumeId, Write,
};

const CALLS: usize = 200_000;

fn main() {
    for files in [1, 40, 20_000] {
        measure(files);
    }
}

fn measure(count: usize) {
    let area = Worker::open(MemoryMedium::new()).expect("an empty store opens").reader();
    let (mut volume, _) =
        Volume::load(VolumeId::ROOT, Vec::new(), &[], &Cache::new(64 << 20)).unwrap();
    let caller = Caller::default();
    let context = Context {
        caller: &caller,
        session: SessionId(1),
        now: Timestamp::default(),
        space_low: false,
    };
    let mut index = Index(0);
    let mut call = |inode, op: &Op| {
        let plan = volume.plan(&area, &context, inode, op).expect("no damage");
        if let Some(edit) = &plan.edit {
            index = index.next();
            volume.apply(index, edit, Some(context.author()));
        }
        plan.answer.expect("the call succeeds")
    };

    let create = |n: usize| {
        let name = Name::new(n.to_string().as_bytes()).expect("it is a name");
        Op::Create(Create { name, kind: Kind::File, mode: 0o600, device: 0, target: Bytes::new() })
    };
    let files: Vec<_> = (0..count)
        .map(|n| match call(InodeId::ROOT, &create(n)) {
            Reply::Found(file, _) => file.inode,
            other => unreachable!("a create gave {other:?}"),
        })
        .collect();

    let data = Bytes::from(vec![1; 4096]);
    let append = Op::Write(Write { offset: None, data, sync: false, drop_setid: false });
    let start = Instant::now();
    for &file in files.iter().cycle().take(CALLS) {
        black_box(call(file, &append));
    }
    let each = start.elapsed() / CALLS as u32;

    volume.digested(index);
    let (mut whole, mut longest, mut more) = (Duration::ZERO, Duration::ZERO, true);
    while more {
        let start = Instant::now();
        more = volume.tidy(256);
        longest = longest.max(start.elapsed());
        whole += start.elapsed();
    }
    println!(
        "{count} files: {each:.0?} an append; retiring all {whole:.1?}, longest step {longest:.1?}"
    );
}
