//! The workload of `emberfs bench backup`, in restic's format through `rustic_core`.
//!
//! `restic-trial DIR MAILBOXES STEP`, where the steps are `full`, `append`, `deliver` and `restore`.
//! Each is a process of its own, so that it can print its peak memory.

use std::io::Write;
use std::{env, fs, path::Path, time::Instant};

use rustic_backend::BackendOptions;
use rustic_core::*;

fn message(seed: u64) -> Vec<u8> {
    let mut state = seed.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut next = move || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        state.wrapping_mul(0x2545_f491_4f6c_dd1d)
    };
    (0..128 + next() % 896).flat_map(|_| next().to_le_bytes()).collect()
}

fn size(path: &Path) -> u64 {
    fs::read_dir(path).map_or_else(
        |_| path.metadata().map_or(0, |it| it.len()),
        |entries| entries.map(|entry| size(&entry.unwrap().path())).sum(),
    )
}

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let [dir, count, step] = <[String; 3]>::try_from(env::args().skip(1).collect::<Vec<_>>()).unwrap();
    let (count, mail, store): (u64, _, _) = (count.parse()?, format!("{dir}/mail"), format!("{dir}/repo"));
    let mut changed = 0;
    let mut write = |path: String, seed| -> std::io::Result<()> {
        fs::create_dir_all(Path::new(&path).parent().unwrap())?;
        changed += message(seed).len();
        fs::File::options().append(true).create(true).open(path)?.write_all(&message(seed))
    };
    let mailbox = |n: u64| format!("{mail}/mbox/{}/{n}", n / 256);
    match &*step {
        "full" => {
            (0..count).try_for_each(|n| write(mailbox(n), n))?;
            (0..1000).try_for_each(|n| write(format!("{mail}/maildir/{n}"), 3 * count + n))?;
        }
        "append" => (0..count).step_by(100).try_for_each(|n| write(mailbox(n), count + n))?,
        "deliver" => (0..count).step_by(100).try_for_each(|n| write(mailbox(n) + ".1", 2 * count + n))?,
        _ => {}
    }

    let (before, began) = (size(store.as_ref()), Instant::now());
    let backends = BackendOptions::default().repository(&store).to_backends()?;
    let repo = Repository::new(&RepositoryOptions::default().no_cache(true), &backends)?;
    let password = Credentials::password("trial");
    let repo = match &*step {
        "full" => repo.init(&password, &KeyOptions::default(), &ConfigOptions::default())?,
        _ => repo.open(&password)?,
    };
    if step == "restore" {
        let repo = repo.to_indexed()?;
        let node = repo.node_from_snapshot_path(&format!("latest:{mail}/maildir"), |_| true)?;
        let listing = repo.ls(&node, &LsOptions::default())?;
        let into = LocalDestination::new(&format!("{dir}/restored"), true, false)?;
        let plan = repo.prepare_restore(&RestoreOptions::default(), listing.clone(), &into, false)?;
        repo.restore(plan, &RestoreOptions::default(), listing, &into)?;
        let index = size(format!("{store}/index").as_ref());
        println!("index read: {index} bytes; mailbox: {}", size(format!("{dir}/restored").as_ref()));
    } else {
        let (source, snapshot) = (PathList::from_string(&mail)?, SnapshotOptions::default().to_snapshot()?);
        repo.to_indexed_ids()?.backup(&BackupOptions::default(), &source, snapshot)?;
        println!("uploaded to changed: {:.2}", (size(store.as_ref()) - before) as f64 / changed as f64);
    }
    let status = fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    println!("{step}, {count} mailboxes: {:.1?}, {peak}", began.elapsed());
    Ok(())
}
