//! Repeats a full reading ahead of its expiry, for the [renewer](crate::renewer).
//!
//! The authenticator is not locked while `/proc` is read, so no call waits for that.

use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, Weak};

use emberfs_shm::{ExecCookie, RECHECK_AFTER, now};
use emberfs_types::Instant;

use super::{Authenticator, Host, Identity, Probed, SharedAuthenticator};
use crate::views::{FileLocation, MountTable, View};

/// A process is busy if it has made so many calls under one reading, and goes on as that expires.
const CALLS_MIN: u32 = 3;

/// How a process has been using its readings.
#[derive(Default)]
pub(super) struct Pace {
    /// The calls since the last full reading.
    pub calls: u32,
    is_busy: bool,
    /// Lives as long as the process's subscription.
    subscribed: Weak<()>,
}

impl Pace {
    /// Notes that a call needs a full reading in place of `last`.
    pub fn note_reading(&mut self, last: Option<&Probed>, now: Instant) {
        let has_just_expired =
            |it: &Probed| (it.umask_until..it.umask_until + RECHECK_AFTER).contains(&now);
        self.is_busy =
            std::mem::take(&mut self.calls) >= CALLS_MIN && last.is_some_and(has_just_expired);
    }
}

/// A renewer's hold on one process. A process has at most one.
pub struct Subscription {
    authenticator: Weak<Mutex<Authenticator>>,
    _token: Arc<()>,
}

/// What `/proc` has shown.
struct Reading {
    began: Instant,
    /// The expiry of the reading that this one repeats. A hint or another reading changes it.
    repeats: Instant,
    view: (Arc<MountTable>, Arc<View>),
    status: (Identity, u16),
    channels: Vec<u32>,
}

impl SharedAuthenticator {
    /// A subscription, if the process is busy and has none. `locked` is this authenticator.
    pub fn subscribe(&self, locked: &mut Authenticator) -> Option<Subscription> {
        let Pace { is_busy, subscribed, .. } = &mut locked.pace;
        (std::mem::take(is_busy) && subscribed.strong_count() == 0).then(|| {
            let token = Arc::new(());
            *subscribed = Arc::downgrade(&token);
            Subscription { authenticator: Arc::downgrade(&self.0), _token: token }
        })
    }
}

impl Subscription {
    /// Extends the process's reading if that expires by `due`. `None` ends the subscription, because the
    /// process is idle or gone, or something has changed.
    pub fn renew(&self, due: Instant, host: &mut Host) -> Option<()> {
        let shared = SharedAuthenticator(self.authenticator.upgrade()?);
        if shared.lock().probed.first()?.umask_until > due {
            return Some(());
        }
        let reading = Reading::take(&shared, host)?;
        reading.extend(&mut shared.lock())
    }
}

impl Reading {
    /// Reads what [`Authenticator::recheck`] does, in the same order.
    fn take(shared: &SharedAuthenticator, host: &mut Host) -> Option<Self> {
        let (began, mut locked) = (now(), shared.lock());
        (std::mem::take(&mut locked.pace.calls) > 0).then_some(())?;
        let (tenant, repeats) = (locked.tenant, locked.probed.first()?.umask_until);
        let table = locked.view.as_ref().filter(|_| repeats != Instant::default())?.0.clone();
        let (files, _, used) = locked.files.as_mut()?;
        *used = began;
        let files = files.clone();
        drop(locked);

        (FileLocation::of(&files.dir, c"root") == Ok(table.root)).then_some(())?;
        let view = table.view(tenant, host)?;
        let status = files.read_status().filter(|_| host.is_native(&files))?;
        let channels = ExecCookie::channels(files.timers.as_fd());
        Some(Self { began, repeats, view: (table, view), status, channels })
    }

