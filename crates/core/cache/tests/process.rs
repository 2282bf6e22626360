//! What a process may answer from its cache, over a source that knows one small tree.

use emberfs_cache::{
    Batch, Cache, Credentials, Generations, Identity, Loggers, OwnWrites, Sequence, Source, Target,
    Topic, Validator, Validity,
};
use emberfs_types::{
    Caller, Errno, FileId, Inode, Instant, Kind, Name, Op, ProcessId, Reply, Timestamp,
};

const DIR: FileId = FileId::from_number(2);
const FILE: FileId = FileId::from_number(3);
const CONTENTS: &[u8] = b"0123456789";
const LEASE_END: Instant = Instant(1000);
const OWNER: Identity = Identity {
    number: 7,
    credentials: Credentials { uid: 1, gid: 2, version: 3 },
    until: Instant(10),
};

/// Holds `/dir/file`, which may be read and not written.
struct Tree(Generations);

impl Source for Tree {
    fn resolve(&mut self, _: &Caller, dir: FileId, name: &Name) -> Option<(Target, Validity)> {
        let target = match (dir, name.as_bytes()) {
            (FileId::ROOT, b"dir") => Some((DIR, Kind::Directory)),
            (DIR, b"file") => Some((FILE, Kind::File)),
            _ => None,
        };
        Some((target, self.0.validity(&[Topic::Name(dir, name), Topic::Search(dir)], LEASE_END)))
    }

    fn peek(&mut self, _: &Caller, file: FileId, op: &Op) -> Option<(Reply, Validity)> {
        let inode = Inode { size: 10, ..Inode::empty(Kind::File, 0o400, Timestamp::default()) };
        let reply = match op {
            Op::GetAttr => Reply::Found(file, inode),
            _ => Reply::Data(CONTENTS.into()),
        };
        Some((reply, self.0.validity(&[Topic::File(file)], LEASE_END)))
    }

    fn confirm(
        &mut self,
        _: &Caller,
        file: FileId,
        _: (&Op, &Reply),
        since: Sequence,
    ) -> Option<Validity> {
        Some(self.0.validity(&[Topic::File(file)], LEASE_END).backdated(since))
    }

    fn permits(&self, _: &Caller, _: &Inode, mask: u8) -> bool {
        mask == 4
    }
}

struct Rig {
    tree: Tree,
    loggers: Loggers,
    cache: Box<Cache>,
    own_writes: OwnWrites,
    now: Instant,
}

impl Rig {
    fn new() -> Self {
        let (loggers, own_writes, now) = Default::default();
        let tree = Tree(Generations::private(&[1; 16]));
        Self { tree, loggers, cache: Cache::boxed(), own_writes, now }
    }

    /// The entries of a reply.
    fn batch(&mut self, calls: &[(FileId, Op, Reply)], since: Sequence) -> Vec<u8> {
        let caller = Caller::default();
        let mut batch = Batch::new(&mut self.tree, &self.loggers, (&caller, 0), Some(OWNER), 1024);
        for (file, op, reply) in calls {
            batch.add_after(*file, op);
            batch.add_read(*file, (op, reply), since);
        }
        batch.finish()
    }

    fn open_file(&mut self) {
        let lookup = |dir, text: &str| (dir, Op::Lookup(name(text)), Reply::Done);
        let open = (FILE, Op::Open { access: 4 }, Reply::Done);
        let calls = [lookup(FileId::ROOT, "dir"), lookup(DIR, "file"), lookup(DIR, "gone"), open];
        let entries = self.batch(&calls, self.tree.0.latest());
        self.cache.insert(&entries, self.own_writes.count());
    }

    fn validator(&self) -> Validator<'_> {
        Validator { counters: self.tree.0.counters(), own_writes: &self.own_writes, now: self.now }
    }

    fn walk(&self, path: &str) -> Option<Result<FileId, Errno>> {
        let found = self.cache.walk(self.validator(), OWNER, FileId::ROOT, path.as_bytes())?;
        Some(found.map(|(file, _)| file))
    }

    fn read(&self, offset: u64, len: usize) -> Option<&[u8]> {
        self.cache.read(self.validator(), FILE, offset, len)
    }

    /// Whether the path, the attributes and the contents of the file are hits.
    fn hits(&self) -> [bool; 3] {
        let attributes = self.cache.attributes(self.validator(), FILE);
        [self.walk("dir/file").is_some(), attributes.is_some(), self.read(0, 1).is_some()]
    }
}

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

fn opened() -> Rig {
    let mut rig = Rig::new();
    rig.open_file();
    assert_eq!(rig.hits(), [true; 3]);
    rig
}

