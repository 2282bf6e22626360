//! The capabilities of a caller, for the calls that the primary checks again.
//!
//! A capability reaches only the files whose owner and group exist in the caller's user namespace.
//! Only the primary knows a file's owner at the moment of a call, so the call carries those ids.
//! A [`Caller`] cannot gain a field, so since version 2 they follow its groups:
//!
//! ```text
//! group ... | END_OF_GROUPS | capability bits | n | n ranges of users | ranges of groups
//! ```

use crate::{Caller, Op, SetAttr};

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

impl Caller {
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

    /// Puts a caller in the form of version 1, whose primary knows no capabilities. The kernel's
    /// check must then do, unless they reach only one user, as anybody can arrange for their own.
    /// Even those matter to a call that goes by a file's mode.
    pub fn drop_capabilities(&mut self, op: &Op) {
        let Some((_, users, _)) = self.capabilities() else { return };
        let reaches_others = !matches!(users, [] | [[_, 1]]);
        let goes_by_mode = matches!(
            op,
            Op::Open { .. } | Op::GetXattr(_) | Op::SetAttr(SetAttr { size: Some(_), .. })
        );
        let groups = self.groups.take().filter(|_| !reaches_others && !goes_by_mode);
        self.groups =
            groups.map(|all| all.into_iter().take_while(|&it| it != END_OF_GROUPS).collect());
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
        let plain = Caller { uid: 7, gid: 7, groups: Some(vec![50]), ..Caller::default() };
        let (mut alone, mut with_others) = (plain.clone(), plain.clone());
        alone.add_capabilities(Capability::ALL, &[[7, 1]], &[[7, 1]]);
        with_others.add_capabilities(Capability::ALL, &[[7, 1], [100, 9]], &[[0, u32::MAX]]);
        assert_eq!((0..200).filter(|&it| with_others.is_in_group(it)).collect::<Vec<_>>(), [7, 50]);
        alone.drop_capabilities(&Op::SetAttr(SetAttr::default()));
        with_others.drop_capabilities(&Op::SetAttr(SetAttr::default()));
        assert_eq!((alone, with_others.groups), (plain, None));
    }

    #[test]
    fn version_1_leaves_an_open_by_root_of_a_user_namespace_to_the_kernel() {
        let mut caller = Caller { uid: 7, gid: 7, groups: Some(vec![]), ..Caller::default() };
        caller.add_capabilities(Capability::ALL, &[[7, 1]], &[[7, 1]]);
        caller.drop_capabilities(&Op::Open { access: crate::R_OK });
        assert_eq!(caller.groups, None);
    }
}
