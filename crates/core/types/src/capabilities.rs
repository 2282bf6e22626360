//! The capabilities of a caller, for the calls that the primary checks again.
//!
//! A capability reaches only the files whose owner and group exist in the caller's user namespace.
//! Only the primary knows a file's owner at the moment of a call, so the call carries those ids.
//! A [`Caller`] cannot gain a field, so since version 2 they follow its groups:
//!
//! ```text
//! group ... | END_OF_GROUPS | capability bits | n | n ranges of users | ranges of groups
//! ```

use crate::Caller;

/// Linux gives no group this id.
const END_OF_GROUPS: u32 = u32::MAX;

/// The first id of a range, and how many it has.
pub type IdRange = [u32; 2];

/// The capabilities that concern files, by their numbers in Linux.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "these are Linux's")]
pub enum Capability {
    Chown = 0,
    DacOverride = 1,
    DacReadSearch = 2,
    Fowner = 3,
    Fsetid = 4,
}

impl Capability {
    /// The bits of them all.
    pub const ALL: u32 = 0b1_1111;

    /// Its bit in a set of capabilities.
    pub const fn bit(self) -> u32 {
        1 << self as u32
    }
}

/// Among the bits of the capabilities: the caller may have groups that are not listed.
const GROUPS_UNKNOWN: u32 = 1 << 31;

impl Caller {
    /// Has the caller judged by its user and its group alone.
    pub fn set_groups_unknown(&mut self) {
        self.groups = None;
        self.add_capabilities(GROUPS_UNKNOWN, &[], &[]);
    }

    /// Whether the caller may be in any group.
    pub fn has_unknown_groups(&self) -> bool {
        self.capabilities().is_some_and(|(bits, ..)| bits & GROUPS_UNKNOWN != 0)
    }

    /// Gives a caller, whose groups are complete, capabilities over the files of these ids.
    pub fn add_capabilities(&mut self, bits: u32, users: &[IdRange], groups: &[IdRange]) {
        let list = self.groups.get_or_insert_default();
        list.extend([END_OF_GROUPS, bits, users.len() as u32]);
        list.extend(users.iter().chain(groups).flatten());
    }

    /// Whether the call says which capabilities the caller has, even if those are none.
    pub fn lists_capabilities(&self) -> bool {
        self.capabilities().is_some()
    }

    /// Whether this is the caller's group, or one of its supplementary groups.
    pub fn is_in_group(&self, gid: u32) -> bool {
        let mut groups = self.groups.iter().flatten().take_while(|&&it| it != END_OF_GROUPS);
        self.gid == gid || groups.any(|&it| it == gid)
    }

    /// Whether the caller has a capability over files with this owner, and this group if it matters.
    pub fn is_capable(&self, capability: Capability, uid: u32, gid: Option<u32>) -> bool {
        let has = |ranges: &[IdRange], id: u32| {
            ranges.iter().any(|&[first, count]| id.checked_sub(first).is_some_and(|at| at < count))
        };
        self.capabilities().is_some_and(|(bits, users, groups)| {
            bits & capability.bit() != 0 && has(users, uid) && gid.is_none_or(|it| has(groups, it))
        })
    }

    fn capabilities(&self) -> Option<(u32, &[IdRange], &[IdRange])> {
        let list = self.groups.as_deref()?;
        let start = list.iter().position(|&it| it == END_OF_GROUPS)?;
        let ([_, bits, users], ranges) = list[start..].split_first_chunk()?;
        let (users, groups) = ranges.as_chunks().0.split_at_checked(*users as usize)?;
        Some((*bits, users, groups))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ids_of_capabilities_are_never_taken_for_groups() {
        let mut caller = Caller { uid: 7, gid: 7, groups: Some(vec![50]), ..Caller::default() };
        caller.add_capabilities(Capability::ALL, &[[7, 1], [100, 9]], &[[0, u32::MAX]]);
        assert_eq!((0..200).filter(|&it| caller.is_in_group(it)).collect::<Vec<_>>(), [7, 50]);
    }
}