#[test]
fn a_walk_answers_only_what_the_kernel_would() {
    let rig = opened();
    for (path, expected) in [
        ("dir/file", Some(Ok(FILE))),
        ("/.//dir/./file", Some(Ok(FILE))),
        ("dir/gone", Some(Err(Errno::ENOENT))),
        ("dir/gone/below", Some(Err(Errno::ENOENT))),
        ("dir/unknown", None),
        ("dir/file/", None),
        ("dir/file/.", None),
        ("dir/file/below", None),
        ("dir/../dir/file", None),
        ("", None),
    ] {
        assert_eq!(rig.walk(path), expected, "{path}");
    }
}

#[test]
fn each_revocation_reaches_what_depends_on_it_and_no_more() {
    for (topic, hits) in [
        (Topic::File(FILE), [true, false, false]),
        (Topic::File(DIR), [true; 3]),
        (Topic::Name(DIR, &name("file")), [false, true, true]),
        (Topic::Name(DIR, &name("gone")), [true; 3]),
        (Topic::Search(FileId::ROOT), [false, true, true]),
    ] {
        let mut rig = opened();
        rig.tree.0.revoke(topic);
        assert_eq!(rig.hits(), hits, "{topic:?}");
        rig.open_file();
        assert_eq!(rig.hits(), [true; 3]);
    }
}

#[test]
fn nothing_outlasts_the_lease_or_a_revocation_of_everything() {
    let mut rig = opened();
    rig.now = LEASE_END;
    assert_eq!(rig.hits(), [false; 3]);
    let rig = opened();
    rig.tree.0.revoke_all();
    assert_eq!(rig.hits(), [false; 3]);
}

#[test]
fn a_read_is_short_only_at_the_end_of_the_file() {
    let rig = opened();
    assert_eq!(rig.read(2, 3), Some(&b"234"[..]));
    assert_eq!(rig.read(8, 100), Some(&b"89"[..]));
    assert_eq!(rig.read(50, 1), Some(&b""[..]));

    let mut rig = Rig::new();
    let read = (FILE, Op::Read { offset: 2, len: 3 }, Reply::Data(b"234"[..].into()));
    let entries = rig.batch(&[read], rig.tree.0.latest());
    rig.cache.insert(&entries, rig.own_writes.count());
    assert_eq!([rig.read(2, 2), rig.read(2, 4), rig.read(0, 3)], [Some(&b"23"[..]), None, None]);
}

#[test]
fn a_reply_that_a_write_has_overtaken_is_not_used() {
    let read = [(FILE, Op::Read { offset: 0, len: 99 }, Reply::Data(CONTENTS.into()))];
    for is_own_write in [false, true] {
        let mut rig = Rig::new();
        let (since, writes) = (rig.tree.0.latest(), rig.own_writes.count());
        if is_own_write {
            rig.own_writes.note(FILE);
        } else {
            rig.tree.0.revoke(Topic::File(FILE));
        }
        let entries = rig.batch(&read, since);
        rig.cache.insert(&entries, writes);
        assert_eq!(rig.read(0, 1), None);
    }
}

#[test]
fn a_file_is_not_cached_while_another_process_may_log_writes_to_it() {
    check_beside_logger((ProcessId { pid: 9, started: 0 }, 0));
}

#[test]
fn a_file_is_not_cached_while_another_copy_of_the_library_may_log_writes_to_it() {
    check_beside_logger((ProcessId::default(), 1));
}

fn check_beside_logger(other: (ProcessId, u32)) {
    let (own, mut rig) = ((ProcessId::default(), 0), opened());
    for process in [own, other] {
        rig.loggers.add(FILE, process, &rig.tree.0);
        assert_eq!(rig.hits(), [true, false, false]);
        rig.open_file();
        assert_eq!(rig.hits(), [true, process == own, process == own]);
    }
    rig.loggers.remove(FILE, other);
    rig.open_file();
    assert_eq!(rig.hits(), [true; 3]);
}

#[test]
fn names_and_permissions_belong_to_one_identity() {
    let rig = opened();
    let other = Identity { number: 8, ..OWNER };
    assert_eq!(rig.cache.walk(rig.validator(), other, FileId::ROOT, b"dir/file"), None);
    let grants = |identity, mask| rig.cache.grants(rig.validator(), identity, FILE, mask);
    assert_eq!([grants(OWNER, 4), grants(OWNER, 6), grants(other, 4)], [true, false, false]);

    assert_eq!(Cache::boxed().identity(Instant(0)), None);
    assert_eq!(rig.cache.identity(Instant(9)), Some(OWNER));
    assert_eq!(rig.cache.identity(OWNER.until), None);
}
