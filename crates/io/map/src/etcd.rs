//! The etcd backend of the map: one key for each volume, swapped by a transaction on its value.
//!
//! ```text
//! PREFIX/node/N     a node
//! PREFIX/volume/V   a volume
//! PREFIX/news/N     the latest changes to volumes of which node N holds a copy, or did until then
//! PREFIX/news/all   the latest change to the nodes or to the paths of volumes
//! PREFIX/era        when etcd was last restored
//! PREFIX/heard/N    the era in which node N last checked in
//! PREFIX/mark/N     node N's watermark, which has its journals' positions from version 5 on
//! PREFIX/journals/N the same positions from version 6 on, where no image of an earlier release can wipe them
//! PREFIX/revoked    the list of revoked certificates
//! PREFIX/tenures    empty, and written whenever a server takes over a node from another
//! ```
//!
//! A change also writes its notification keys (`news`) in the same transaction. A watch delivers
//! every value that a key takes, so each node watches only two of them, and an election or a repair
//! costs three or four notifications however large the fleet is.
//!
//! The client keeps a separate connection to each member of etcd, because a load balancer would
//! keep sending some calls to a frozen member. A read goes to the member that answered last, and to
//! the others as well if that one is slow.

mod era;
mod names;
mod positions;
mod rewrite;
mod swaps;
mod users;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use emberfs_types::{ClusterId, NodeId, Placement, StoredPositions, VolumeId, text};
use etcd_client::{
    AlarmAction, AlarmType, Certificate, Client, Compare, CompareOp, ConnectOptions, GetOptions,
    GetResponse, Identity, KeyValue, StatusResponse, TlsOptions, Txn, TxnOp, TxnOpResponse,
};
use tokio::runtime::{self, Runtime};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::warn;

use crate::format::Era;
use crate::{
    Batch, Entry, Error, EtcdSettings, Map, Raise, SealKeys, Swap, Watch, Watermark, format,
};

/// How long a member may take over a read before the next one is asked too.
const HEDGE_READ: Duration = Duration::from_millis(50);
/// How soon a member that has failed is asked again.
const ASK_AGAIN: Duration = Duration::from_millis(50);
/// How long one call may take, unless it swaps entries.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection is kept until it has brought no reply for this long. Replacing every one that is slow would
/// add a handshake for each node to the load of an etcd that is already behind.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// What etcd allows in one transaction, unless it is told otherwise.
const OPERATIONS_MAX: usize = 128;
/// The interval of pings, which etcd will not have below five seconds, and the wait for each.
const KEEP_ALIVE: (Duration, Duration) = (Duration::from_secs(6), Duration::from_secs(1));
/// Entries in one reply, which must stay below gRPC's four megabytes.
const PAGE: u32 = 250;

/// What etcd says to a user who lacks a right.
const DENIED: &str = "permission denied";

const NODES: &str = "node";
const VOLUMES: &str = "volume";
const HEARD: &str = "heard";
/// Holds the last era in which volume numbers were skipped.
const SKIPPED: &str = "skipped";
const WATERMARKS: &str = "mark";
const JOURNALS: &str = "journals";
const NEWS: &str = "news";
const EVERYONE: &str = "all";

/// A map in etcd.
#[derive(Clone)]
pub struct Etcd {
    runtime: Arc<Runtime>,
    members: Arc<[Arc<Member>]>,
    answered_last: Arc<AtomicUsize>,
    prefix: String,
    cluster: Option<ClusterId>,
    seal_file: Option<PathBuf>,
    seal_keys: Arc<Mutex<Option<SealKeys>>>,
    past: Arc<Mutex<era::Past>>,
    /// The revision of the last list of revocations that a watch has passed on. Swaps fail beside any other.
    revocations_known: Arc<Mutex<Option<i64>>>,
    /// The revision up to which a watch has passed on the nodes' entries. Swaps fail after a later change of tenure.
    tenures_known: Arc<Mutex<Option<i64>>>,
}

