//! Follows the map in etcd: one full listing, and then a watch on two notification keys and on the
//! list of revoked certificates.
//!
//! The listing is the only operation whose cost grows with the fleet, and 1,200 listings at once
//! would keep etcd from serving takeovers. So a broken watch resumes where it left off, provided
//! that etcd still has the same history. A new era shows that it has not. Old etcd disks could also
//! have a different history under the same revision numbers, so the client checks that the last
//! notification on each key is still there.
//!
//! A member whose disk hangs answers pings and keeps its watches open, but brings no news. It cannot
//! answer a linearizable read either, so the watch makes one there every few seconds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use emberfs_types::{NodeId, VolumeId};
use etcd_client::{Client, EventType, GetOptions, KeyValue, WatchOptions, WatchStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::swaps::SEPARATOR;
use super::{CALL_TIMEOUT, Etcd, HEDGE_READ, Member, NEWS, NODES, PAGE, VOLUMES, era, revision_of};
use crate::format::Era;
use crate::{Entry, Error, Watch};

/// How often the watched member must answer a read.
const PROBE_EVERY: Duration = Duration::from_secs(2);
/// How soon another member must answer for the watch to move. If all are slow, moving only adds to their load.
const OTHER_MEMBER_TIMEOUT: Duration = Duration::from_millis(700);

pub(super) struct Watcher {
    map: Etcd,
    /// The era and the revision of the listing.
    era: Era,
    listed_at: i64,
    unlisted: Option<Unlisted>,
    /// The news for everyone, and then that for the node. With no node, every volume is watched.
    bookmarks: Vec<Bookmark>,
    subscription: Subscription,
    /// The values of the list of revoked certificates that have yet to be taken.
    revocations: Vec<Vec<u8>>,
    /// The revision that wrote the latest, or zero if the map has none.
    revoked_at: i64,
    /// The revision up to which the news for everyone has been returned.
    reported_at: i64,
    /// The revision last reported of each volume. News on one key can overtake that on the other.
    latest: BTreeMap<VolumeId, i64>,
    /// Whether a new era has begun, or forged news has come, which may come with a forged entry.
    must_list_again: bool,
}

/// A stream of news from one member.
struct Subscription {
    stream: WatchStream,
    member: Arc<Member>,
    /// Has a message when a read at that member has timed out.
    timeouts: mpsc::Receiver<()>,
}

impl Subscription {
    fn new(map: &Etcd, member: Arc<Member>, stream: WatchStream) -> Self {
        let (report, timeouts) = mpsc::channel(1);
        let (probed, key) = (Arc::clone(&member), map.unused_key());
        map.runtime.spawn(async move {
            while !report.is_closed() {
                sleep(PROBE_EVERY).await;
                let key = key.clone();
                let read = async move |mut client: Client| client.get(key, None).await;
                // A refusal is an answer. A node whose user has been deleted must keep its watch.
                if timeout(CALL_TIMEOUT, probed.call(2 * CALL_TIMEOUT, read)).await.is_err() {
                    _ = report.try_send(());
                }
            }
        });
        Self { stream, member, timeouts }
    }

    /// Whether the member has stopped answering reads, while another answers them.
    fn is_stalled(&mut self, map: &Etcd) -> bool {
        let read = async {
            let (key, options) = (map.unused_key(), GetOptions::new());
            timeout(OTHER_MEMBER_TIMEOUT, map.get_async(key.as_bytes(), &options, HEDGE_READ)).await
        };
        self.timeouts.try_recv().is_ok()
            && matches!(map.runtime.block_on(read), Ok(Ok(_)))
            && !Arc::ptr_eq(map.last_to_answer(), &self.member)
    }
}

/// What the listing has yet to report: the members, and the volumes from the greatest number down.
struct Unlisted {
    members: Vec<Entry>,
    from: u32,
    below: Option<u32>,
}

/// All news on a key has been reported up to a revision, and this was the last.
struct Bookmark {
    key: String,
    revision: i64,
    last: Option<(i64, Vec<u8>)>,
}

impl Bookmark {
    /// The key as it was at a revision. Zero asks for the latest.
    fn read(map: &Etcd, key: &str, revision: i64) -> Result<Self, Error> {
        let reply = map.get(key.as_bytes(), &GetOptions::new().with_revision(revision))?;
        Ok(Self {
            key: key.into(),
            revision: if revision == 0 { revision_of(&reply) } else { revision },
            last: reply.kvs().first().map(|news| (news.mod_revision(), news.value().into())),
        })
    }

    /// Whether etcd can still tell all that has happened to the key since.
    fn find_again(&mut self, map: &Etcd) -> Result<bool, Error> {
        let now = Self::read(map, &self.key, 0)?;
        if now.last == self.last {
            *self = now;
            return Ok(true);
        }
        match Self::read(map, &self.key, self.revision) {
            Err(Error::NoHistory) => Ok(false),
            then => Ok(then?.last == self.last),
        }
    }
}

impl Watcher {
    pub fn start(map: &Etcd, node: Option<NodeId>) -> Result<Self, Error> {
        let era = map.look_for_restore()?;
        let everyone = Bookmark::read(map, &map.news_for_all(), 0)?;
        // The watch would never be told of an era that was announced just before the bookmark.
        if map.look_for_restore()? != era {
            return Err(Error::NoHistory);
        }
        let listed_at = everyone.revision;
        let own = node.map(|node| Bookmark::read(map, &map.key(NEWS, node.0), listed_at));
        let bookmarks: Vec<_> = [everyone].into_iter().chain(own.transpose()?).collect();
        let members = map.scan(NODES, 0, None, listed_at)?;
        // Numbers are given in turn, so the count is about the greatest.
        let counting = GetOptions::new().with_prefix().with_count_only().with_revision(listed_at);
        let count = map.get(map.table(VOLUMES).as_bytes(), &counting)?.count();
        let from = u32::try_from(count).unwrap_or(0).saturating_sub(PAGE);
        let (subscription, (revoked_at, revocations)) = subscribe(map, &bookmarks)?;
        Ok(Self {
            subscription,
            revocations: vec![revocations],
            revoked_at,
            reported_at: listed_at,
            map: map.clone(),
            era,
            listed_at,
            unlisted: Some(Unlisted { members, from, below: None }),
            bookmarks,
            latest: BTreeMap::new(),
            must_list_again: false,
        })
    }

    fn list_more(&mut self) -> Result<Option<Vec<Entry>>, Error> {
        let Some(Unlisted { members, from, below }) = &mut self.unlisted else { return Ok(None) };
        let volumes = self.map.scan(VOLUMES, *from, *below, self.listed_at)?;
        let page = members.drain(..).chain(volumes).collect();
        (*from, *below) = (from.saturating_sub(PAGE), Some(*from));
        self.unlisted.take_if(|it| it.below == Some(0));
        Ok(Some(page))
    }

    /// The entries that a key's new value brings, but for those that later news has overtaken.
    fn take_in(&mut self, news: &KeyValue) -> Result<Vec<Entry>, Error> {
        if era::is_announcement(news) {
            self.must_list_again = true;
            return Err(Error::NoHistory);
        }
        let is_notification = news.key().starts_with(self.map.table(NEWS).as_bytes());
        let lines = news.value().split(|&byte| is_notification && byte == SEPARATOR);
        let decoded = lines.map(|line| self.map.decode_value(news.key(), line, self.era));
        let Some(mut entries) = decoded.collect::<Result<Option<Vec<_>>, _>>()? else {
            self.must_list_again = true;
            return Err(Error::Damaged("it is forged".into()));
        };
        let revision = news.mod_revision();
        if let Some(mark) = self.bookmarks.iter_mut().find(|it| it.key.as_bytes() == news.key()) {
            (mark.revision, mark.last) = (revision, Some((revision, news.value().into())));
        }
        entries.retain(|entry| {
            let Entry::Placement(placement) = entry else { return true };
            let latest = self.latest.entry(placement.volume).or_default();
            *latest = revision.max(*latest);
            *latest == revision
        });
        Ok(entries)
    }
}

impl Watch for Watcher {
    fn next(&mut self, wait_max: Duration) -> Result<Vec<Entry>, Error> {
        if let Some(page) = self.list_more()? {
            return Ok(page);
        }
        let ended = |why: &str| Error::Unreachable(format!("the watch has ended: {why}"));
        let stream = &mut self.subscription.stream;
        match self.map.runtime.block_on(async { timeout(wait_max, stream.message()).await }) {
            Err(_) if self.subscription.is_stalled(&self.map) => {
                Err(ended("its member answers no read"))
            }
            Err(_) => Ok(Vec::new()),
            Ok(Err(error)) => {
                let error = error.to_string();
                // etcd sends all that has been missed in one reply, and would do so again.
                self.must_list_again |= error.contains("too large");
                Err(ended(&error))
            }
            Ok(Ok(None)) => Err(ended("the member closed it")),
            Ok(Ok(Some(news))) if news.canceled() => Err(ended(news.cancel_reason())),
            Ok(Ok(Some(news))) => {
                let key = self.map.revoked_key();
                let (revocations, others): (Vec<_>, Vec<_>) = (news.events().iter())
                    .partition(|event| event.kv().is_some_and(|it| it.key() == key.as_bytes()));
                // A deletion has an empty value, and version 0.
                for list in revocations.into_iter().filter_map(etcd_client::Event::kv) {
                    self.revoked_at = if list.version() == 0 { 0 } else { list.mod_revision() };
                    self.revocations.push(list.value().into());
                }
                let puts = others.into_iter().filter(|e| e.event_type() == EventType::Put);
                let puts = puts.filter_map(etcd_client::Event::kv);
                let entries = puts.map(|put| self.take_in(put)).collect::<Result<Vec<_>, _>>();
                // The bookmarks have passed the entries before the one that has failed.
                self.must_list_again |= entries.is_err();
                let entries = entries?.concat();
                self.reported_at = self.bookmarks[0].revision;
                Ok(entries)
            }
        }
    }

    fn take_revocations(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.revocations)
    }

    fn guard_swaps(&self) {
        *self.map.revocations_known.lock().expect("copying does not panic") = Some(self.revoked_at);
    }

    fn guard_swaps_by_tenures(&self) {
        *self.map.tenures_known.lock().expect("copying does not panic") = Some(self.reported_at);
    }

    fn is_listing(&self) -> bool {
        self.unlisted.is_some()
    }

    fn resume(&mut self) -> Result<bool, Error> {
        if self.is_listing()
            || self.must_list_again
            || is_for_no_node(&self.bookmarks)
            || self.map.look_for_restore()? != self.era
        {
            return Ok(false);
        }
        for bookmark in &mut self.bookmarks {
            if !bookmark.find_again(&self.map)? {
                return Ok(false);
            }
        }
        let revocations;
        (self.subscription, (self.revoked_at, revocations)) =
            subscribe(&self.map, &self.bookmarks)?;
        self.revocations.push(revocations);
        Ok(true)
    }
}

