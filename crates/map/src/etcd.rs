//! The map in etcd: one key for each volume, swapped by a transaction on its revision.
//!
//! ```text
//! PREFIX/node/N     a node
//! PREFIX/volume/V   a volume
//! PREFIX/news/N     the latest claim of any volume of which node N holds a copy
//! PREFIX/news/all   the latest change of any other kind
//! ```
//!
//! A change writes its news in the same transaction. A watch is told every value that a key takes,
//! so a node follows two keys, and a claim costs three notifications however large the fleet is.
//!
//! Each member of etcd has a connection of its own, because a balancer would keep sending a share of the
//! calls to a member that is frozen. A read goes to the member that answered last, and if that one
//! is slow, to the others as well. So does a swap, since only one of its copies can find the revision
//! unchanged. Any other write is sent once, to the member that has just answered a read.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use emberfs_types::{NodeId, Placement, VolumeId};
use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, EventType, GetOptions, GetResponse,
    Identity, KeyValue, TlsOptions, Txn, TxnOp, WatchOptions, WatchStream,
};
use tokio::runtime::{self, Runtime};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Entry, Error, EtcdSettings, Map, Swap, Watch, format};

/// How long a member may take over a read, or a swap, before the next one is asked too.
const HEDGE_READ: Duration = Duration::from_millis(50);
const HEDGE_WRITE: Duration = Duration::from_millis(300);
/// How soon a member that has failed is asked again.
const ASK_AGAIN: Duration = Duration::from_millis(100);
/// How long one call may take. A write that meets an election is simply lost, so it must be short.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval of pings, which etcd will not have below five seconds, and the wait for each.
const KEEP_ALIVE: (Duration, Duration) = (Duration::from_secs(6), Duration::from_secs(1));
/// Entries in one reply, which must stay below gRPC's four megabytes.
const PAGE: i64 = 1000;

const NODES: &str = "node";
const VOLUMES: &str = "volume";
const NEWS: &str = "news";
const EVERYONE: &str = "all";

/// A map in etcd.
#[derive(Clone)]
pub struct Etcd {
    runtime: Arc<Runtime>,
    members: Arc<[Arc<Member>]>,
    answered_last: Arc<AtomicUsize>,
    prefix: String,
}

struct Member {
    url: String,
    options: ConnectOptions,
    client: Mutex<Option<Client>>,
}

impl Member {
    /// Makes one call, connecting first if need be.
    async fn call<T>(
        &self,
        call: impl AsyncFnOnce(Client) -> Result<T, etcd_client::Error>,
    ) -> Result<T, Error> {
        let attempt = async {
            let client = match self.cached() {
                Some(client) => client,
                None => Client::connect([&self.url], Some(self.options.clone())).await?,
            };
            self.cache(Some(client.clone()));
            call(client).await
        };
        let problem = match Box::pin(timeout(CALL_TIMEOUT, attempt)).await {
            Ok(Ok(reply)) => return Ok(reply),
            Ok(Err(etcd_client::Error::GRpcStatus(status))) => status.message().to_owned(),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "timed out".to_owned(),
        };
        // A fresh connection also brings a fresh token.
        self.cache(None);
        Err(Error::Unreachable(format!("{}: {problem}", self.url)))
    }

    fn cached(&self) -> Option<Client> {
        self.client.lock().expect("cloning does not panic").clone()
    }

    fn cache(&self, client: Option<Client>) {
        *self.client.lock().expect("cloning does not panic") = client;
    }
}

