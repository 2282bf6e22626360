//! A file system too simple to be wrong: files are vectors, and all names are in one map.
//!
//! It keeps no counts. Links, parents and the sizes of directories are found by searching.

use std::collections::BTreeMap;

use bytes::Bytes;
use emberfs_types::{
    Answer, Entry, Errno, InodeId, Kind, Name, Op, RenameMode, Reply, SetXattr, XattrCondition,
};

use crate::fixture::ROOT;

/// A reply, less what the model does not know: owners, times, and a removed directory's `..`.
#[derive(Debug, PartialEq, Eq)]
pub enum Seen {
    Done,
    File { id: InodeId, kind: Kind, mode: u16, links: usize, size: usize },
    Data(Bytes),
    Written(u64),
    Offset(u64),
    Names(Vec<(Name, Entry)>),
}

pub fn seen(answer: Answer) -> Result<Seen, Errno> {
    Ok(match answer? {
        Reply::Done => Seen::Done,
        Reply::Found(file, inode) => Seen::File {
            id: file.inode,
            kind: inode.kind,
            mode: inode.mode,
            links: inode.links as usize,
            size: inode.size as usize,
        },
        Reply::Data(data) => Seen::Data(data),
        Reply::Written { end } => Seen::Written(end),
        Reply::Offset(offset) => Seen::Offset(offset),
        Reply::Listing { entries, .. } => Seen::Names(entries),
        Reply::Conflict(_)
        | Reply::Numbered(_)
        | Reply::Space(_)
        | Reply::Junction(_)
        | Reply::Erased(_)
        | Reply::Standby(_)
        | Reply::Trash(_) => {
            unreachable!("no such call is made")
        }
    })
}

#[derive(Clone)]
pub struct Node {
    pub kind: Kind,
    mode: u16,
    pub data: Vec<u8>,
    /// Which bytes are not holes. It may be shorter than the data.
    is_written: Vec<bool>,
    xattrs: BTreeMap<Bytes, Bytes>,
}

impl Node {
    fn new(kind: Kind, mode: u16, data: Vec<u8>) -> Self {
        Self { kind, mode, data, is_written: Vec::new(), xattrs: BTreeMap::new() }
    }

    fn mark(&mut self, start: usize, end: usize, is_written: bool) {
        self.is_written.resize(self.is_written.len().max(end), false);
        self.is_written[start..end].fill(is_written);
    }

    fn seek(&self, offset: usize, hole: bool) -> Result<Seen, Errno> {
        fail_if(offset >= self.data.len(), Errno::ENXIO)?;
        let is_hole = |at: &usize| self.is_written.get(*at) != Some(&true);
        let found = (offset..=self.data.len()).find(|at| is_hole(at) == hole);
        found.map(|at| Seen::Offset(at as u64)).ok_or(Errno::ENXIO)
    }

    fn xattr_call(&mut self, op: &Op) -> Result<Seen, Errno> {
        match op {
            Op::GetXattr(name) => {
                self.xattrs.get(name).cloned().map(Seen::Data).ok_or(Errno::ENODATA)
            }
            Op::SetXattr(SetXattr { name, value, condition }) => {
                let exists = self.xattrs.contains_key(name);
                fail_if(exists && *condition == XattrCondition::Absent, Errno::EEXIST)?;
                fail_if(!exists && *condition == XattrCondition::Present, Errno::ENODATA)?;
                self.xattrs.remove(name);
                self.xattrs.extend(value.clone().map(|value| (name.clone(), value)));
                Ok(Seen::Done)
            }
            _ => Ok(Seen::Data(
                self.xattrs.keys().flat_map(|it| [it, &b"\0"[..]].concat()).collect(),
            )),
        }
    }
}

#[derive(Clone)]
pub struct Model {
    pub nodes: BTreeMap<InodeId, Node>,
    pub names: BTreeMap<(InodeId, Name), InodeId>,
}

fn fail_if(condition: bool, errno: Errno) -> Result<(), Errno> {
    if condition { Err(errno) } else { Ok(()) }
}

