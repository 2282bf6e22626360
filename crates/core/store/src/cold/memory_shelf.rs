//! A slow disk in memory, for the simulator and for tests. It can fail, fill up, rot and lose power,
//! and it counts its seeks.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use super::Seeks;
use crate::{PackName, PackWriter, Priority, Shelf, ShelfError, ShelfId, ShelfSpace};

/// A slow disk in memory. Its clones are the same disk; see [`Self::fork`].
#[derive(Clone)]
pub struct MemoryShelf {
    id: ShelfId,
    state: Arc<Mutex<State>>,
}

#[derive(Clone, Default)]
struct State {
    files: BTreeMap<PackName, File>,
    capacity: u64,
    is_unavailable: bool,
    fails_syncs: bool,
    seeks: Seeks,
    bytes_read: u64,
    calls: u64,
}

#[derive(Clone, Default)]
struct File {
    bytes: Arc<Vec<u8>>,
    is_durable: bool,
}

impl MemoryShelf {
    /// An empty disk of 1 TiB.
    pub fn new(id: ShelfId) -> Self {
        Self { id, state: Arc::new(Mutex::new(State { capacity: 1 << 40, ..State::default() })) }
    }

    /// Another disk with the same label and contents.
    #[must_use]
    pub fn fork(&self) -> Self {
        Self { id: self.id, state: Arc::new(Mutex::new(self.state().clone())) }
    }

    /// Has every call fail with [`ShelfError::Unavailable`], or ends that.
    pub fn set_available(&self, is_available: bool) {
        self.state().is_unavailable = !is_available;
    }

    /// Sets the disk's size.
    pub fn set_capacity(&self, bytes: u64) {
        self.state().capacity = bytes;
    }

    /// Has [`PackWriter::finish`] fail, or ends that.
    pub fn fail_syncs(&self, fails: bool) {
        self.state().fails_syncs = fails;
    }

    /// Loses the second half of every pack that is not durable.
    pub fn crash(&self) {
        for file in self.state().files.values_mut().filter(|file| !file.is_durable) {
            let bytes = Arc::make_mut(&mut file.bytes);
            bytes.truncate(bytes.len() / 2);
        }
    }

    /// Inverts one byte of a pack, if that is there. Doing so again undoes the damage.
    pub fn flip(&self, pack: PackName, offset: u64) {
        if let Some(file) = self.state().files.get_mut(&pack)
            && let Some(byte) = Arc::make_mut(&mut file.bytes).get_mut(offset as usize)
        {
            *byte ^= u8::MAX;
        }
    }

    /// How many reads did not begin at or just beyond the end of the one before.
    pub fn seeks(&self) -> u64 {
        self.state().seeks.count() as u64
    }

    /// How many bytes reads have asked for.
    pub fn bytes_read(&self) -> u64 {
        self.state().bytes_read
    }

    /// How many calls a real disk could have made wait.
    pub fn calls(&self) -> u64 {
        self.state().calls
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the disk")
    }

    fn call(&self) -> Result<MutexGuard<'_, State>, ShelfError> {
        let mut state = self.state();
        state.calls += 1;
        if state.is_unavailable { Err(ShelfError::Unavailable) } else { Ok(state) }
    }
}

impl State {
    fn free(&self) -> u64 {
        self.capacity.saturating_sub(self.files.values().map(|it| it.bytes.len() as u64).sum())
    }
}

impl fmt::Debug for MemoryShelf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MemoryShelf({})", self.id)
    }
}

impl Shelf for MemoryShelf {
    fn id(&self) -> ShelfId {
        self.id
    }

    fn is_available(&self) -> bool {
        !self.state().is_unavailable
    }

    fn space(&self) -> ShelfSpace {
        let state = self.state();
        ShelfSpace { total: state.capacity, free: state.free() }
    }

    fn read(
        &self,
        pack: PackName,
        offset: u64,
        into: &mut [u8],
        _: Priority,
    ) -> Result<(), ShelfError> {
        let mut state = self.call()?;
        state.seeks.note((pack.id.at(offset), into.len()));
        state.bytes_read += into.len() as u64;
        let file = state.files.get(&pack).ok_or(ShelfError::Missing)?;
        let bytes = file.bytes.get(offset as usize..offset as usize + into.len());
        into.copy_from_slice(bytes.ok_or(ShelfError::Damaged)?);
        Ok(())
    }

    fn create(&self, pack: PackName) -> Result<Box<dyn PackWriter>, ShelfError> {
        let replaced = self.call()?.files.insert(pack, File::default());
        assert!(replaced.is_none(), "a pack is written once");
        Ok(Box::new(MemoryPack { shelf: self.clone(), pack }))
    }

    fn remove(&self, pack: PackName) -> Result<(), ShelfError> {
        self.call()?.files.remove(&pack);
        Ok(())
    }

    fn list(&self) -> Result<Vec<(PackName, u64)>, ShelfError> {
        Ok(self.call()?.files.iter().map(|(&pack, file)| (pack, file.bytes.len() as u64)).collect())
    }
}

struct MemoryPack {
    shelf: MemoryShelf,
    pack: PackName,
}

impl PackWriter for MemoryPack {
    fn append(&mut self, bytes: &[u8]) -> Result<(), ShelfError> {
        let mut state = self.shelf.call()?;
        if state.free() < bytes.len() as u64 {
            return Err(ShelfError::Full);
        }
        let file = state.files.get_mut(&self.pack).ok_or(ShelfError::Missing)?;
        Arc::make_mut(&mut file.bytes).extend_from_slice(bytes);
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<(), ShelfError> {
        let mut state = self.shelf.call()?;
        if state.fails_syncs {
            return Err(ShelfError::Damaged);
        }
        state.files.get_mut(&self.pack).ok_or(ShelfError::Missing)?.is_durable = true;
        Ok(())
    }
}
