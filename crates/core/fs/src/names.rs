//! Calls about names. Where several errors apply, the one given is the one that Linux gives.
//!
//! A directory's size is the number of names in it, and its link count is two plus the number of
//! its subdirectories. An inode that loses its last name becomes an orphan in the same edit.

use bytes::Bytes;
use emberfs_types::{
    Change, Create, Entry, Errno, Inode, InodeId, Kind, MetaKey, Name, Premise, RenameMode, Reply,
    SharedArea, W_OK, X_OK,
};

use crate::access::{self, RUNS_AS_GROUP, SET_GID};
use crate::inode_numbers::InodeNumbers;
use crate::transaction::{File, Outcome, Stop, Transaction, require};
use crate::{LINK_MAX, TARGET_MAX};

/// How many ancestors a rename examines: twice as many as the longest path can name.
const DEPTH_MAX: usize = 4096;

impl<A: SharedArea> Transaction<'_, A> {
    pub fn lookup(&mut self, dir: &File, name: &Name) -> Outcome<Reply> {
        let file = self.search(dir, name)?.ok_or(Errno::ENOENT)?;
        Ok(self.found(&file))
    }

    pub fn lookup_link(
        &mut self,
        dir: &File,
        name: &Name,
        other_dir: InodeId,
        other_name: &Name,
    ) -> Outcome<Reply> {
        let other_dir = &self.file(other_dir)?;
        match (self.search(dir, name)?, self.search(other_dir, other_name)?) {
            (Some(file), Some(other)) if file.id == other.id => Ok(self.found(&file)),
            _ => Err(Errno::ESTALE.into()),
        }
    }

    pub fn create(&mut self, dir: &File, create: &Create) -> Outcome<Reply> {
        if create.kind == Kind::Symlink {
            require(!create.target.is_empty(), Errno::ENOENT)?;
            require(create.target.len() <= TARGET_MAX, Errno::ENAMETOOLONG)?;
        }
        require(self.search(dir, &create.name)?.is_none(), Errno::EEXIST)?;
        access::permit_adding(self.caller(), &dir.inode)?;
        require(!is_device(create.kind) || access::is_exempt(self.caller()), Errno::EPERM)?;
        self.require_space()?;
        let (id, meta) = self.volume.numbers.next().ok_or(Errno::ENOSPC)?;
        self.commit_dependency =
            self.commit_dependency.max(InodeNumbers::safe_after(self.volume.applied.next()));

        let file = File { id, inode: self.new_inode(dir, create) };
        self.count_new_file();
        self.attach(dir, &create.name, &file)?;
        if create.kind == Kind::Symlink {
            self.store(&file, 0, create.target.clone());
        }
        self.push(meta);
        Ok(self.found(&file))
    }

    fn new_inode(&self, dir: &File, create: &Create) -> Inode {
        let (caller, now) = (self.caller(), self.context.now);
        let inherited = dir.inode.mode & SET_GID;
        let gid = if inherited == 0 { caller.gid } else { dir.inode.gid };
        let must_drop_set_gid =
            create.mode & RUNS_AS_GROUP == RUNS_AS_GROUP && !access::acts_in_group(caller, gid);
        let is_directory = create.kind == Kind::Directory;
        Inode {
            kind: create.kind,
            mode: match create.kind {
                Kind::Directory => create.mode & 0o1777 | inherited,
                Kind::Symlink => 0o777,
                _ if must_drop_set_gid => create.mode & 0o7777 & !SET_GID,
                _ => create.mode & 0o7777,
            },
            uid: caller.uid,
            gid,
            links: if is_directory { 2 } else { 1 },
            device: if is_device(create.kind) { create.device } else { 0 },
            size: 0,
            stored: 0,
            atime: now,
            mtime: now,
            ctime: now,
            parent: InodeId::default(),
            writer: self.context.session,
            has_xattrs: false,
        }
    }

    pub fn link(&mut self, dir: &File, name: &Name, target: InodeId) -> Outcome<Reply> {
        let target = self.file(target)?;
        require(self.search(dir, name)?.is_none(), Errno::EEXIST)?;
        access::permit_linking(self.caller(), &target.inode)?;
        access::permit_adding(self.caller(), &dir.inode)?;
        require(!target.is_directory(), Errno::EPERM)?;
        require(target.inode.links > 0, Errno::ENOENT)?;
        require(target.inode.links < LINK_MAX, Errno::EMLINK)?;
        self.require_space()?;
        self.attach(dir, name, &target)?;
        self.change(&target).links += 1;
        Ok(self.found(&target))
    }

    pub fn remove(&mut self, dir: &File, name: &Name, directory: bool) -> Outcome<Reply> {
        let victim = self.search(dir, name)?.ok_or(Errno::ENOENT)?;
        access::permit_removing(self.caller(), &dir.inode, &victim.inode)?;
        require_kind(&victim, directory)?;
        self.require_movable(&victim)?;
        self.require_expected(Some(&victim))?;
        self.detach(dir, &victim);
        self.push(Change::RemoveEntry { dir: dir.id, name: name.clone() });
        let kept_at = self.log_removal(dir, name, &victim);
        self.unlink(&victim, (dir, name), kept_at)?;
        Ok(Reply::Done)
    }

    pub fn rename(
        &mut self,
        from: &File,
        name: &Name,
        to: InodeId,
        to_name: &Name,
        mode: RenameMode,
    ) -> Outcome<Reply> {
        let to = &self.file(to)?;
        let (source, target) = (self.search(from, name)?, self.search(to, to_name)?);
        let source = source.ok_or(Errno::ENOENT)?;
        require(to.inode.links > 0, Errno::ENOENT)?;
        match mode {
            RenameMode::Replace => {}
            RenameMode::NoReplace => require(target.is_none(), Errno::EEXIST)?,
            RenameMode::Exchange => require(target.is_some(), Errno::ENOENT)?,
        }
        if mode != RenameMode::Exchange {
            self.require_expected(target.as_ref().filter(|target| target.id != source.id))?;
        }
        if target.as_ref().is_some_and(|target| target.id == source.id) {
            return Ok(Reply::Done);
        }
        let exchange = mode == RenameMode::Exchange;
        self.check_rename(from, &source, to, target.as_ref(), exchange)?;

        self.detach(from, &source);
        if let Some(target) = &target {
            self.detach(to, target);
        }
        self.attach(to, to_name, &source)?;
        match &target {
            Some(target) if exchange => self.attach(from, name, target)?,
            _ => self.push(Change::RemoveEntry { dir: from.id, name: name.clone() }),
        }
        if let Some(replaced) = target.filter(|_| !exchange) {
            // Programs rewrite their indexes this way. The trash takes only what a removal may refer to.
            let is_needed = replaced.is_directory() || replaced.inode.has_name_in_trash();
            let kept_at = is_needed.then(|| self.log_removal(to, to_name, &replaced)).flatten();
            self.unlink(&replaced, (to, to_name), kept_at)?;
        }
        Ok(Reply::Done)
    }

    /// Fails if the caller's kernel would take a directory for gone that outlives the call.
    fn require_expected(&mut self, victim: Option<&File>) -> Outcome<()> {
        let Some(Premise::Removes(expected)) = self.caller().premise else { return Ok(()) };
        if victim.is_some_and(|victim| victim.id == expected) {
            return Ok(());
        }
        match self.inode(expected) {
            Ok(inode) => Ok(require(inode.links == 0, Errno::ESTALE)?),
            Err(Stop::Refused(_)) => Ok(()),
            Err(miss) => Err(miss),
        }
    }

    fn check_rename(
        &mut self,
        from: &File,
        source: &File,
        to: &File,
        target: Option<&File>,
        exchange: bool,
    ) -> Outcome<()> {
        let caller = self.caller();
        let crosses = from.id != to.id;
        if crosses {
            require(!self.contains(source, to)?, Errno::EINVAL)?;
            if let Some(target) = target {
                let errno = if exchange { Errno::EINVAL } else { Errno::ENOTEMPTY };
                require(!self.contains(target, from)?, errno)?;
            }
        }
        access::permit_removing(caller, &from.inode, &source.inode)?;
        match target {
            Some(target) => access::permit_removing(caller, &to.inode, &target.inode)?,
            None => access::permit_adding(caller, &to.inode)?,
        }
        if let Some(replaced) = target.filter(|_| !exchange) {
            require_kind(replaced, source.is_directory())?;
        }
        [Some(source), target].into_iter().flatten().try_for_each(|it| self.require_movable(it))?;
        // A directory that changes parents has its `..` rewritten.
        for moved in [Some(source), target.filter(|_| exchange)].into_iter().flatten() {
            if crosses && moved.is_directory() {
                access::permit(caller, &moved.inode, W_OK)?;
            }
        }
        Ok(())
    }

    /// The directories above `dir` in this volume, from its parent up.
    pub fn ancestors(&mut self, dir: &File) -> Outcome<Vec<InodeId>> {
        let (mut above, mut at) = (Vec::new(), dir.id);
        while at != InodeId::ROOT {
            require(above.len() < DEPTH_MAX, Errno::ELOOP)?;
            at = self.inode(at)?.parent;
            above.push(at);
        }
        Ok(above)
    }

    /// Whether `dir` is `ancestor`, or lies beneath it.
    pub fn contains(&mut self, ancestor: &File, dir: &File) -> Outcome<bool> {
        if !ancestor.is_directory() {
            return Ok(false);
        }
        let mut at = dir.id;
        for _ in 0..DEPTH_MAX {
            if at == ancestor.id || at == InodeId::ROOT {
                return Ok(at == ancestor.id);
            }
            at = self.inode(at)?.parent;
        }
        Err(Errno::ELOOP.into())
    }

    /// Looks for a name, as one step of a path walk does.
    pub fn search(&mut self, dir: &File, name: &Name) -> Outcome<Option<File>> {
        self.require_open_directory(dir)?;
        access::permit(self.caller(), &dir.inode, X_OK)?;
        self.child(dir, name)
    }

    /// Enters `file` in `dir`. The file's own link count is left to the caller.
    pub fn attach(&mut self, dir: &File, name: &Name, file: &File) -> Result<(), Errno> {
        let parent = self.modify(dir);
        let Some(links) = parent.links.checked_add(file.is_directory().into()) else {
            self.depend_on_all_of(dir);
            return Err(Errno::EMLINK);
        };
        parent.links = links;
        parent.size += 1;
        let child = self.change(file);
        if file.is_directory() {
            child.parent = dir.id;
        } else {
            child.note_name(dir.id, name);
        }
        let entry = Entry { inode: file.id, kind: file.inode.kind };
        self.push(Change::PutEntry { dir: dir.id, name: name.clone(), entry });
        Ok(())
    }

    /// Stops counting `file` in `dir`. Its name is the caller's to remove or to reuse.
    pub fn detach(&mut self, dir: &File, file: &File) {
        let parent = self.modify(dir);
        parent.links -= u32::from(file.is_directory());
        parent.size -= 1;
    }

    /// Accounts for a name that `file` has lost for good. `kept_at` is the removal's offset in the trash.
    fn unlink(
        &mut self,
        file: &File,
        (dir, name): (&File, &Name),
        kept_at: Option<u64>,
    ) -> Result<(), Errno> {
        let links = if file.is_directory() {
            self.depend_on_all_of(file);
            require(file.inode.size == 0, Errno::ENOTEMPTY)?;
            0
        } else {
            file.inode.links - 1
        };
        self.change(file).links = links;
        if links > 0 {
            self.change(file).forget_name(dir.id, name);
        } else {
            let key = MetaKey::Orphan(file.id);
            self.push(
                kept_at.map_or(Change::PutMeta(key, Bytes::new()), |it| Change::put_meta(key, &it)),
            );
        }
        Ok(())
    }
}

fn is_device(kind: Kind) -> bool {
    matches!(kind, Kind::CharDevice | Kind::BlockDevice)
}

fn require_kind(victim: &File, directory: bool) -> Result<(), Errno> {
    let errno = if directory { Errno::ENOTDIR } else { Errno::EISDIR };
    require(victim.is_directory() == directory, errno)
}