impl Model {
    pub fn new() -> Self {
        let root = Node::new(Kind::Directory, 0o755, Vec::new());
        Self { nodes: [(ROOT, root)].into(), names: BTreeMap::new() }
    }

    pub fn parent(&self, id: InodeId) -> Option<InodeId> {
        let named = self.names.iter().find(|(_, to)| **to == id).map(|((dir, _), _)| *dir);
        named.or((id == ROOT).then_some(ROOT))
    }

    pub fn orphans(&self) -> Vec<InodeId> {
        self.nodes.keys().copied().filter(|&id| self.parent(id).is_none()).collect()
    }

    pub fn children(&self, dir: InodeId) -> Vec<(Name, Entry)> {
        let entry = |inode| Entry { inode, kind: self.nodes[&inode].kind };
        let inside = self.names.iter().filter(|((within, _), _)| *within == dir);
        let mut all: Vec<_> = inside.map(|((_, name), &id)| (name.clone(), entry(id))).collect();
        all.sort_by_key(|(name, _)| name.cookie());
        all
    }

    fn is_dir(&self, id: InodeId) -> bool {
        self.nodes[&id].kind == Kind::Directory
    }

    fn beneath(&self, id: InodeId, top: InodeId) -> bool {
        id == top || (id != ROOT && self.parent(id).is_some_and(|up| self.beneath(up, top)))
    }

    fn stat(&self, id: InodeId) -> Seen {
        let Node { kind, mode, ref data, .. } = self.nodes[&id];
        let children = self.children(id);
        let links = match self.parent(id) {
            Some(_) if self.is_dir(id) => {
                2 + children.iter().filter(|(_, entry)| self.is_dir(entry.inode)).count()
            }
            _ => self.names.values().filter(|&&to| to == id).count(),
        };
        Seen::File { id, kind, mode, links, size: data.len() + children.len() }
    }

    fn exists(&self, id: InodeId) -> Result<(), Errno> {
        fail_if(!self.nodes.contains_key(&id), Errno::ESTALE)
    }

    fn find(&self, dir: InodeId, name: &Name) -> Result<Option<InodeId>, Errno> {
        fail_if(!self.is_dir(dir), Errno::ENOTDIR)?;
        Ok(self.names.get(&(dir, name.clone())).copied())
    }

    fn vacant(&self, dir: InodeId, name: &Name) -> Result<(), Errno> {
        fail_if(self.find(dir, name)?.is_some(), Errno::EEXIST)?;
        fail_if(self.parent(dir).is_none(), Errno::ENOENT)
    }

    fn removable(&self, id: InodeId, as_dir: bool) -> Result<(), Errno> {
        fail_if(as_dir && !self.is_dir(id), Errno::ENOTDIR)?;
        fail_if(!as_dir && self.is_dir(id), Errno::EISDIR)?;
        fail_if(!self.children(id).is_empty(), Errno::ENOTEMPTY)
    }

    fn node(&mut self, id: InodeId) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    fn data(&mut self, id: InodeId) -> Result<&mut Vec<u8>, Errno> {
        match self.nodes.get_mut(&id).unwrap() {
            Node { kind: Kind::File, data, .. } => Ok(data),
            Node { kind: Kind::Directory, .. } => Err(Errno::EISDIR),
            _ => Err(Errno::EINVAL),
        }
    }