impl Etcd {
    /// Reads the credentials. Connections are made when they are first needed.
    pub fn open(settings: &EtcdSettings) -> Result<Self, Error> {
        let options = connect_options(settings)?;
        let member = |url: &String| {
            Arc::new(Member {
                url: url.clone(),
                options: options.clone(),
                client: Mutex::default(),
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
        })
    }

    /// Padded, so that keys sort as their numbers do.
    fn key(&self, table: &str, number: u32) -> String {
        format!("{}/{table}/{number:010}", self.prefix)
    }

    fn news_for_all(&self) -> String {
        format!("{}/{NEWS}/{EVERYONE}", self.prefix)
    }

    /// Asks the member that answered last, and one more after each `hedge`, until one answers. One
    /// that fails is asked again meanwhile, since an election may end while a frozen one is awaited.
    fn hedged<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send>(
        &self,
        hedge: Duration,
        ask: impl Fn(Arc<Member>) -> F + Clone + Send + 'static,
    ) -> Result<(T, &Member), Error> {
        self.runtime.block_on(async {
            let first = self.answered_last.load(Relaxed);
            let (replies, mut inbox) = mpsc::unbounded_channel();
            let mut attempts = JoinSet::new();
            for turn in 0..self.members.len() {
                let index = (first + turn) % self.members.len();
                let (member, ask, replies) =
                    (Arc::clone(&self.members[index]), ask.clone(), replies.clone());
                attempts.spawn(async move {
                    if turn > 0 {
                        sleep(hedge * turn as u32).await;
                    }
                    loop {
                        let reply = ask(Arc::clone(&member)).await;
                        let _ = replies.send((index, reply));
                        sleep(ASK_AGAIN).await;
                    }
                });
            }
            let (deadline, mut problems) =
                (Instant::now() + CALL_TIMEOUT + HEDGE_READ, BTreeMap::new());
            while let Ok(Some((index, reply))) = timeout_at(deadline, inbox.recv()).await {
                match reply {
                    Ok(reply) => {
                        self.answered_last.store(index, Relaxed);
                        return Ok((reply, &*self.members[index]));
                    }
                    Err(Error::Unreachable(problem)) => drop(problems.insert(index, problem)),
                    Err(error) => return Err(error),
                }
            }
            Err(Error::Unreachable(problems.into_values().collect::<Vec<_>>().join("; ")))
        })
    }

    /// A linearizable read, and the member that answered it first.
    fn get(&self, key: &[u8], options: &GetOptions) -> Result<(GetResponse, &Member), Error> {
        let (key, options) = (key.to_vec(), options.clone());
        self.hedged(HEDGE_READ, move |member| {
            let (key, options) = (key.clone(), Some(options.clone()));
            async move { member.call(async move |mut client| client.get(key, options).await).await }
        })
    }

    /// A volume's entry and its revision, which is zero if it has none.
    fn current(&self, volume: VolumeId) -> Result<(Option<Placement>, i64), Error> {
        let (reply, _) = self.get(self.key(VOLUMES, volume.0).as_bytes(), &GetOptions::new())?;
        let entry = reply.kvs().first();
        let found = entry.map(|entry| format::decode_as(entry.value(), Entry::placement));
        Ok((found.transpose()?, entry.map_or(0, KeyValue::mod_revision)))
    }

    fn put_if_at(
        &self,
        revision: i64,
        new: &Placement,
        audience: Vec<String>,
    ) -> Result<bool, Error> {
        let key = self.key(VOLUMES, new.volume.0);
        let unchanged = Compare::mod_revision(key.clone(), CompareOp::Equal, revision);
        let puts = puts([key].into_iter().chain(audience), &format::encode(new));
        let txn = Txn::new().when([unchanged]).and_then(puts);
        let sent = Arc::new(AtomicUsize::new(0));
        let put = move |member: Arc<Member>| {
            let (txn, sent) = (txn.clone(), Arc::clone(&sent));
            async move {
                sent.fetch_add(1, Relaxed);
                let reply = member.call(async move |mut client| client.txn(txn).await).await?;
                // It may have lost to another copy of itself, whose answer is worth waiting for.
                if !reply.succeeded() && sent.load(Relaxed) > 1 {
                    return Err(Error::Unreachable(format!("{}: a write is in doubt", member.url)));
                }
                Ok(reply.succeeded())
            }
        };
        Ok(self.hedged(HEDGE_WRITE, put)?.0)
    }

    /// A table as of a revision, that revision, and a member that is up. Zero asks for the latest.
    fn scan(&self, table: &str, mut revision: i64) -> Result<(Vec<Entry>, i64, &Member), Error> {
        let (mut entries, mut from) = (Vec::new(), self.key(table, 0).into_bytes());
        loop {
            let end = format!("{}/{table}/~", self.prefix);
            let options =
                GetOptions::new().with_range(end).with_limit(PAGE).with_revision(revision);
            let (page, member) = self.get(&from, &options)?;
            if revision == 0 {
                revision = page.header().map_or(0, etcd_client::ResponseHeader::revision);
            }
            for entry in page.kvs() {
                entries.push(format::decode(entry.value())?);
            }
            match page.kvs().last() {
                Some(last) if page.more() => from = [last.key(), &[0]].concat(),
                _ => return Ok((entries, revision, member)),
            }
        }
    }
}

impl Map for Etcd {
    fn read(&self, volume: VolumeId) -> Result<Option<Placement>, Error> {
        Ok(self.current(volume)?.0)
    }

    fn swap(&self, old: &Placement, new: &Placement) -> Result<Swap, Error> {
        // Each further round means that another swap has won.
        loop {
            let (found, revision) = self.current(old.volume)?;
            let found = found.ok_or(Error::NoVolume(old.volume))?;
            if found != *old {
                return Ok(Swap::Lost(found));
            }
            let audience = if old.copies == new.copies {
                new.copies.iter().map(|node| self.key(NEWS, node.0)).collect()
            } else {
                vec![self.news_for_all()]
            };
            if self.put_if_at(revision, new, audience)? {
                return Ok(Swap::Won);
            }
        }
    }

