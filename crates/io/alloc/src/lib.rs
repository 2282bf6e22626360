//! A thread cache in front of the allocator, which gives a thread back the blocks that it has just freed.
//!
//! mimalloc hands out all of a page's free blocks before it reuses one. So short-lived values cycle through
//! 64 KB or more for each size, which together is more than a core's cache. With the last block reused first,
//! they stay in a few lines (`journal/engine-accounts.md`).
//!
//! Invariant: every block that has a class was allocated with that class's layout, on any thread.

#![expect(unsafe_code, reason = "an allocator hands out raw memory")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

const ALIGN: usize = 8;
const SIZE_MAX: usize = 16 << 10;
const CLASSES: usize = Class::of_size(SIZE_MAX).index + 1;
/// How many blocks of each class a thread keeps, which makes 1.7 MB at most.
const KEPT: usize = 16;

/// Makes the calling thread keep freed blocks. They are lost if the thread ends, so it should last as long as
/// the process.
pub fn keep_freed_blocks() {
    FREED.with(|freed| freed.limit.set(KEPT));
}

/// An allocator with a cache for each thread that has called [`keep_freed_blocks`].
pub struct ThreadCached<A>(A);

impl<A> ThreadCached<A> {
    /// # Safety
    ///
    /// All instances share the threads' caches. So every instance's inner allocator must be able to free
    /// the blocks of any other's.
    pub const unsafe fn new(inner: A) -> Self {
        Self(inner)
    }
}

struct Freed {
    limit: Cell<usize>,
    stacks: [Stack; CLASSES],
}

/// Free blocks, each of which begins with a pointer to the next.
struct Stack {
    top: Cell<*mut u8>,
    len: Cell<usize>,
}

thread_local! {
    static FREED: Freed = const {
        let stacks = [const { Stack { top: Cell::new(ptr::null_mut()), len: Cell::new(0) } }; _];
        Freed { limit: Cell::new(0), stacks }
    };
}

/// A range of sizes. There are four for each power of two, as in mimalloc, so rounding up wastes nothing more.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class {
    index: usize,
    size: usize,
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= SIZE_MAX && layout.align() <= ALIGN).then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(size: usize) -> Self {
        let last_word = size.saturating_sub(1) / ALIGN;
        let shift = (last_word | 4).ilog2() as usize - 2;
        let steps = last_word >> shift;
        Self { index: 4 * shift + steps, size: ((steps + 1) << shift) * ALIGN }
    }

    #[inline]
    const fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is at most `SIZE_MAX`.
        unsafe { Layout::from_size_align_unchecked(self.size, ALIGN) }
    }
}

// SAFETY: a class's layout fits every layout of the class, and a block is in at most one stack, while it is free.
unsafe impl<A: GlobalAlloc> GlobalAlloc for ThreadCached<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        let kept = class.and_then(|class| FREED.with(|freed| freed.stacks[class.index].pop()));
        // SAFETY: neither layout is empty.
        kept.unwrap_or_else(|| unsafe { self.0.alloc(class.map_or(layout, Class::layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: neither layout is empty.
        unsafe { self.0.alloc_zeroed(Class::of(layout).map_or(layout, Class::layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        FREED.with(|freed| match class.map(|class| &freed.stacks[class.index]) {
            // SAFETY: the caller gives the block up, and it has this class.
            Some(stack) if stack.len.get() < freed.limit.get() => unsafe { stack.push(block) },
            // SAFETY: the block was allocated with this layout.
            _ => unsafe { self.0.dealloc(block, class.map_or(layout, Class::layout)) },
        });
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new layout is valid, and that the block has the old one.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size, layout.align());
            match (Class::of(layout), Class::of(new_layout)) {
                (None, None) => self.0.realloc(block, layout, size),
                (old, new) if old == new => block,
                _ => {
                    let new = self.alloc(new_layout);
                    if !new.is_null() {
                        ptr::copy_nonoverlapping(block, new, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new
                }
            }
        }
    }
}

#[expect(clippy::cast_ptr_alignment, reason = "every class is aligned for a pointer")]
impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        self.len.set(self.len.get().checked_sub(1)?);
        // SAFETY: the stack was not empty, and `push` wrote the pointer.
        Some(self.top.replace(unsafe { self.top.get().cast::<*mut u8>().read() }))
    }

    /// The block must be free, and of this stack's class.
    #[inline]
    unsafe fn push(&self, block: *mut u8) {
        self.len.set(self.len.get() + 1);
        // SAFETY: the smallest class holds a pointer.
        unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use super::*;

    #[global_allocator]
    // SAFETY: there is no other instance.
    static ALLOCATOR: ThreadCached<System> = unsafe { ThreadCached::new(System) };

    #[test]
    fn every_size_has_the_smallest_class_that_holds_it() {
        for size in 2..=SIZE_MAX {
            let (before, class) = (Class::of_size(size - 1), Class::of_size(size));
            assert!(class.size >= size && class.size < (size + size / 4).max(size + ALIGN));
            assert_eq!(class.index, before.index + usize::from(size > before.size));
            assert_eq!(class.index == before.index, class.size == before.size);
        }
    }

    #[test]
    fn the_last_block_that_was_freed_is_used_first() {
        keep_freed_blocks();
        let address = |size| {
            let block = std::hint::black_box(Vec::<u8>::with_capacity(size));
            block.as_ptr().addr()
        };
        assert_eq!(address(4097), address(5120));
    }

    #[test]
    fn blocks_keep_their_bytes_as_they_grow_shrink_and_change_threads() {
        let churn = |mut all: Vec<Vec<u8>>| {
            for step in 0..20_000_usize {
                let random = step.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
                let (at, len) = (random % all.len(), (random >> 16) % (2 << (step % 16)));
                assert!(all[at].iter().all(|&byte| byte == at as u8));
                all[at].resize(len, at as u8);
                all[at].shrink_to_fit();
            }
            all
        };
        keep_freed_blocks();
        let all = churn(vec![Vec::new(); 100]);
        churn(std::thread::spawn(move || churn(all)).join().unwrap());
    }
}
