//! The map in etcd: one key for each volume, swapped by a transaction on its revision.
//!
//! Each member has a connection of its own, because a balancer would keep sending a share of the
//! calls to a member that is frozen. A read goes to the member that answered last, and if that one
//! is slow, to the others as well. A write cannot be repeated so freely, so it is sent once, to the
//! member that has just answered the read before it.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use emberfs_types::{Placement, VolumeId};
use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, EventType, GetOptions, GetResponse,
    Identity, KeyValue, TlsOptions, Txn, TxnOp, WatchOptions, WatchStream,
};
use tokio::runtime::{self, Runtime};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::{Error, EtcdSettings, Map, Swap, Watch, format};

/// How long a member may take over a read before the next one is asked too.
const HEDGE_AFTER: Duration = Duration::from_millis(50);
/// How long one call may take. A write that meets an election is simply lost, so it must be short.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval of pings, which etcd will not have below five seconds, and the wait for each.
const KEEP_ALIVE: (Duration, Duration) = (Duration::from_secs(6), Duration::from_secs(1));
/// Entries in one reply, which must stay below gRPC's four megabytes.
const PAGE: i64 = 1000;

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
        let problem = match timeout(CALL_TIMEOUT, attempt).await {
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
            prefix: format!("{}/volume/", settings.prefix.trim_end_matches('/')),
        })
    }

    /// Padded, so that keys sort as volumes do.
    fn key(&self, volume: VolumeId) -> String {
        format!("{}{:010}", self.prefix, volume.0)
    }

    /// A linearizable read, and the member that answered it first.
    fn get(&self, key: &[u8], options: &GetOptions) -> Result<(GetResponse, &Member), Error> {
        self.runtime.block_on(async {
            let first = self.answered_last.load(Relaxed);
            let mut attempts = JoinSet::new();
            for turn in 0..self.members.len() {
                let index = (first + turn) % self.members.len();
                let member = Arc::clone(&self.members[index]);
                let (key, options) = (key.to_vec(), options.clone());
                attempts.spawn(async move {
                    if turn > 0 {
                        sleep(HEDGE_AFTER * turn as u32).await;
                    }
                    let get = async move |mut client: Client| client.get(key, Some(options)).await;
                    (index, Box::pin(member.call(get)).await)
                });
            }
            let mut problems = Vec::new();
            while let Some(attempt) = attempts.join_next().await {
                match attempt.expect("an attempt does not panic") {
                    (index, Ok(reply)) => {
                        self.answered_last.store(index, Relaxed);
                        return Ok((reply, &*self.members[index]));
                    }
                    (_, Err(Error::Unreachable(problem))) => problems.push(problem),
                    (_, Err(error)) => return Err(error),
                }
            }
            Err(Error::Unreachable(problems.join("; ")))
        })
    }

    /// A volume's entry and its revision, which is zero if it has none.
    fn current(&self, volume: VolumeId) -> Result<(Option<Placement>, i64, &Member), Error> {
        let (reply, member) = self.get(self.key(volume).as_bytes(), &GetOptions::new())?;
        let entry = reply.kvs().first();
        Ok((entry.map(decode).transpose()?, entry.map_or(0, KeyValue::mod_revision), member))
    }

    fn put_if_at(&self, member: &Member, revision: i64, new: &Placement) -> Result<bool, Error> {
        let key = self.key(new.volume);
        let txn = Txn::new()
            .when([Compare::mod_revision(key.clone(), CompareOp::Equal, revision)])
            .and_then([TxnOp::put(key, format::encode(new), None)]);
        let reply = self.runtime.block_on(member.call(async |mut client| client.txn(txn).await))?;
        Ok(reply.succeeded())
    }

    /// Every entry as of one revision, that revision, and a member that is up.
    fn snapshot(&self) -> Result<(Vec<Placement>, i64, &Member), Error> {
        let mut placements: Vec<Placement> = Vec::new();
        // Zero asks for the latest.
        let mut revision = 0;
        loop {
            let from = placements.last().map_or(VolumeId::ROOT, |last| last.volume.next());
            let end = format!("{}~", self.prefix);
            let options =
                GetOptions::new().with_range(end).with_limit(PAGE).with_revision(revision);
            let (page, member) = self.get(self.key(from).as_bytes(), &options)?;
            if revision == 0 {
                revision = page.header().map_or(0, etcd_client::ResponseHeader::revision);
            }
            for entry in page.kvs() {
                placements.push(decode(entry)?);
            }
            if !page.more() {
                return Ok((placements, revision, member));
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
            let (found, revision, member) = self.current(old.volume)?;
            let found = found.ok_or(Error::NoVolume(old.volume))?;
            if found != *old {
                return Ok(Swap::Lost(found));
            }
            if self.put_if_at(member, revision, new)? {
                return Ok(Swap::Won);
            }
        }
    }

    fn create(&self, placement: &Placement) -> Result<bool, Error> {
        let (found, _, member) = self.current(placement.volume)?;
        Ok(found.is_none() && self.put_if_at(member, 0, placement)?)
    }

    fn list(&self) -> Result<Vec<Placement>, Error> {
        Ok(self.snapshot()?.0)
    }

    fn watch(&self) -> Result<Box<dyn Watch>, Error> {
        let (snapshot, revision, member) = self.snapshot()?;
        let options = WatchOptions::new().with_prefix().with_start_revision(revision + 1);
        let watch = async |mut client: Client| client.watch(&*self.prefix, Some(options)).await;
        let stream = self.runtime.block_on(member.call(watch))?;
        Ok(Box::new(Watcher {
            snapshot: Some(snapshot),
            stream,
            runtime: Arc::clone(&self.runtime),
        }))
    }
}

struct Watcher {
    snapshot: Option<Vec<Placement>>,
    stream: WatchStream,
    runtime: Arc<Runtime>,
}

impl Watch for Watcher {
    fn next(&mut self, patience: Duration) -> Result<Vec<Placement>, Error> {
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
                puts.filter_map(etcd_client::Event::kv).map(decode).collect()
            }
        }
    }
}

fn decode(entry: &KeyValue) -> Result<Placement, Error> {
    format::decode(entry.value())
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
