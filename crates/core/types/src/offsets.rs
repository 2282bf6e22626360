//! Places in a directory's listing.
//!
//! A reader keeps only an *offset* of 63 bits, and names can be chosen to share a hash of that length.
//! Whether a reader has [passed](Cookie::has_passed) a name therefore depends on its offset and on that name
//! alone, so that no other name's removal can change it. Each name is given an offset that has passed it
//! and the names before it, and none after it. Nearly always, that is its cookie.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::{Entry, InodeId, Kind, Name};

/// A place in a directory's listing, which is ordered by cookie and then by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cookie(pub u64);

/// A name, after its cookie.
type Placed<'a> = (Cookie, &'a [u8]);

impl Cookie {
    /// Before everything.
    pub const START: Self = Self(0);
    /// Kept for `.`.
    pub const DOT: Self = Self(1);
    /// Kept for `..`.
    pub const DOT_DOT: Self = Self(2);
    /// The most names by which a page exceeds its limit.
    const EXCESS_MAX: usize = 64;
    /// How far from its cookie a name's offset can lie. This separates about nine names with one cookie.
    const REACH: u64 = 1 << 14;

    /// Whether a page of `limit` names takes one more, which has the cookie that `next` gives. A full page
    /// takes those at or just after its last cookie, since [offsets](with_dots) depend on them.
    pub fn fits(page: &[(Name, Entry)], limit: usize, next: impl FnOnce() -> Self) -> bool {
        page.len() < limit
            || (page.len() - limit < Self::EXCESS_MAX
                && page.last().is_some_and(|(last, _)| next().is_near(last.cookie())))
    }

    const fn is_near(self, other: Self) -> bool {
        self.0.abs_diff(other.0) <= Self::REACH
    }

    /// Whether a reader at this offset has passed a name. Just below the name's cookie, a second hash decides.
    fn has_passed(self, (cookie, name): Placed) -> bool {
        self >= cookie
            || (self > Self::DOT_DOT
                && self.is_near(cookie)
                && SipHasher13::new_with_keys(self.0, 0).hash(name) & 1 == 1)
    }
}

/// A page of a directory as `readdir` shows it: `.` and `..` if they follow `after`, and then `entries`.
/// Each name has an offset of its own, after which a reader can go on.
pub fn with_dots(
    dir: InodeId,
    parent: InodeId,
    after: Cookie,
    entries: &[(Name, Entry)],
) -> impl Iterator<Item = (&[u8], Cookie, Entry)> {
    let directory = |inode| Entry { inode, kind: Kind::Directory };
    let dots = [
        (&b"."[..], Cookie::DOT, directory(dir)),
        (&b".."[..], Cookie::DOT_DOT, directory(parent)),
    ];
    let names = entries.iter().map(|(name, _)| (name.cookie(), name.as_bytes())).collect();
    let names = offsets(after, names)
        .map(|(index, offset)| (entries[index].0.as_bytes(), offset, entries[index].1));
    dots.into_iter().filter(move |&(_, cookie, _)| cookie > after).chain(names)
}

/// The index and the offset of each of `names` that a reader at `after` has not passed.
fn offsets(after: Cookie, names: Vec<Placed<'_>>) -> impl Iterator<Item = (usize, Cookie)> {
    let mut last = after;
    (0..names.len()).filter_map(move |index| {
        (!after.has_passed(names[index])).then_some(())?;
        let ((passed, ahead), cookie) = (names.split_at(index + 1), names[index].0);
        let separates = |&offset: &Cookie| {
            let mut earlier = passed.iter().rev().take_while(|it| it.0 > offset);
            let mut later = ahead.iter().take_while(|it| it.0.is_near(offset));
            earlier.all(|&it| offset.has_passed(it))
                && later.all(|&it| offset.has_passed(it) == after.has_passed(it))
        };
        // The lowest offset leaves most room for the names that follow.
        let is_crowded = ahead.first().is_some_and(|it| it.0.is_near(cookie));
        let lowest = cookie.0.saturating_sub(if is_crowded { Cookie::REACH } else { 0 });
        let candidates = lowest.max(last.0 + 1)..cookie.0 + Cookie::REACH;
        last = candidates.map(Cookie).find(separates).unwrap_or(cookie);
        Some((index, last))
    })
}

/// Six names lie at, near and just beyond one cookie. A reader takes one at a time, while one comes or goes.
#[test]
fn a_name_that_comes_or_goes_neither_repeats_nor_hides_another_with_the_same_hash() {
    const GAPS: [u64; 6] = [0, 0, 1, Cookie::REACH / 2, Cookie::REACH, Cookie::REACH + 1];
    for seed in 0..400 {
        let draw = |name: &[u8]| SipHasher13::new_with_keys(seed, 1).hash(name);
        let (mut cookie, is_removal) = (draw(b"") >> 2, seed % 2 == 0);
        let all = [b"a", b"b", b"c", b"d", b"e", b"f"].map(|name| {
            cookie += GAPS[draw(name) as usize % GAPS.len()];
            (Cookie(cookie), &name[..])
        });
        for (changing, moment) in all.iter().flat_map(|&it| (1..all.len()).map(move |n| (it, n))) {
            let (mut after, mut listed) = (Cookie::DOT_DOT, Vec::new());
            loop {
                let exists = |it: &Placed| *it != changing || (listed.len() < moment) == is_removal;
                let page: Vec<_> =
                    all.into_iter().filter(|it| it.0 > after && exists(it)).collect();
                let Some((index, offset)) = offsets(after, page.clone()).next() else { break };
                listed.push(page[index]);
                after = offset;
            }
            listed.extend(Some(changing).filter(|it| !listed.contains(it)));
            listed.sort_unstable();
            assert_eq!(listed, all, "seed {seed}");
        }
    }
}
