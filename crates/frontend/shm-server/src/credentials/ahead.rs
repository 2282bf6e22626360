//! Extends a reading ahead of its expiry, for the [renewer](crate::renewer): by repeating it, or for a plain process
//! by a look at its surroundings.
//!
//! The authenticator is not locked while `/proc` is read, so no call waits for that.

use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use emberfs_shm::{ExecCookie, RECHECK_AFTER, now};
use emberfs_types::Instant;

use super::{Authenticator, Host, Identity, Probed, SharedAuthenticator, Surroundings};
use crate::views::{FileLocation, MountTable, View};

/// A process is busy if it has made so many calls under one reading, and goes on as that expires.
const CALLS_MIN: u32 = 3;

/// A renewer looks at a plain process whether or not that calls, which pays only if it calls in nearly every reading. So each
/// call earns this much time of such looks, unless it is close behind the last that did.
const EARNED: Duration = Duration::from_millis(8);
const CLOSE_BEHIND: Duration = Duration::from_millis(5);
/// The looks begin once half of this has been saved up.
const SAVED_MAX: Duration = Duration::from_millis(60);

/// How a process has been using its readings.
#[derive(Default)]
pub(super) struct Pace {
    /// The calls since the last full reading.
    calls: u32,
    /// Whether its full readings are worth repeating.
    is_busy: bool,
    /// When a call last earned looks, and until when they are earned.
    earned_at: Instant,
    looks_until: Instant,
    wants_subscription: bool,
    /// Lives as long as the process's subscription.
    subscribed: Weak<()>,
}

impl Pace {
    pub fn note_call(&mut self, now: Instant) {
        self.calls = self.calls.saturating_add(1);
        if now - self.earned_at >= CLOSE_BEHIND {
            self.earned_at = now;
            self.looks_until = now + (self.looks_until - now + EARNED).min(SAVED_MAX);
        }
    }

    /// Notes that a call needs a full reading in place of `last`.
    pub fn note_reading(&mut self, last: Option<&Probed>, now: Instant) {
        let has_just_expired =
            |it: &Probed| (it.umask_until..it.umask_until + RECHECK_AFTER).contains(&now);
        self.is_busy =
            std::mem::take(&mut self.calls) >= CALLS_MIN && last.is_some_and(has_just_expired);
        self.wants_subscription = self.is_busy;
    }

    /// Notes that a call has had to take a look itself.
    pub fn note_look(&mut self, now: Instant) {
        self.wants_subscription = self.looks_until - now > SAVED_MAX / 2;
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
        let Pace { wants_subscription, subscribed, .. } = &mut locked.pace;
        (std::mem::take(wants_subscription) && subscribed.strong_count() == 0).then(|| {
            let token = Arc::new(());
            *subscribed = Arc::downgrade(&token);
            Subscription { authenticator: Arc::downgrade(&self.0), _token: token }
        })
    }
}

impl Subscription {
    /// Extends the process's reading if that expires by `due`, and gives its expiry. `None` ends the subscription,
    /// because the process is idle or gone, or something has changed.
    pub fn renew(&self, due: Instant, host: &mut Host) -> Option<Instant> {
        let shared = SharedAuthenticator(self.authenticator.upgrade()?);
        let locked = shared.lock();
        let (last, is_busy) = (locked.probed.first()?, locked.pace.is_busy);
        let until = if is_busy { last.umask_until } else { last.until };
        drop(locked);
        if until > due {
            return Some(until);
        } else if !is_busy {
            let look = Look::take(&shared, host)?;
            return look.extend(&mut shared.lock());
        }
        let until = Reading::take(&shared, host).and_then(|it| it.extend(&mut shared.lock()));
        shared.lock().pace.is_busy = until.is_some();
        until
    }
}

/// A look that has found a plain process's surroundings unchanged.
struct Look {
    began: Instant,
    /// The expiry of the reading that it extends. A hint or another reading changes it.
    extends: Instant,
    seen: Surroundings,
}

