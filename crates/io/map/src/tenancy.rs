//! Has the map name the one server that may run a node's copies (R13).
//!
//! A server whose copies do not count yet takes its node over, as a disk that has been replaced or put back
//! must. One whose copies may count never does, since they lack what the other server has confirmed.

use std::time::SystemTime;

use emberfs_types::{ServerId, Tenure};

use crate::Error;

/// What a daemon needs to take and keep its node's [`Tenure`].
pub struct Tenancy {
    server: ServerId,
    may_take_over: bool,
    is_finalized: Box<dyn Fn() -> bool + Send>,
    /// It is chosen once, so that a repeated write cannot overtake a later server's.
    wanted: Option<Tenure>,
}

impl Tenancy {
    /// `has_caught_up` says that some copy counts from the daemon's start. `is_finalized` says whether the
    /// cluster is at version 4.
    pub fn new(
        server: ServerId,
        has_caught_up: bool,
        is_finalized: impl Fn() -> bool + Send + 'static,
    ) -> Self {
        let is_finalized = Box::new(is_finalized);
        Self { server, may_take_over: !has_caught_up, is_finalized, wanted: None }
    }

    /// The tenure to store in place of the latest one known, if any. Fails if this server must stop.
    pub(crate) fn check(&mut self, found: Option<Tenure>) -> Result<Option<Tenure>, Error> {
        if found.is_some_and(|it| it.server == self.server) {
            self.may_take_over = false;
            return Ok(None);
        }
        if if found.is_some() { self.may_take_over } else { (self.is_finalized)() } {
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
    fn no_server_is_named_while_the_node_can_be_rolled_back() {
        assert_eq!(Tenancy::new(OWN, false, || false).check(None).unwrap(), None);
        assert!(Tenancy::new(OWN, true, || true).check(None).unwrap().is_some());
    }

    #[test]
    fn a_starting_server_takes_its_node_over_once() {
        // An empty disk has yet to learn the cluster's version.
        let mut tenancy = Tenancy::new(OWN, false, || false);
        let taken = tenancy.check(Some(OTHER)).unwrap().unwrap();
        assert!(taken > OTHER && taken.server == OWN);
        assert_eq!(tenancy.check(Some(OTHER)).unwrap(), Some(taken));
        assert!(tenancy.check(Some(after(taken))).is_err());
    }

    #[test]
    fn a_server_whose_copies_may_count_never_takes_its_node_back() {
        assert!(Tenancy::new(OWN, true, || true).check(Some(OTHER)).is_err());

        let (mut tenancy, own) =
            (Tenancy::new(OWN, false, || true), Tenure { server: OWN, ..OTHER });
        assert_eq!(tenancy.check(Some(own)).unwrap(), None);
        assert!(tenancy.check(Some(after(own))).is_err());
    }
}