    fn create(&self, placement: &Placement) -> Result<bool, Error> {
        let (found, _) = self.current(placement.volume)?;
        Ok(found.is_none() && self.put_if_at(0, placement, vec![self.news_for_all()])?)
    }

    fn list(&self) -> Result<Vec<Placement>, Error> {
        Ok(self.scan(VOLUMES, 0)?.0.into_iter().filter_map(Entry::placement).collect())
    }

    fn set_member(&self, node: &emberfs_types::Member) -> Result<(), Error> {
        let key = self.key(NODES, node.node.0);
        let (_, member) = self.get(key.as_bytes(), &GetOptions::new())?;
        let txn = Txn::new().and_then(puts([key, self.news_for_all()], &format::encode(node)));
        self.runtime.block_on(member.call(async |mut client| client.txn(txn).await)).map(drop)
    }

    fn members(&self) -> Result<Vec<emberfs_types::Member>, Error> {
        Ok(self.scan(NODES, 0)?.0.into_iter().filter_map(Entry::member).collect())
    }

    fn watch(&self, node: Option<NodeId>) -> Result<Box<dyn Watch>, Error> {
        let (mut snapshot, revision, _) = self.scan(NODES, 0)?;
        let (volumes, _, member) = self.scan(VOLUMES, revision)?;
        snapshot.extend(volumes);
        let options = WatchOptions::new().with_start_revision(revision + 1);
        let claims = match node {
            Some(node) => (self.key(NEWS, node.0), options.clone()),
            None => (format!("{}/{VOLUMES}/", self.prefix), options.clone().with_prefix()),
        };
        let watch = async |mut client: Client| {
            let mut stream = client.watch(self.news_for_all(), Some(options)).await?;
            stream.watch(claims.0, Some(claims.1)).await?;
            Ok(stream)
        };
        Ok(Box::new(Watcher {
            snapshot: Some(snapshot),
            stream: self.runtime.block_on(member.call(watch))?,
            latest: BTreeMap::new(),
            runtime: Arc::clone(&self.runtime),
        }))
    }
}

struct Watcher {
    snapshot: Option<Vec<Entry>>,
    stream: WatchStream,
    /// The revision last reported of each volume. News on one key can overtake that on the other.
    latest: BTreeMap<VolumeId, i64>,
    runtime: Arc<Runtime>,
}

impl Watcher {
    fn unless_overtaken(&mut self, news: &KeyValue) -> Result<Option<Entry>, Error> {
        let entry = format::decode(news.value())?;
        if let Entry::Placement(placement) = &entry {
            let latest = self.latest.entry(placement.volume).or_default();
            if *latest > news.mod_revision() {
                return Ok(None);
            }
            *latest = news.mod_revision();
        }
        Ok(Some(entry))
    }
}

impl Watch for Watcher {
    fn next(&mut self, patience: Duration) -> Result<Vec<Entry>, Error> {
        if let Some(snapshot) = self.snapshot.take() {
            return Ok(snapshot);
        }
        let ended = |why: &str| Error::Unreachable(format!("the watch has ended: {why}"));
        match self.runtime.block_on(async { timeout(patience, self.stream.message()).await }) {
            Err(_) => Ok(Vec::new()),
            Ok(Err(error)) => Err(ended(&error.to_string())),
            Ok(Ok(None)) => Err(ended("the member closed it")),
            Ok(Ok(Some(news))) if news.canceled() => Err(ended(news.cancel_reason())),
            Ok(Ok(Some(news))) => {
                let puts = news.events().iter().filter(|e| e.event_type() == EventType::Put);
                let puts = puts.filter_map(etcd_client::Event::kv);
                puts.filter_map(|put| self.unless_overtaken(put).transpose()).collect()
            }
        }
    }
}

fn puts(keys: impl IntoIterator<Item = String>, value: &[u8]) -> Vec<TxnOp> {
    keys.into_iter().map(|key| TxnOp::put(key, value, None)).collect()
}

fn connect_options(settings: &EtcdSettings) -> Result<ConnectOptions, Error> {
    let wrong = |what: &str| Err(Error::Settings(what.into()));
    let read = |field: &str, path: &Path| {
        std::fs::read_to_string(path).map_err(|error| {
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
        .with_keep_alive(KEEP_ALIVE.0, KEEP_ALIVE.1)
        .with_keep_alive_while_idle(false);
    let trust = |ca| Ok(TlsOptions::new().ca_certificate(Certificate::from_pem(read("ca", ca)?)));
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
