//! The blanks that wait in one process's socket, and when to order more.
//!
//! They can be taken only in order, so they are all of one [`Sort`]: the one that the process has
//! mostly wanted of late.

use std::collections::VecDeque;
use std::time::Duration;

use emberfs_types::{Handle, Inode, InodeId, Instant};

/// The most blanks that a process has in stock. It gets more when a quarter are left.
const STOCK: usize = 16;
/// An order that has not been filled in this time has failed.
const ORDER_LASTS: Duration = Duration::from_secs(1);

/// What is settled when a blank is made, and so must suit the `open` that it serves.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Sort {
    /// The file's user and group.
    pub owner: (u32, u32),
    /// It is for `O_RDWR`, and not `O_WRONLY`.
    pub reads: bool,
}

impl Sort {
    pub const fn of(file: &Inode, flags: i32) -> Self {
        Self { owner: (file.uid, file.gid), reads: flags & libc::O_ACCMODE == libc::O_RDWR }
    }

    /// As a mask of `R_OK` and `W_OK`.
    pub const fn access(self) -> u8 {
        libc::W_OK as u8 | if self.reads { libc::R_OK as u8 } else { 0 }
    }
}

#[derive(Clone, Copy)]
pub struct Blank {
    pub inode: InodeId,
    /// The kernel's name for the open file.
    pub handle: Handle,
    pub sort: Sort,
}

#[derive(Default)]
pub struct Stock {
    pub ready: VecDeque<Blank>,
    /// How many are on order, and when to give up on them.
    pub coming: usize,
    due: Instant,
    pub wanted: Sort,
    /// How many files of the wanted owner have been opened in a row, less one.
    run: usize,
    /// By how many opens the wanted access leads the other.
    lead: usize,
}

impl Stock {
    /// What could be opened now.
    pub fn next(&self) -> Option<Sort> {
        self.ready.front().map(|blank| blank.sort)
    }

    /// Notes an open that a blank could serve. Returns how many more to order.
    pub fn note(&mut self, sort: Sort, now: Instant) -> usize {
        if sort.reads == self.wanted.reads {
            self.lead = STOCK.min(self.lead + 1);
        } else if self.lead > 0 {
            self.lead -= 1;
            return 0;
        }
        self.run = if std::mem::replace(&mut self.wanted, sort) == sort { self.run + 1 } else { 0 };
        if self.run >= STOCK {
            // The process throws these away as it comes to them.
            self.ready.retain(|blank| blank.sort == sort);
        }
        let is_low = self.ready.len() <= STOCK / 4 && self.next().is_none_or(|it| it == sort);
        if !is_low || (self.coming > 0 && now < self.due) {
            return 0;
        }
        (self.coming, self.due) = (self.run.min(STOCK - self.ready.len()), now + ORDER_LASTS);
        self.coming
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADA: Sort = user(1);
    const BOB: Sort = user(2);
    const INDEX: Sort = Sort { reads: true, ..ADA };

    const fn user(id: u32) -> Sort {
        Sort { owner: (id, id), reads: false }
    }

    /// Opens a file of each sort, with orders filled at once. Gives how many got a blank, and how
    /// many blanks were made.
    fn open(stock: &mut Stock, sorts: impl IntoIterator<Item = Sort>) -> (usize, usize) {
        sorts.into_iter().fold((0, 0), |(served, made), sort| {
            let blank = stock.ready.pop_front_if(|blank| blank.sort == sort);
            let count = stock.note(sort, Instant(0));
            stock.coming = 0;
            let new = Blank { inode: InodeId(0), handle: Handle(0), sort };
            stock.ready.extend(std::iter::repeat_n(new, count));
            assert!(stock.ready.len() <= STOCK);
            (served + usize::from(blank.is_some()), made + count)
        })
    }

    #[test]
    fn a_process_that_opens_one_file_gets_no_blank_and_one_that_goes_on_never_lacks_one() {
        let stock = &mut Stock::default();
        assert_eq!(open(stock, [ADA]), (0, 0));
        assert_eq!(open(stock, [ADA; 100]).0, 99);
    }

    #[test]
    fn the_stock_follows_a_new_owner_but_not_a_new_one_for_each_delivery() {
        let stock = &mut Stock::default();
        assert_eq!(open(stock, (1..100).flat_map(|id| [user(id); 2])), (0, 1));
        assert_eq!(open(stock, [BOB; 100]).0, 100 - STOCK - 1);
    }

    #[test]
    fn a_process_that_mixes_two_ways_of_opening_is_served_in_the_commoner() {
        let stock = &mut Stock::default();
        let deliveries = || [[ADA, INDEX, INDEX, INDEX]; 100].into_iter().flatten();
        open(stock, [ADA; 100].into_iter().chain(deliveries()));
        assert_eq!(open(stock, deliveries()).0, 300);
    }
}
