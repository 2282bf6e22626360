//! A few files in memory, to stand in for the engine. It trusts the kernel's checks, except that it judges
//! an open or a truncation by path that comes with its caller's groups, as the engine does.

use std::collections::BTreeMap;

use bytes::Bytes;
use emberfs_types::{
    Answer, Call, Entry, Errno, FileId, Inode, InodeId, Invalidation, Kind, Name, Op, Reply,
    Timestamp,
};

pub struct Files {
    inodes: Vec<(Inode, Vec<u8>)>,
    names: BTreeMap<(InodeId, Name), InodeId>,
    /// The changes of which the mount is to be told, ahead of the next answer.
    pub unreported: Vec<Invalidation>,
}

impl Files {
    pub fn new() -> Self {
        let root = (inode(Kind::Directory, 0o777, 0), Vec::new());
        Self { inodes: vec![root], names: BTreeMap::new(), unreported: Vec::new() }
    }

    /// Makes a file in the top directory, behind the kernel's back.
    pub fn plant(&mut self, name: &str, uid: u32, mode: u16, contents: &[u8]) {
        let name = Name::new(name.as_bytes()).unwrap();
        self.add(InodeId::ROOT, name, inode(Kind::File, mode, uid), contents);
    }

    /// Gives a file in the top directory another name there, if that is free.
    pub fn link(&mut self, name: &str, to_name: &str) {
        let [from, to] =
            [name, to_name].map(|it| (InodeId::ROOT, Name::new(it.as_bytes()).unwrap()));
        let file = self.names[&from];
        self.names.entry(to).or_insert(file);
    }

    /// Sets a file's count of links, which nothing else changes.
    pub fn set_links(&mut self, file: InodeId, links: u32) {
        self.inodes[file.0 as usize - 1].0.links = links;
    }

    pub fn execute(&mut self, call: &Call) -> Answer {
        let id = call.file.inode;
        let (attributes, contents) = &mut self.inodes[id.0 as usize - 1];
        let wanted = match &call.op {
            &Op::Open { access } => access,
            Op::SetAttr(change) if change.size.is_some() && !change.opened => emberfs_types::W_OK,
            _ => 0,
        };
        if !emberfs_fs::permits(&call.caller, attributes, wanted) {
            return Err(Errno::EACCES);
        }
        Ok(match &call.op {
            Op::Lookup(name) => {
                self.found(*self.names.get(&(id, name.clone())).ok_or(Errno::ENOENT)?)
            }
            Op::LookupLink { name, other_dir, other_name } => {
                let file = self.names.get(&(id, name.clone()));
                let other = self.names.get(&(*other_dir, other_name.clone()));
                self.found(*file.filter(|_| file == other).ok_or(Errno::ESTALE)?)
            }
            Op::GetAttr | Op::Open { .. } => self.found(id),
            Op::Read { offset, len } => {
                let rest = contents.get(*offset as usize..).unwrap_or_default();
                Reply::Data(Bytes::copy_from_slice(&rest[..rest.len().min(*len as usize)]))
            }
            Op::Write(write) => {
                let start = write.offset.map_or(contents.len(), |offset| offset as usize);
                let end = start + write.data.len();
                contents.resize(contents.len().max(end), 0);
                contents[start..end].copy_from_slice(&write.data);
                Reply::Written { end: end as u64 }
            }
            Op::SetAttr(change) => {
                contents.resize(change.size.map_or(contents.len(), |size| size as usize), 0);
                attributes.mode = change.mode.unwrap_or(attributes.mode);
                self.found(id)
            }
            Op::Create(new) if self.names.contains_key(&(id, new.name.clone())) => {
                return Err(Errno::EEXIST);
            }
            Op::Create(new) => {
                let attributes = inode(new.kind, new.mode, call.caller.uid);
                let new = self.add(id, new.name.clone(), attributes, &new.target);
                self.found(new)
            }
            Op::Remove { name, .. } => {
                self.names.remove(&(id, name.clone())).ok_or(Errno::ENOENT)?;
                Reply::Done
            }
            Op::Rename { name, to_dir, to_name, .. } => {
                let moved = self.names.remove(&(id, name.clone())).ok_or(Errno::ENOENT)?;
                self.names.insert((*to_dir, to_name.clone()), moved);
                self.inodes[moved.0 as usize - 1].0.parent = *to_dir;
                Reply::Done
            }
            Op::List { after, limit } => {
                let entry = |inode| Entry { inode, kind: self.inodes[inode.0 as usize - 1].0.kind };
                let mut entries: Vec<_> = (self.names.iter())
                    .filter(|((dir, name), _)| *dir == id && name.cookie() > *after)
                    .map(|((_, name), &inode)| (name.clone(), entry(inode)))
                    .collect();
                entries.sort_by_cached_key(|(name, _)| name.cookie());
                entries.truncate(*limit as usize);
                Reply::Listing { parent: InodeId::ROOT, entries }
            }
            Op::TestLock(_) => Reply::Conflict(None),
            Op::Release | Op::Sync | Op::Lock { .. } | Op::Allocate { .. } => Reply::Done,
            Op::Link { .. }
            | Op::Admin(_)
            | Op::Seek { .. }
            | Op::GetXattr(_)
            | Op::ListXattrs
            | Op::SetXattr(_) => return Err(Errno::EPERM),
        })
    }

    fn add(&mut self, dir: InodeId, name: Name, inode: Inode, contents: &[u8]) -> InodeId {
        self.inodes.push((Inode { parent: dir, ..inode }, contents.to_vec()));
        let id = InodeId(self.inodes.len() as u64);
        self.names.insert((dir, name), id);
        id
    }

    fn found(&self, id: InodeId) -> Reply {
        let (inode, contents) = &self.inodes[id.0 as usize - 1];
        let file = FileId { inode: id, ..FileId::ROOT };
        Reply::Found(file, Inode { size: contents.len() as u64, ..*inode })
    }
}

/// Its times never change, so that they cannot be what keeps the kernel's caches fresh.
pub fn inode(kind: Kind, mode: u16, uid: u32) -> Inode {
    Inode { uid, ..Inode::empty(kind, mode, Timestamp::default()) }
}
