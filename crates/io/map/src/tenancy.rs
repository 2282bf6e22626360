//! Has the map name the one server that may run a node's copies (R13).
//!
//! A server whose copies do not count yet takes its node over, as a disk that has been replaced or put back
//! must. One whose copies may count never does, since they lack what the other server has confirmed.

use std::time::SystemTime;

use emberfs_types::{ServerId, Tenure};

use crate::Error;

type Revokes = Box<dyn FnMut(&[u8]) -> bool + Send>;

/// What a daemon needs to take and keep its node's [`Tenure`].
pub struct Tenancy {
    server: ServerId,
    may_take_over: bool,
    /// See [`Self::unless_revoked`].
    revokes: Revokes,
    is_revoked: bool,
    /// The map's latest list of revocations, which the rest of the daemon may not have seen yet.
    heard: Vec<u8>,
    /// It is chosen once, so that a repeated write cannot overtake a later server's.
    wanted: Option<Tenure>,
}

impl Tenancy {
    /// `has_caught_up` says that some copy counts from the daemon's start.
    pub fn new(server: ServerId, has_caught_up: bool) -> Self {
        let (may_take_over, revokes) = (!has_caught_up, Box::new(|_: &[u8]| false));
        Self { server, may_take_over, revokes, is_revoked: false, heard: Vec::new(), wanted: None }
    }

    /// A revoked server takes no node over, since it would only stop its replacement. `revokes` is given each
    /// list of revocations, and says whether the server's certificate has been revoked by now.
    #[must_use]
    pub fn unless_revoked(self, revokes: impl FnMut(&[u8]) -> bool + Send + 'static) -> Self {
        Self { revokes: Box::new(revokes), ..self }
    }

    /// Judges by a new certificate, as a restart would.
    pub(crate) fn change_certificate(&mut self, revokes: Revokes) {
        self.revokes = revokes;
        self.note_revocations(&self.heard.clone());
    }

    pub(crate) fn note_revocations(&mut self, list: &[u8]) {
        // The list is read again and again while the watch is down, and checking it is slow.
        if self.may_take_over {
            self.is_revoked = (self.revokes)(list);
            self.heard = list.to_vec();
        }
    }

    /// The tenure to store in place of the latest one known, if any. Fails if this server must stop.
    pub(crate) fn check(&mut self, found: Option<Tenure>) -> Result<Option<Tenure>, Error> {
        if found.is_some_and(|it| it.server == self.server) {
            self.may_take_over = false;
            return Ok(None);
        } else if self.is_revoked && self.may_take_over && self.wanted.is_none() {
            return Ok(None);
        }
        if found.is_none() || self.may_take_over {
            // Counting would give the same generation twice, after a restore of the map.
            let date = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let generation = found.map_or(0, |it| it.generation.saturating_add(1)).max(date);
            self.wanted.get_or_insert(Tenure { generation, server: self.server });
        }
        if found > self.wanted { Err(Error::Superseded) } else { Ok(self.wanted) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: ServerId = ServerId(1);
    const OTHER: Tenure = Tenure { generation: 7, server: ServerId(2) };

    fn after(tenure: Tenure) -> Tenure {
        Tenure { generation: tenure.generation + 1, ..OTHER }
    }

    #[test]
    fn a_node_that_has_no_server_is_taken_whatever_its_copies_are() {
        assert!(Tenancy::new(OWN, true).check(None).unwrap().is_some());
    }

    #[test]
    fn a_starting_server_takes_its_node_over_once() {
        let mut tenancy = Tenancy::new(OWN, false);
        let taken = tenancy.check(Some(OTHER)).unwrap().unwrap();
        assert!(taken > OTHER && taken.server == OWN);
        assert_eq!(tenancy.check(Some(OTHER)).unwrap(), Some(taken));
        assert!(tenancy.check(Some(after(taken))).is_err());
    }

    #[test]
    fn a_revoked_server_takes_nothing_over_until_it_has_a_new_certificate() {
        let mut tenancy = Tenancy::new(OWN, false).unless_revoked(|list| list == b"own");
        tenancy.note_revocations(b"own");
        assert_eq!(tenancy.check(Some(OTHER)).unwrap(), None);
        tenancy.change_certificate(Box::new(|list| list == b"own"));
        assert_eq!(tenancy.check(Some(OTHER)).unwrap(), None);
        tenancy.change_certificate(Box::new(|list| list == b"new"));
        assert!(tenancy.check(Some(OTHER)).unwrap() > Some(OTHER));
    }

    #[test]
    fn a_server_whose_copies_may_count_never_takes_its_node_back() {
        assert!(Tenancy::new(OWN, true).check(Some(OTHER)).is_err());

        let (mut tenancy, own) = (Tenancy::new(OWN, false), Tenure { server: OWN, ..OTHER });
        assert_eq!(tenancy.check(Some(own)).unwrap(), None);
        assert!(tenancy.check(Some(after(own))).is_err());
    }
}