struct Member {
    url: String,
    name: Option<names::Name>,
    settings: EtcdSettings,
    client: Mutex<Option<Client>>,
    /// When a call first timed out, if none has been answered since.
    silent_since: Mutex<Option<Instant>>,
}

impl Member {
    /// Makes one call, connecting first if need be.
    async fn call<T, F>(&self, limit: Duration, call: impl FnOnce(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, etcd_client::Error>>,
    {
        let cached = self.cached();
        // The files are read for each connection, since the credentials may have been renewed.
        let options = cached
            .is_none()
            .then(|| connect_options(&self.settings, self.name.as_ref()))
            .transpose();
        let options = options.map_err(|error| self.failed(&error.to_string()))?;
        let attempt = async {
            let client = match cached {
                Some(client) => client,
                None => Client::connect([self.target().await], options).await?,
            };
            self.cache(Some(client.clone()));
            call(client).await
        };
        let outcome = Box::pin(timeout(limit, attempt)).await;
        let silence = self.note_silence(outcome.is_err());
        let problem = match outcome {
            Ok(Ok(reply)) => return Ok(reply),
            Ok(Err(etcd_client::Error::GRpcStatus(status))) => match status.message() {
                said if said.contains("required revision") => return Err(Error::NoHistory),
                // Nothing is wrong with the connection, and making another takes a leader.
                said if said.contains("leader") => return Err(self.failed(said)),
                said => said.to_owned(),
            },
            Ok(Err(error)) => error.to_string(),
            Err(_) if silence < SILENCE_MAX => return Err(self.failed("timed out")),
            Err(_) => "timed out".to_owned(),
        };
        self.note_silence(false);
        // A fresh connection also brings a fresh token.
        self.cache(None);
        Err(self.failed(&problem))
    }

    /// The URL to connect to.
    async fn target(&self) -> String {
        let Some(name) = &self.name else { return self.url.clone() };
        let scheme = self.url.split_once("://").map_or("", |it| it.0);
        name.stand_in().await.map_or_else(|| self.url.clone(), |it| format!("{scheme}://{it}"))
    }

    /// Returns how long the member has been silent.
    fn note_silence(&self, is_silent: bool) -> Duration {
        let mut since = self.silent_since.lock().expect("copying does not panic");
        *since = is_silent.then(|| since.unwrap_or_else(Instant::now));
        since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn failed(&self, problem: &str) -> Error {
        Error::Unreachable(format!("{}: {problem}", self.url))
    }

    fn cached(&self) -> Option<Client> {
        self.client.lock().expect("cloning does not panic").clone()
    }

    fn cache(&self, client: Option<Client>) {
        *self.client.lock().expect("cloning does not panic") = client;
    }
}

impl Etcd {
    /// Checks the settings, and looks the members up. Connections are made when they are first needed.
    pub fn open(settings: &EtcdSettings) -> Result<Self, Error> {
        let etcd = Self::open_at_once(settings)?;
        names::await_most(&etcd.members.iter().map(|it| it.name.as_ref()).collect::<Vec<_>>());
        Ok(etcd)
    }

    /// The same, but calls fail until the lookups have ended.
    pub(crate) fn open_at_once(settings: &EtcdSettings) -> Result<Self, Error> {
        connect_options(settings, None)?;
        let member = |url: &String| {
            Arc::new(Member {
                url: url.clone(),
                name: names::Name::of(url),
                settings: settings.clone(),
                client: Mutex::default(),
                silent_since: Mutex::default(),
            })
        };
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("map-etcd")
            .enable_all()
            .build()
            .map_err(|error| Error::Unreachable(format!("cannot start a thread: {error}")))?;
        Ok(Self {
            runtime: Arc::new(runtime),
            members: settings.endpoints.iter().map(member).collect(),
            answered_last: Arc::default(),
            prefix: settings.prefix.trim_end_matches('/').into(),
            cluster: None,
            seal_file: None,
            seal_keys: Arc::default(),
            past: Arc::default(),
            revocations_known: Arc::default(),
            tenures_known: Arc::default(),
        })
    }

    pub(crate) fn for_cluster(
        self,
        cluster: Option<ClusterId>,
        settings: &EtcdSettings,
    ) -> Result<Self, Error> {
        let map = Self { cluster, seal_file: settings.seal_key.clone(), ..self };
        map.reload_seal_keys()?;
        Ok(map)
    }

    fn keys(&self) -> Option<SealKeys> {
        self.seal_keys.lock().expect("copying does not panic").clone()
    }

    /// Encodes an entry that is to replace a genuine one, `stored`, if there is any.
    fn encode(&self, entry: impl Into<Entry>, era: Era, stored: Option<&[u8]>) -> Vec<u8> {
        let encoded = format::encode(entry, era, self.cluster);
        format::seal(format::keep_unknown(encoded, stored), self.keys().as_ref())
    }

    /// The entry under a key, or `None` if it is forged. One that has been copied from another
    /// volume's or node's key is forged too.
    fn decode(&self, stored: &KeyValue, era: Era) -> Result<Option<Entry>, Error> {
        self.decode_value(stored.key(), stored.value(), era)
    }

    fn decode_value(&self, key: &[u8], bytes: &[u8], era: Era) -> Result<Option<Entry>, Error> {
        let key = String::from_utf8_lossy(key);
        let is_in_place = |entry: &Entry| {
            key.starts_with(&self.table(NEWS))
                || key
                    == match entry {
                        Entry::Placement(it) => self.key(VOLUMES, it.volume.0),
                        Entry::Member(it) => self.key(NODES, it.node.0),
                    }
        };
        let decode = || format::decode(bytes, era, self.cluster);
        let entry = format::is_genuine(bytes, self.keys().as_ref())?.then(decode).transpose()?;
        let entry = entry.filter(is_in_place);
        if entry.is_none() {
            warn!(%key, "ignoring an entry of the map that no node or command of this cluster wrote");
        }
        Ok(entry)
    }

    fn table(&self, table: &str) -> String {
        format!("{}/{table}/", self.prefix)
    }

    /// Padded, so that keys sort as their numbers do.
    fn key(&self, table: &str, number: u32) -> String {
        format!("{}/{table}/{number:010}", self.prefix)
    }

    fn news_for_all(&self) -> String {
        format!("{}/{NEWS}/{EVERYONE}", self.prefix)
    }

    fn era_key(&self) -> String {
        format!("{}/era", self.prefix)
    }

    /// A key that is never stored, so deleting it is a write that changes nothing.
    fn unused_key(&self) -> String {
        format!("{}/probe", self.prefix)
    }

    fn revoked_key(&self) -> String {
        format!("{}/revoked", self.prefix)
    }

    fn tenures_key(&self) -> String {
        format!("{}/tenures", self.prefix)
    }

    fn last_to_answer(&self) -> &Arc<Member> {
        &self.members[self.answered_last.load(Relaxed)]
    }

    /// Makes one call, to the member that answered last.
    fn call<T>(
        &self,
        call: impl AsyncFnOnce(Client) -> Result<T, etcd_client::Error>,
    ) -> Result<T, Error> {
        self.runtime.block_on(self.last_to_answer().call(CALL_TIMEOUT, |client| call(client)))
    }

    /// The status of the member that answered last. Many releases of etcd give it only to root.
    fn status(&self) -> Result<Option<StatusResponse>, Error> {
        self.call(async |mut client| unless_refused(DENIED, client.status().await))
    }

    fn get(&self, key: &[u8], options: &GetOptions) -> Result<GetResponse, Error> {
        self.runtime.block_on(self.get_async(key, options, HEDGE_READ))
    }

    async fn get_async(
        &self,
        key: &[u8],
        options: &GetOptions,
        hedge: Duration,
    ) -> Result<GetResponse, Error> {
        let (key, options) = (key.to_vec(), Some(options.clone()));
        let get = move |mut client: Client| {
            let (key, options) = (key.clone(), options.clone());
            async move { client.get(key, options).await }
        };
        self.read_with(hedge, get).await
    }

    /// A linearizable read. It goes to the member that answered last, and to one more after each
    /// `hedge`. One that fails is asked again meanwhile, since an election may end while a
    /// frozen one is awaited.
    async fn read_with<T, F>(
        &self,
        hedge: Duration,
        read: impl Fn(Client) -> F + Clone + Send + 'static,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, etcd_client::Error>> + Send,
    {
        let first = self.answered_last.load(Relaxed);
        let (replies, mut inbox) = tokio::sync::mpsc::unbounded_channel();
        for turn in 0..self.members.len() {
            let index = (first + turn) % self.members.len();
            let (member, replies) = (Arc::clone(&self.members[index]), replies.clone());
            let read = read.clone();
            // A call that has begun runs to its end, since only its timeout shows a silent connection.
            tokio::spawn(async move {
                if turn > 0 {
                    sleep(hedge * turn as u32).await;
                }
                while !replies.is_closed() {
                    let reply = member.call(CALL_TIMEOUT, read.clone()).await;
                    let _ = replies.send((index, reply));
                    sleep(ASK_AGAIN).await;
                }
            });
        }
        let (deadline, mut problems) = (Instant::now() + CALL_TIMEOUT + hedge, BTreeMap::new());
        while let Ok(Some((index, reply))) = timeout_at(deadline, inbox.recv()).await {
            match reply {
                Ok(reply) => {
                    self.answered_last.store(index, Relaxed);
                    return Ok(reply);
                }
                Err(Error::Unreachable(problem)) => drop(problems.insert(index, problem)),
                Err(error) => return Err(error),
            }
        }
        Err(Error::Unreachable(problems.into_values().collect::<Vec<_>>().join("; ")))
    }

    /// Reads these keys at one revision. A transaction takes at most [`OPERATIONS_MAX`].
    fn get_each(&self, keys: Vec<String>) -> Result<Vec<Option<KeyValue>>, Error> {
        // A large read takes longer, and costs more to repeat.
        let hedge = HEDGE_READ * keys.len().min(5) as u32;
        let gets: Vec<_> = keys.into_iter().map(|key| TxnOp::get(key, None)).collect();
        let txn = Txn::new().and_then(gets);
        let get_all = move |mut client: Client| {
            let txn = txn.clone();
            async move { client.txn(txn).await }
        };
        let replies = self.runtime.block_on(self.read_with(hedge, get_all))?.op_responses();
        let found = replies.into_iter().map(|reply| match reply {
            TxnOpResponse::Get(mut reply) => Ok(reply.take_kvs().pop()),
            _ => Err(self.last_to_answer().failed("it has answered another request")),
        });
        found.collect()
    }

    /// Each volume's entry, and the bytes that are stored for it. A forged entry has only the bytes.
    fn current_of(&self, volumes: &[VolumeId]) -> Batch<(Option<Placement>, Option<Vec<u8>>)> {
        let mut found = Vec::new();
        for volumes in volumes.chunks(OPERATIONS_MAX) {
            let stored =
                self.get_each(volumes.iter().map(|it| self.key(VOLUMES, it.0)).collect())?;
            let era = self.present_era()?;
            found.extend(stored.iter().map(|stored| {
                let Some(stored) = stored else { return Ok((None, None)) };
                let entry = self.decode(stored, era)?;
                Ok((entry.and_then(Entry::placement), Some(stored.value().into())))
            }));
        }
        Ok(found)
    }

    /// A table's entries with numbers in a range, as of a revision. Zero asks for the latest.
    fn scan(
        &self,
        table: &str,
        from: u32,
        below: Option<u32>,
        mut revision: i64,
    ) -> Result<Vec<Entry>, Error> {
        let end = below.map_or_else(|| self.table(table) + "~", |below| self.key(table, below));
        let (mut entries, mut from) = (Vec::new(), self.key(table, from).into_bytes());
        loop {
            let options = GetOptions::new().with_range(end.clone()).with_limit(PAGE.into());
            let page = self.get(&from, &options.with_revision(revision))?;
            if revision == 0 {
                revision = revision_of(&page);
            }
            let era = self.present_era()?;
            for entry in page.kvs() {
                entries.extend(self.decode(entry, era)?);
            }
            match page.kvs().last() {
                Some(last) if page.more() => from = [last.key(), &[0]].concat(),
                _ => return Ok(entries),
            }
        }
    }
}

impl Map for Etcd {
    fn read(&self, volume: VolumeId) -> Result<Option<Placement>, Error> {
        self.read_each(&[volume])?.pop().expect("each volume has an outcome")
    }

    fn takes_batches(&self) -> bool {
        true
    }

    fn read_each(&self, volumes: &[VolumeId]) -> Batch<Option<Placement>> {
        Ok(self.current_of(volumes)?.into_iter().map(|found| Ok(found?.0)).collect())
    }

    fn swap_each(&self, swaps: &[(&Placement, &Placement)]) -> Batch<Swap> {
        self.replace_each(swaps)
    }

    fn swap(&self, old: &Placement, new: &Placement) -> Result<Swap, Error> {
        self.replace(Some(old), new)
    }

    fn create(&self, placement: &Placement) -> Result<bool, Error> {
        Ok(self.replace(None, placement)? == Swap::Won)
    }

    fn list(&self) -> Result<Vec<Placement>, Error> {
        Ok(self.scan(VOLUMES, 0, None, 0)?.into_iter().filter_map(Entry::placement).collect())
    }

    fn update_member(&self, node: NodeId, change: &crate::MemberChange<'_>) -> Result<bool, Error> {
        let key = self.key(NODES, node.0);
        let era = self.known_era()?;
        // Each further round means that somebody else has written the entry.
        loop {
            let reply = self.get(key.as_bytes(), &GetOptions::new())?;
            let stored = reply.kvs().first();
            let found = stored.map(|it| self.decode(it, Era(0))).transpose()?;
            let found = found.flatten().and_then(Entry::member);
            let Some(node) = &change(found.as_ref()) else { return Ok(false) };
            if found.as_ref() == Some(node) {
                return Ok(true);
            }
            let is_takeover =
                found.as_ref().is_some_and(|it| it.tenure.is_some() && it.tenure != node.tenure);
            let since = stored.map_or(0, KeyValue::mod_revision);
            let unchanged = Compare::mod_revision(key.clone(), CompareOp::Equal, since);
            let value = self.encode(node, era, found.and(stored).map(KeyValue::value));
            let mut puts = puts([key.clone(), self.news_for_all()], &value);
            puts.extend(is_takeover.then(|| TxnOp::put(self.tenures_key(), "", None)));
            let txn = Txn::new().when([unchanged]).and_then(puts);
            if self.call(async |mut client| client.txn(txn).await)?.succeeded() {
                return Ok(true);
            }
        }
    }

    fn members(&self) -> Result<Vec<emberfs_types::Member>, Error> {
        Ok(self.scan(NODES, 0, None, 0)?.into_iter().filter_map(Entry::member).collect())
    }

    fn alarm(&self) -> Result<Option<String>, Error> {
        // A read finds a member that is up. Alarms are replicated, so any member knows of them.
        self.get(self.era_key().as_bytes(), &GetOptions::new())?;
        if let Some(status) = self.status()? {
            return Ok(status.errors().iter().find(|error| error.contains("alarm")).cloned());
        }
        // This takes an entry of etcd's log, which would hide a fall in the surplus where that is known.
        let list = async |mut client: Client| {
            unless_refused(DENIED, client.alarm(AlarmAction::Get, AlarmType::None, None).await)
        };
        let describe =
            |it: &etcd_client::AlarmMember| format!("alarm:{}", it.alarm().as_str_name());
        Ok(self.call(list)?.and_then(|listed| listed.alarms().first().map(describe)))
    }

    fn seal_keys(&self) -> Vec<String> {
        self.keys().as_ref().map(SealKeys::fingerprints).unwrap_or_default()
    }

    fn reload_seal_keys(&self) -> Result<(), Error> {
        let keys = self.seal_file.as_ref().map(|file| SealKeys::read(file, self.cluster));
        let keys = keys.transpose()?;
        if keys.as_ref().map(SealKeys::last_number)
            < self.keys().as_ref().map(SealKeys::last_number)
        {
            return Err(Error::Settings("`seal_key` is older than the key that is in use".into()));
        }
        *self.seal_keys.lock().expect("copying does not panic") = keys;
        Ok(())
    }

    fn reseal(&self) -> Result<(), Error> {
        let Some(keys) = self.keys() else { return Ok(()) };
        self.rewrite(&mut |bytes| {
            let sealed = || format::seal(bytes.into(), Some(&keys.latest()));
            Ok(format::is_genuine(bytes, Some(&keys))?.then(sealed).filter(|it| it != bytes))
        })
    }

    fn ping(&self) -> Result<(), Error> {
        self.get(self.unused_key().as_bytes(), &GetOptions::new()).map(drop)
    }

    fn revocations(&self) -> Result<Vec<u8>, Error> {
        let reply = self.get(self.revoked_key().as_bytes(), &GetOptions::new())?;
        Ok(reply.kvs().first().map(|it| it.value().into()).unwrap_or_default())
    }

    fn follow_revocations(&self, pass_on: &dyn Fn(Vec<u8>)) -> Result<(), Error> {
        let reply = self.get(self.revoked_key().as_bytes(), &GetOptions::new())?;
        let stored = reply.kvs().first();
        pass_on(stored.map(|it| it.value().into()).unwrap_or_default());
        let revision = stored.map_or(0, KeyValue::mod_revision);
        *self.revocations_known.lock().expect("copying does not panic") = Some(revision);
        Ok(())
    }

    fn set_revocations(&self, old: Option<&[u8]>, new: &[u8]) -> Result<(), Error> {
        let key = self.revoked_key();
        let reply = self.get(key.as_bytes(), &GetOptions::new())?;
        let stored = reply.kvs().first();
        let found = stored.map_or(&[][..], KeyValue::value);
        if found == new || old.is_some_and(|old| old != found) {
            return Ok(());
        }
        let since = stored.map_or(0, KeyValue::mod_revision);
        let unchanged = old.map(|_| Compare::mod_revision(key.clone(), CompareOp::Equal, since));
        let txn = Txn::new().when(Vec::from_iter(unchanged)).and_then(puts([key], new));
        self.call(async |mut client| client.txn(txn).await).map(drop)
    }

    fn expect_watermark(&self, watermark: Watermark) {
        self.set_watermark(watermark);
    }

    fn journal_positions(&self, nodes: &[NodeId]) -> Result<Vec<StoredPositions>, Error> {
        Ok(self.read_positions(nodes)?.into_iter().map(|(stored, _)| stored).collect())
    }

    fn raise_watermark(&self, node: NodeId, raise: &Raise<'_>) -> Result<Option<Watermark>, Error> {
        self.replace_positions(node, raise).map(Some)
    }

    /// The first era is no exception: etcd may have been started empty, and filled by the nodes.
    fn check_in(&self, node: NodeId) -> Result<(), Error> {
        let (key, era) = (self.key(HEARD, node.0), self.known_era()?.0.to_string());
        let noted = self.get(key.as_bytes(), &GetOptions::new())?;
        if noted.kvs().first().is_some_and(|it| it.value() == era.as_bytes()) {
            return Ok(());
        }
        self.call(async |mut client| client.put(key, era, None).await).map(drop)
    }

    fn unheard(&self, nodes: &[NodeId]) -> Result<Vec<NodeId>, Error> {
        let all = self.get(self.table(HEARD).as_bytes(), &GetOptions::new().with_prefix())?;
        let era = self.present_era()?;
        let heard = all.kvs().iter().filter(|it| it.value() == era.0.to_string().as_bytes());
        let heard: BTreeSet<_> = heard.map(KeyValue::key).collect();
        let is_heard = |node: &NodeId| heard.contains(self.key(HEARD, node.0).as_bytes());
        Ok(nodes.iter().copied().filter(|node| !is_heard(node)).collect())
    }

    fn may_lack_numbers(&self) -> Result<bool, Error> {
        let noted = self.get(self.key(SKIPPED, 0).as_bytes(), &GetOptions::new())?;
        let era = self.present_era()?;
        let is_noted = noted.kvs().iter().any(|it| it.value() == era.0.to_string().as_bytes());
        Ok(era != Era::default() && !is_noted)
    }

    fn note_skipped_numbers(&self) -> Result<(), Error> {
        let (key, era) = (self.key(SKIPPED, 0), self.known_era()?.0.to_string());
        self.call(async |mut client| client.put(key, era, None).await).map(drop)
    }

    fn watch(&self, node: Option<NodeId>) -> Result<Box<dyn Watch>, Error> {
        Ok(Box::new(watch::Watcher::start(self, node)?))
    }
}

/// Turns one expected refusal into `None`.
fn unless_refused<T>(
    refusal: &str,
    reply: Result<T, etcd_client::Error>,
) -> Result<Option<T>, etcd_client::Error> {
    match reply {
        Err(etcd_client::Error::GRpcStatus(it)) if it.message().contains(refusal) => Ok(None),
        reply => reply.map(Some),
    }
}

fn revision_of(reply: &GetResponse) -> i64 {
    reply.header().map_or(0, etcd_client::ResponseHeader::revision)
}

fn puts(keys: impl IntoIterator<Item = String>, value: &[u8]) -> Vec<TxnOp> {
    keys.into_iter().map(|key| TxnOp::put(key, value, None)).collect()
}

fn connect_options(
    settings: &EtcdSettings,
    name: Option<&names::Name>,
) -> Result<ConnectOptions, Error> {
    let wrong = |what: &str| Err(Error::Settings(what.into()));
    let read = |field: &str, path: &Path| {
        std::fs::read(path).and_then(text::decode).map_err(|error| {
            Error::Settings(format!("cannot read `{field}`, {}: {error}", path.display()))
        })
    };
    let scheme = if settings.ca.is_some() { "https://" } else { "http://" };
    if settings.endpoints.is_empty() || !settings.endpoints.iter().all(|e| e.starts_with(scheme)) {
        return wrong("`endpoints` must list URLs: https:// ones with `ca`, http:// ones without");
    }
    // A member that has lost its leader must fail our watch, or it would look like a quiet map.
    let mut options = ConnectOptions::new()
        .with_require_leader(true)
        .with_connect_timeout(SILENCE_MAX)
        .with_keep_alive(KEEP_ALIVE.0, KEEP_ALIVE.1)
        .with_keep_alive_while_idle(false);
    let trust = |ca| {
        let tls = TlsOptions::new().ca_certificate(Certificate::from_pem(read("ca", ca)?));
        Ok::<_, Error>(name.iter().fold(tls, |tls, name| tls.domain_name(name.host())))
    };
    options = match (&settings.ca, &settings.certificate, &settings.key) {
        (None, None, None) => options,
        (Some(ca), None, None) => options.with_tls(trust(ca)?),
        (Some(ca), Some(certificate), Some(key)) => {
            let identity = Identity::from_pem(read("certificate", certificate)?, read("key", key)?);
            options.with_tls(trust(ca)?.identity(identity))
        }
        _ => return wrong("give `certificate` and `key` together, and `ca` with them"),
    };
    match (&settings.user, &settings.password_file) {
        (None, None) => Ok(options),
        (Some(user), Some(file)) => {
            Ok(options.with_user(user, read("password_file", file)?.trim_end_matches('\n')))
        }
        _ => wrong("give `user` and `password_file` together"),
    }
}

#[test]
fn golden() {
    let tables = [NODES, VOLUMES, HEARD, NEWS, EVERYONE].join(" ");
    emberfs_golden::Golden::new("etcd")
        .text("tables", &tables)
        .text("watermarks", WATERMARKS)
        .text("journals", JOURNALS)
        .bytes("separator of news", [swaps::SEPARATOR])
        .check();
}