fn is_for_no_node(bookmarks: &[Bookmark]) -> bool {
    bookmarks.len() == 1
}

/// Asks the member that answered last for all that follows the bookmarks. Also returns the list of
/// revoked certificates, after its revision. The stream brings its later values.
fn subscribe(map: &Etcd, bookmarks: &[Bookmark]) -> Result<(Subscription, (i64, Vec<u8>)), Error> {
    let revoked = Bookmark::read(map, &map.revoked_key(), 0)?;
    let after = |mark: &Bookmark| WatchOptions::new().with_start_revision(mark.revision + 1);
    let everyone = &bookmarks[0];
    let (key, options) = match bookmarks.get(1) {
        Some(own) => (own.key.clone(), after(own)),
        None => (map.table(VOLUMES), after(everyone).with_prefix()),
    };
    let member = Arc::clone(map.last_to_answer());
    let stream = map.runtime.block_on(member.call(CALL_TIMEOUT, async |mut client: Client| {
        let mut stream = client.watch(everyone.key.clone(), Some(after(everyone))).await?;
        stream.watch(key, Some(options)).await?;
        stream.watch(revoked.key.clone(), Some(after(&revoked))).await?;
        Ok(stream)
    }))?;
    let revocations = revoked.last.unwrap_or_default();
    Ok((Subscription::new(map, member, stream), revocations))
}
