//! For tests: a volume in memory, and a repository for its backups.

use emberfs_store::{Medium, MemoryMedium, VolumeSnapshot, Worker};
use emberfs_types::{
    AcceptedLoss, Change, Edit, Entry, Epoch, Index, Inode, InodeId, Kind, Name, NodeId, Position,
    Record, StoreJob, Timestamp, VolumeId,
};
use tempfile::TempDir;

use crate::index::Extent;
use crate::manifest::Manifest;
use crate::{Access, BackupOptions, Origin, Progress, Repository, Result, Secret, Summary};

pub struct Site {
    pub disk: MemoryMedium,
    pub records: u64,
    losses: Vec<AcceptedLoss>,
    /// The time of the next change.
    pub now: Timestamp,
    pub repository: Repository,
    pub dir: TempDir,
    access: Access,
}

impl Site {
    pub fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let access = Access::from_env(dir.path().display().to_string(), Secret::generate());
        Repository::init(&access, || Ok(())).unwrap();
        let (repository, now) = (Repository::open(&access).unwrap(), Timestamp::default());
        let (disk, losses) = (MemoryMedium::new(), Vec::new());
        Self { disk, records: 0, losses, now, repository, dir, access }
    }

    pub fn reopen(&self) -> Repository {
        Repository::open(&self.access).unwrap()
    }

    /// Restarts the volume empty. Its records keep their epoch, as they can after a restore of the map.
    pub fn lose_every_copy(&mut self) {
        (self.disk, self.records) = (MemoryMedium::new(), 0);
        self.accept_loss(Position::default());
    }

    pub fn accept_loss(&mut self, kept: Position) {
        self.losses.push(AcceptedLoss { kept, epoch: Epoch(self.losses.len() as u64 + 1) });
    }

    pub fn digest(&mut self, edit: &Edit) {
        self.records += 1;
        self.now.nanos += 1;
        let position = Position { epoch: Epoch(1), index: Index(self.records) };
        let records = vec![Record { position, body: edit.encode() }];
        let job = StoreJob::DigestAhead(VolumeId::ROOT, records, Index(0));
        Worker::open(self.disk.clone()).unwrap().run(job);
    }

    pub fn file(&self, size: usize) -> Inode {
        Inode { size: size as u64, ..Inode::empty(Kind::File, 0o600, self.now) }
    }

    /// What goes with every change to a name.
    pub fn touch_top(&self) -> Change {
        Change::PutInode(InodeId::ROOT, Inode::empty(Kind::Directory, 0o755, self.now))
    }

    pub fn deliver(&mut self, name: &str, inode: InodeId, mail: &[u8]) {
        let (dir, name) = (InodeId::ROOT, Name::new(name.as_bytes()).unwrap());
        let changes = vec![
            self.touch_top(),
            Change::PutInode(inode, self.file(mail.len())),
            Change::PutEntry { dir, name, entry: Entry { inode, kind: Kind::File } },
            Change::Write { inode, offset: 0, fresh: true },
        ];
        self.digest(&Edit { changes, data: mail.to_vec().into() });
    }

    /// Removes a name, with what that does to its file.
    pub fn unlink(&mut self, name: &str, effect: Change) {
        let (dir, name) = (InodeId::ROOT, Name::new(name.as_bytes()).unwrap());
        self.digest(&Edit::of([self.touch_top(), Change::RemoveEntry { dir, name }, effect]));
    }

    /// Takes a backup as the schedule does.
    pub fn back_up(&self) -> Summary {
        self.back_up_with(|_| {}).unwrap()
    }

    pub fn back_up_with(&self, adjust: impl FnOnce(&mut BackupOptions<'_>)) -> Result<Summary> {
        let (cluster, path, volume) = ("mail".into(), "/".into(), VolumeId::ROOT);
        let origin = Origin { cluster, node: NodeId(1), volume, path, ancestors: vec![] };
        let mut options = BackupOptions {
            full: false,
            quick: false,
            same_history_only: true,
            accepted_losses: &self.losses,
            run: 0,
            has_every_mount_point: &|_| true,
            bytes_per_second: u64::MAX,
            volumes_below: &|| None,
            skips_damage: &|_| false,
        };
        adjust(&mut options);
        let snapshot = VolumeSnapshot::open(self.disk.snapshot(), volume).unwrap().unwrap();
        let backup = self.repository.back_up(&origin, snapshot, options, &Progress::default())?;
        self.repository.enter_as_done(&backup).map(|()| backup)
    }

    pub fn last_manifest(&self) -> Manifest {
        let volume = self.repository.volume(b"/");
        volume.manifest(volume.backups().unwrap().pop().unwrap()).unwrap()
    }

    pub fn edit_last_manifest(&self, edit: impl FnOnce(&mut Manifest)) {
        let mut manifest = self.last_manifest();
        edit(&mut manifest);
        self.repository.volume(b"/").put_manifest(&manifest).unwrap();
    }

    pub fn decrypt(&self, Extent { pack, block, .. }: Extent) -> Result<Vec<u8>> {
        let cipher = self.repository.volume(b"/").cipher(pack);
        let range = (cipher.object.clone(), block.offset.into()..block.end());
        cipher.open(block.offset, &self.repository.storage.get_ranges(&[range])?[0])
    }
}