    /// Carries out a call. A new file gets the number `new`.
    pub fn call(&mut self, id: InodeId, op: &Op, new: InodeId) -> Result<Seen, Errno> {
        self.exists(id)?;
        match op {
            Op::GetAttr => Ok(self.stat(id)),
            Op::Lookup(name) => Ok(self.stat(self.find(id, name)?.ok_or(Errno::ENOENT)?)),
            Op::List { after, limit } => {
                fail_if(!self.is_dir(id), Errno::ENOTDIR)?;
                let later =
                    self.children(id).into_iter().filter(|(name, _)| name.cookie() > *after);
                Ok(Seen::Names(later.take(*limit as usize).collect()))
            }
            Op::Read { offset, len } => {
                if self.nodes[&id].kind != Kind::Symlink {
                    self.data(id)?;
                }
                let bytes = self.nodes[&id].data.iter().skip(*offset as usize).take(*len as usize);
                Ok(Seen::Data(bytes.copied().collect()))
            }
            Op::Write(write) => {
                let data = self.data(id)?;
                let start = write.offset.map_or(data.len(), |offset| offset as usize);
                let end = start + write.data.len();
                if start < end {
                    data.resize(data.len().max(end), 0);
                    data[start..end].copy_from_slice(&write.data);
                    self.node(id).mark(start, end, true);
                }
                Ok(Seen::Written(end as u64))
            }
            Op::SetAttr(set) => {
                if let Some(size) = set.size {
                    self.data(id)?.resize(size as usize, 0);
                    self.node(id).is_written.truncate(size as usize);
                }
                if let Some(mode) = set.mode {
                    fail_if(self.nodes[&id].kind == Kind::Symlink, Errno::EOPNOTSUPP)?;
                    self.nodes.get_mut(&id).unwrap().mode = mode;
                }
                Ok(self.stat(id))
            }
            &Op::Allocate { offset, len, zero, grow, .. } => {
                let data = self.data(id)?;
                fail_if(len == 0, Errno::EINVAL)?;
                if grow {
                    data.resize(data.len().max((offset + len) as usize), 0);
                }
                if zero {
                    data.iter_mut().skip(offset as usize).take(len as usize).for_each(|b| *b = 0);
                    self.node(id).mark(offset as usize, (offset + len) as usize, false);
                }
                Ok(Seen::Done)
            }
            Op::Create(create) => {
                self.vacant(id, &create.name)?;
                let mode = if create.kind == Kind::Symlink { 0o777 } else { create.mode };
                self.nodes.insert(new, Node::new(create.kind, mode, create.target.to_vec()));
                self.names.insert((id, create.name.clone()), new);
                Ok(self.stat(new))
            }
            Op::Link { name, target } => {
                self.exists(*target)?;
                self.vacant(id, name)?;
                fail_if(self.is_dir(*target), Errno::EPERM)?;
                fail_if(self.parent(*target).is_none(), Errno::ENOENT)?;
                self.names.insert((id, name.clone()), *target);
                Ok(self.stat(*target))
            }
            Op::Remove { name, directory } => {
                self.removable(self.find(id, name)?.ok_or(Errno::ENOENT)?, *directory)?;
                self.names.remove(&(id, name.clone()));
                Ok(Seen::Done)
            }
            Op::Rename { name, to_dir, to_name, mode } => {
                self.rename((id, name.clone()), (*to_dir, to_name.clone()), *mode)?;
                Ok(Seen::Done)
            }
            &Op::Seek { offset, hole } => {
                self.data(id)?;
                self.node(id).seek(offset as usize, hole)
            }
            Op::GetXattr(_) | Op::ListXattrs | Op::SetXattr(_) => self.node(id).xattr_call(op),
            _ => unreachable!("the model is not asked this"),
        }
    }

    fn rename(
        &mut self,
        from: (InodeId, Name),
        to: (InodeId, Name),
        mode: RenameMode,
    ) -> Result<(), Errno> {
        self.exists(to.0)?;
        let (source, target) = (self.find(from.0, &from.1)?, self.find(to.0, &to.1)?);
        let source = source.ok_or(Errno::ENOENT)?;
        fail_if(self.parent(to.0).is_none(), Errno::ENOENT)?;
        fail_if(mode == RenameMode::NoReplace && target.is_some(), Errno::EEXIST)?;
        fail_if(mode == RenameMode::Exchange && target.is_none(), Errno::ENOENT)?;
        fail_if(self.beneath(to.0, source), Errno::EINVAL)?;
        match target {
            Some(target) if target == source => return Ok(()),
            Some(target) if mode == RenameMode::Exchange => {
                fail_if(self.beneath(from.0, target), Errno::EINVAL)?;
                self.names.insert(from, target)
            }
            Some(target) => {
                fail_if(self.beneath(from.0, target), Errno::ENOTEMPTY)?;
                self.removable(target, self.is_dir(source))?;
                self.names.remove(&from)
            }
            None => self.names.remove(&from),
        };
        self.names.insert(to, source);
        Ok(())
    }
}