    /// Extends the reading that this one repeats, if that is still in force and the two agree.
    fn extend(self, authenticator: &mut Authenticator) -> Option<()> {
        let ((table, view), last) =
            (authenticator.view.as_ref()?, authenticator.probed.first_mut()?);
        let is_same = last.umask_until == self.repeats
            && Arc::ptr_eq(table, &self.view.0)
            && *view == self.view.1
            && (&last.identity, last.umask) == (&self.status.0, self.status.1)
            && last.channels == self.channels;
        let until = self.began + RECHECK_AFTER;
        is_same.then(|| (last.until, last.umask_until) = (until, until))
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::time::Duration;

    use emberfs_host::Processes;
    use emberfs_shm::{Hints, PathCall};
    use emberfs_types::{Caller, ProcessId, Version};
    use rustix::process::{PidfdFlags, getegid, geteuid, getpid, pidfd_open};

    use super::*;
    use crate::NodeWide;
    use crate::channel::ChannelId;
    use crate::shares::Tenant;

    /// This process, after its probe.
    struct Rig {
        shared: SharedAuthenticator,
        host: Host,
    }

    impl Rig {
        fn new() -> Self {
            static COOKIE: std::sync::Once = std::sync::Once::new();
            COOKIE.call_once(|| std::mem::forget(ExecCookie::new(1).unwrap()));
            let processes = Arc::new(Mutex::new(Processes::new().unwrap()));
            let node = Arc::new(NodeWide::new(None, processes, || Version::NEWEST).unwrap());
            let process = ProcessId { pid: std::process::id(), started: 0 };
            let pidfd = pidfd_open(getpid(), PidfdFlags::empty()).unwrap();
            let shared = node.authenticators.of(process, pidfd.into(), Tenant::User(0));
            let mut host = Host::of(Path::new("/"), node).unwrap();
            let caller =
                Caller { uid: geteuid().as_raw(), gid: getegid().as_raw(), ..Caller::default() };
            shared.lock().handle_probe(&caller, &mut host);
            Self { shared, host }
        }

        /// Makes a call at a moment long ago, and returns the subscription that it earns.
        fn call(&mut self, ms: u64, version: u32) -> Option<Subscription> {
            let call =
                (PathCall::ReadLink, Hints { uid: geteuid().as_raw(), version, umask: None });
            let mut locked = self.shared.lock();
            let at = Instant::default() + Duration::from_millis(100 + ms);
            _ = locked.check(ChannelId(1), call, at, &mut self.host);
            self.shared.subscribe(&mut locked)
        }

        fn read(&mut self) -> Option<Reading> {
            Reading::take(&self.shared, &mut self.host)
        }
    }

    #[test]
    fn only_a_process_that_keeps_calling_is_subscribed_and_only_once() {
        for (times, expected) in
            [(&[0, 1, 2, 11, 12, 13, 22][..], 1), (&[0, 1, 2, 21], 0), (&[0, 11, 22, 33], 0)]
        {
            let mut rig = Rig::new();
            let earned: Vec<_> = times.iter().filter_map(|&ms| rig.call(ms, 0)).collect();
            assert_eq!(earned.len(), expected, "{times:?}");
        }
    }

    #[test]
    fn a_renewal_counts_from_before_it_looked_and_needs_a_call_since_the_last() {
        let mut rig = Rig::new();
        rig.call(0, 0);
        let (before, reading, after) = (now(), rig.read().unwrap(), now());
        std::thread::sleep(RECHECK_AFTER);
        reading.extend(&mut rig.shared.lock()).unwrap();
        let until = rig.shared.lock().probed[0].until;
        assert!((before + RECHECK_AFTER..after + RECHECK_AFTER).contains(&until));
        assert!(rig.read().is_none());
    }

    #[test]
    fn a_renewal_extends_nothing_after_a_hint_or_if_it_shows_any_change() {
        let changes: [fn(&mut Rig, &mut Reading); 5] = [
            |rig, _| drop(rig.call(1, 1)),
            |rig, _| rig.shared.lock().view = None,
            |_, reading| reading.status.0.groups.push(7),
            |_, reading| reading.status.1 ^= 1,
            |_, reading| reading.channels.clear(),
        ];
        for change in changes {
            let mut rig = Rig::new();
            rig.call(0, 0);
            let mut reading = rig.read().unwrap();
            change(&mut rig, &mut reading);
            assert!(reading.extend(&mut rig.shared.lock()).is_none());
        }
    }
}