impl Look {
    fn take(shared: &SharedAuthenticator, host: &mut Host) -> Option<Self> {
        let (began, locked) = (now(), shared.lock());
        (began < locked.pace.looks_until).then_some(())?;
        let extends = Some(locked.probed.first()?.until).filter(|&it| it != Instant::default())?;
        let seen = locked.surroundings()?;
        drop(locked);
        seen.are_unchanged(host).then_some(Self { began, extends, seen })
    }

    /// Extends the reading, if that is still the one in force.
    fn extend(self, authenticator: &mut Authenticator) -> Option<Instant> {
        let Surroundings { table, view, .. } = authenticator.surroundings()?;
        let until = &mut authenticator.probed[0].until;
        let is_same = *until == self.extends
            && Arc::ptr_eq(&table, &self.seen.table)
            && view == self.seen.view;
        is_same.then(|| {
            *until = self.began + RECHECK_AFTER;
            *until
        })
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
    fn extend(self, authenticator: &mut Authenticator) -> Option<Instant> {
        let ((table, view), last) =
            (authenticator.view.as_ref()?, authenticator.probed.first_mut()?);
        let is_same = last.umask_until == self.repeats
            && Arc::ptr_eq(table, &self.view.0)
            && *view == self.view.1
            && (&last.identity, last.umask) == (&self.status.0, self.status.1)
            && last.channels == self.channels;
        let until = self.began + RECHECK_AFTER;
        is_same.then_some(())?;
        (last.until, last.umask_until) = (until, until);
        Some(until)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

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

    /// A rig whose last reading is made to show a plain process that keeps calling.
    fn plain() -> Rig {
        let mut rig = Rig::new();
        rig.call(0, 0);
        let mut locked = rig.shared.lock();
        locked.pace.looks_until = Instant::NEVER;
        let identity = &mut locked.probed[0].identity;
        (identity.ids, identity.permitted) = ([7; 8], rustix::thread::CapabilitySet::empty());
        drop(locked);
        rig
    }

    #[test]
    fn a_plain_process_is_subscribed_only_if_it_calls_in_every_reading() {
        let is_subscribed = |gaps: &[u64]| {
            let (mut pace, mut at) = (Pace::default(), Instant::default());
            gaps.iter().cycle().take(1000).any(|&gap| {
                at = at + Duration::from_millis(gap);
                pace.note_look(at);
                pace.note_call(at);
                pace.wants_subscription
            })
        };
        assert!(is_subscribed(&[1]) && is_subscribed(&[6]));
        assert!(!is_subscribed(&[12]) && !is_subscribed(&[1, 1, 1, 30]));
    }

    #[test]
    fn a_look_counts_from_before_it_began_extends_no_umask_and_ends_with_the_calls() {
        let Rig { shared, mut host } = plain();
        let umask_until = shared.lock().probed[0].umask_until;
        let (before, look, after) = (now(), Look::take(&shared, &mut host).unwrap(), now());
        let until = look.extend(&mut shared.lock()).unwrap();
        assert!((before + RECHECK_AFTER..after + RECHECK_AFTER).contains(&until));
        assert_eq!(shared.lock().probed[0].until, until);
        assert_eq!(shared.lock().probed[0].umask_until, umask_until);
        shared.lock().pace.looks_until = now();
        assert!(Look::take(&shared, &mut host).is_none());
    }

    #[test]
    fn a_look_extends_nothing_after_a_hint_or_for_a_process_that_is_not_plain() {
        let changes: [fn(&mut Authenticator); 4] = [
            |it| it.probed[0].until = Instant::default(),
            |it| it.probed[0].identity.ids[1] = 0,
            |it| it.probed.clear(),
            |it| it.view = None,
        ];
        for change in changes {
            let Rig { shared, mut host } = plain();
            let look = Look::take(&shared, &mut host).unwrap();
            change(&mut shared.lock());
            assert!(look.extend(&mut shared.lock()).is_none());
            assert!(Look::take(&shared, &mut host).is_none());
        }
    }
}
