//! Blocking access to the objects of a repository, in S3 or in a directory.
//!
//! No request waits for ever: each has a deadline, and can be cancelled while it waits.

mod creation;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig,
    UpdateVersion,
};
use rustix::io::Errno;
use tokio::runtime::{self, Runtime};
use walkdir::WalkDir;

use crate::{Error, Result, conditional_write, names};
pub use creation::is_claim;

/// The S3 client has shorter timeouts of its own. This one is for a directory that hangs.
const DEADLINE: Duration = Duration::from_mins(10);
const CANCEL_POLL: Duration = Duration::from_millis(100);
/// For how long a request to S3 is repeated after a timeout, a broken connection or a server's error.
const RETRY_FOR: Duration = Duration::from_mins(5);
/// The same for the first request, whose failure usually means a wrong address.
const FIRST_RETRY_FOR: Duration = Duration::from_secs(8);
const BACKOFF_MAX: Duration = Duration::from_secs(3);
/// The pause before a request is repeated that the S3 client has given up.
const PAUSE: Duration = Duration::from_millis(500);
/// On a slow link, an upload of this size can outlast the S3 client's limit for a whole request.
const LARGE_UPLOAD: usize = 256 << 10;
/// The limits for one attempt at such an upload. Nothing tells a slow link from a dead connection, so each
/// attempt gets four times as long as the last has taken.
const UPLOAD_SECONDS_MIN: u64 = 30;
const UPLOAD_SECONDS_MAX: u64 = 480;
/// How many ranged reads one call has in flight.
const CONCURRENT_READS: usize = 8;
/// How often a writer tries to change an object that others keep replacing.
pub const WRITES_MAX: u32 = 32;
/// The longest pause after the first write that another has beaten.
const WRITE_BACKOFF: Duration = Duration::from_millis(10);

type Answer<T> = object_store::Result<T>;

/// Returns the reason to stop, once there is one.
pub type Cancel = Box<dyn Fn() -> Option<String> + Send + Sync>;

/// Is given a prefix and its true listing, and returns what a faulty store would.
#[cfg(test)]
type SpoilListing = Box<dyn Fn(&str, Vec<Listed>) -> Vec<Listed> + Send + Sync>;

/// An entry of a listing.
#[derive(Clone)]
pub struct Listed {
    pub name: String,
    pub size: u64,
    pub modified: DateTime<Utc>,
}

impl From<object_store::ObjectMeta> for Listed {
    fn from(found: object_store::ObjectMeta) -> Self {
        Self { name: found.location.to_string(), size: found.size, modified: found.last_modified }
    }
}

/// An object as it was read.
pub struct Seen {
    pub bytes: Bytes,
    version: UpdateVersion,
}

pub struct Storage {
    url: String,
    store: Box<dyn ObjectStore>,
    /// An S3 client without a limit for a whole request, unless the operator has set one.
    for_large_uploads: Option<Box<dyn ObjectStore>>,
    upload_seconds: AtomicU64,
    retry_for: Duration,
    /// Taken when the storage is dropped.
    runtime: Option<Runtime>,
    cancel: Cancel,
    downloaded: AtomicU64,
    #[cfg(test)]
    pub spoil_listing: Option<SpoilListing>,
    /// The objects that give `EIO`.
    #[cfg(test)]
    pub faulty: Vec<String>,
}

impl Storage {
    /// `variables` are the `AWS_*` variables, which only S3 uses.
    pub fn connect(url: &str, variables: &BTreeMap<String, String>) -> Result<Self> {
        Self::new(url, variables, RETRY_FOR)
    }

    /// As [`Self::connect`], for finding out soon whether the store is there at all.
    pub fn probe(url: &str, variables: &BTreeMap<String, String>) -> Result<Self> {
        Self::new(url, variables, FIRST_RETRY_FOR)
    }

    fn new(url: &str, variables: &BTreeMap<String, String>, retry_for: Duration) -> Result<Self> {
        let failed =
            |cause: String| Error::Storage { repository: url.into(), cause, is_denied: false };
        let mut for_large_uploads = None;
        let store: Box<dyn ObjectStore> = match url.split_once("://") {
            Some(("s3", rest)) => {
                let connect = |it: &_| s3(rest, it, retry_for).map_err(|it| failed(it.to_string()));
                let timeout = Some(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout));
                if variables.keys().all(|name| setting(name) != timeout) {
                    let mut patient = variables.clone();
                    patient.insert("AWS_TIMEOUT".into(), format!("{}s", DEADLINE.as_secs()));
                    for_large_uploads = Some(connect(&patient)?);
                }
                connect(variables)?
            }
            Some(_) => return Err(failed("it is neither a directory nor s3://BUCKET".into())),
            None => {
                let dir = LocalFileSystem::new_with_prefix(url);
                Box::new(dir.map_err(|_| Error::NotARepository(url.into()))?.with_fsync(true))
            }
        };
        let mut runtime = runtime::Builder::new_multi_thread();
        runtime.worker_threads(2).max_blocking_threads(16).thread_name("backup-io").enable_all();
        Ok(Self {
            url: url.into(),
            store,
            for_large_uploads,
            upload_seconds: AtomicU64::new(UPLOAD_SECONDS_MIN),
            retry_for,
            runtime: Some(runtime.build().map_err(|error| failed(error.to_string()))?),
            cancel: Box::new(|| None),
            downloaded: AtomicU64::new(0),
            #[cfg(test)]
            spoil_listing: None,
            #[cfg(test)]
            faulty: Vec::new(),
        })
    }

    /// The repository's directory, unless it is in S3.
    pub fn directory(&self) -> Option<&std::path::Path> {
        (!self.url.contains("://")).then(|| self.url.as_ref())
    }

    pub fn set_cancel(&mut self, cancel: Cancel) {
        self.cancel = cancel;
    }

    /// Fails if the work has been cancelled.
    pub fn check_cancelled(&self) -> Result<()> {
        (self.cancel)().map_or(Ok(()), |reason| Err(Error::Refused(reason)))
    }

    pub fn downloaded(&self) -> u64 {
        self.downloaded.load(Relaxed)
    }

    /// Stores an object, atomically and durably.
    pub fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let patient = self.for_large_uploads.as_ref().filter(|_| bytes.len() >= LARGE_UPLOAD);
        let (path, bytes) = (name.into(), PutPayload::from(bytes));
        let put = self.repeat(async || match patient {
            Some(store) => self.limit_upload(store.put(&path, bytes.clone())).await,
            None => self.store.put(&path, bytes.clone()).await,
        })?;
        put.map(drop).map_err(|error| self.failed(&error))
    }

    async fn limit_upload<T>(&self, upload: impl Future<Output = Answer<T>>) -> Answer<T> {
        let (began, limit) = (Instant::now(), self.upload_seconds.load(Relaxed));
        let outcome = tokio::time::timeout(Duration::from_secs(limit), upload).await;
        let next = (4 * began.elapsed().as_secs()).min(UPLOAD_SECONDS_MAX);
        self.upload_seconds.fetch_max(next, Relaxed);
        outcome.map_err(|late| {
            let source = HttpError::new(HttpErrorKind::Timeout, late).into();
            object_store::Error::Generic { store: "S3", source }
        })?
    }

    /// As [`Self::put`], if the object is still as it was seen, or still missing. Returns false if it was not,
    /// which may be the work of an attempt whose answer was lost.
    ///
    /// Some stores lack or ignore the condition, so no data may depend on it alone.
    pub fn put_if(&self, name: &str, seen: Option<Seen>, bytes: Vec<u8>) -> Result<bool> {
        use object_store::Error::{AlreadyExists, NotImplemented, Precondition};
        if !self.url.contains("://") {
            let (path, seen) =
                (std::path::Path::new(&self.url).join(name), seen.map(|it| it.bytes));
            let write = move || conditional_write::replace(&path, seen.as_deref(), &bytes);
            let written = self.wait(async { tokio::task::spawn_blocking(write).await? })?;
            return written.map_err(|error| self.failed(&error));
        }
        let (path, mode) =
            (name.into(), seen.map_or(PutMode::Create, |it| PutMode::Update(it.version)));
        let put = || self.store.put_opts(&path, bytes.clone().into(), mode.clone().into());
        match self.repeat(put)? {
            Ok(_) => Ok(true),
            Err(AlreadyExists { .. } | Precondition { .. }) => Ok(false),
            // The operator has set `AWS_CONDITIONAL_PUT=disabled`.
            Err(NotImplemented { .. }) => self.put(name, bytes).map(|()| true),
            Err(error) => Err(self.failed(&error)),
        }
    }

    pub fn get(&self, name: &str) -> Result<Bytes> {
        Ok(self.get_for_update(name)?.bytes)
    }

    pub fn get_for_update(&self, name: &str) -> Result<Seen> {
        #[cfg(test)]
        if self.faulty.iter().any(|it| it == name) {
            return Err(Error::Faulty(name.into()));
        }
        let read = self.repeat(async || {
            let found = self.store.get(&name.into()).await?;
            let version = UpdateVersion { e_tag: found.meta.e_tag.clone(), version: None };
            Ok(Seen { bytes: found.bytes().await?, version })
        })?;
        let seen = read.map_err(|error| self.read_failed(name, &error))?;
        self.downloaded.fetch_add(seen.bytes.len() as u64, Relaxed);
        Ok(seen)
    }

    /// An object's size, and when it was stored by the store's clock, if it exists.
    pub fn find(&self, name: &str) -> Result<Option<Listed>> {
        let path = name.into();
        let mut found = self.repeat(async || self.store.head(&path).await)?;
        // The answer to a `HEAD` has no body to say who gives the 404.
        if matches!(&found, Err(it @ object_store::Error::NotFound { .. }) if !self.is_absence(it))
        {
            found = self.repeat(async || Ok(self.store.get(&path).await?.meta))?;
        }
        match found {
            Err(error) if self.is_absence(&error) => Ok(None),
            found => Ok(Some(found.map_err(|error| self.failed(&error))?.into())),
        }
    }

    pub fn exists(&self, name: &str) -> Result<bool> {
        Ok(self.find(name)?.is_some())
    }

    /// Reads parts of objects, and returns them in order.
    pub fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Result<Vec<Bytes>> {
        let reads = stream::iter(ranges).map(|(name, range)| self.get_range(name, range.clone()));
        self.wait(reads.buffered(CONCURRENT_READS).try_collect())?
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let path = name.into();
        match self.repeated(|| self.store.get_range(&path, range.clone())).await {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => {
                self.downloaded.fetch_add(bytes.len() as u64, Relaxed);
                Ok(bytes)
            }
            Ok(_) => Err(Error::Damaged(name.into())),
            // Stores have no common error for a range beyond the end of a truncated object.
            Err(error) => match self.store.head(&path).await {
                Ok(found) if found.size < range.end => Err(Error::Damaged(name.into())),
                _ => Err(self.read_failed(name, &error)),
            },
        }
    }

    /// Objects below a prefix, at any depth. Some may be missing, and some may have been deleted.
    pub fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        if self.url.contains("://") {
            let list = || self.store.list(Some(&prefix.into())).map_ok(Listed::from).try_collect();
            let mut listed: Vec<_> = self.repeat(list)?.map_err(|error| self.failed(&error))?;
            listed.retain(|it| names::is_object(&it.name));
            return Ok(listed);
        }
        let listed = self.walk(prefix, names::is_object)?;
        #[cfg(test)]
        if let Some(spoil) = &self.spoil_listing {
            return Ok(spoil(prefix, listed));
        }
        Ok(listed)
    }

    fn walk(&self, prefix: &str, is_wanted: fn(&str) -> bool) -> Result<Vec<Listed>> {
        let (top, below) = (self.url.clone(), prefix.to_owned());
        let walk = move || walk(&top, &below, is_wanted);
        let listed = self.wait(async { tokio::task::spawn_blocking(walk).await? })?;
        listed.map_err(|error| self.failed(&error))
    }

    /// Deletes an object. It is no error if somebody else has.
    pub fn delete(&self, name: &str) -> Result<()> {
        match self.repeat(async || self.store.delete(&name.into()).await)? {
            Err(error) if !self.is_absence(&error) => Err(self.failed(&error)),
            _ => Ok(()),
        }
    }

    /// The files below a prefix that a [`Self::put`] in a directory is writing, or has left in a crash.
    /// Each has its object's name, a `#` and a number.
    pub fn unfinished(&self, prefix: &str) -> Result<Vec<Listed>> {
        if self.url.contains("://") {
            Ok(Vec::new())
        } else {
            self.walk(prefix, names::is_unfinished)
        }
    }

    /// Deletes one of those, whose name the client refuses.
    pub fn delete_unfinished(&self, name: &str) -> Result<()> {
        let path = std::path::Path::new(&self.url).join(name);
        let remove = move || std::fs::remove_file(path);
        match self.wait(async { tokio::task::spawn_blocking(remove).await? })? {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(self.failed(&error)),
            _ => Ok(()),
        }
    }

    fn repeat<T>(&self, request: impl AsyncFn() -> Answer<T>) -> Result<Answer<T>> {
        self.wait(self.repeated(request))
    }

    /// The S3 client repeats no request whose answer has begun, and no conditional write or deletion
    /// that may have arrived. All of ours can be repeated.
    async fn repeated<T>(&self, request: impl AsyncFn() -> Answer<T>) -> Answer<T> {
        let began = Instant::now();
        loop {
            match request().await {
                Err(error) if is_fault_of_link(&error) && began.elapsed() < self.retry_for => {}
                answer => return answer,
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    fn wait<T>(&self, request: impl Future<Output = T>) -> Result<T> {
        let (mut request, began) = (pin!(request), Instant::now());
        self.runtime.as_ref().expect("the storage has not been dropped").block_on(async {
            while began.elapsed() < DEADLINE {
                if let Ok(outcome) = tokio::time::timeout(CANCEL_POLL, &mut request).await {
                    return Ok(outcome);
                }
                // Only now, so that a cancelled backup can delete its objects if the store is well.
                self.check_cancelled()?;
            }
            let cause = format!("a request got no answer in {DEADLINE:?}");
            Err(Error::Storage { repository: self.url.clone(), cause, is_denied: false })
        })
    }

    /// Whether the store itself says that it lacks the object. A proxy that has lost its way gives 404 too.
    fn is_absence(&self, error: &object_store::Error) -> bool {
        matches!(error, object_store::Error::NotFound { source, .. }
            if self.directory().is_some() || source.to_string().contains("NoSuchKey"))
    }

    fn read_failed(&self, name: &str, error: &object_store::Error) -> Error {
        match error {
            _ if self.is_absence(error) => Error::Missing(name.into()),
            _ if is_fault_of_disk(error) => Error::Faulty(name.into()),
            _ => self.failed(error),
        }
    }

    fn failed(&self, error: &(dyn std::error::Error + 'static)) -> Error {
        // The client's own message leaves out the root cause, such as a refused connection.
        let causes = std::iter::successors(Some(error), |it| it.source());
        let mut kinds = causes.clone().filter_map(|it| it.downcast_ref().map(io::Error::kind));
        let (mut cause, root) = (error.to_string(), causes.last().unwrap_or(error).to_string());
        if !cause.contains(&root) {
            cause = format!("{cause}: {root}");
        }
        // Some stores also give the status 403 for a quota, so only S3's own code tells.
        let is_denied =
            kinds.any(|it| it == io::ErrorKind::PermissionDenied) || cause.contains("AccessDenied");
        Error::Storage { repository: self.url.clone(), cause, is_denied }
    }
}

impl Drop for Storage {
    fn drop(&mut self) {
        // An ordinary drop would wait for a system call on a directory that hangs.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Pauses after a [`Storage::put_if`] that another writer has beaten.
pub fn back_off(attempt: u32) {
    std::thread::sleep((WRITE_BACKOFF * attempt * attempt).mul_f64(rand::random()));
}

/// Lists a repository in a directory. The client's own listing leaves out a file whose `stat` fails.
fn walk(top: &str, prefix: &str, is_wanted: fn(&str) -> bool) -> io::Result<Vec<Listed>> {
    let name_of = |path: &std::path::Path| Some(path.strip_prefix(top).ok()?.to_str()?.to_owned());
    // Another program's directory may be unreadable, or a link in a loop.
    let is_ours = |path: &std::path::Path| {
        name_of(path).is_some_and(|name| {
            let own = name.rsplit('/').next().unwrap_or_default();
            name == prefix || names::may_hold_objects(own) || is_wanted(&name)
        })
    };
    let describe = |entry: walkdir::Result<walkdir::DirEntry>| -> io::Result<_> {
        let entry = entry?;
        let found = entry.metadata()?;
        let (size, modified) = (found.len(), found.modified()?.into());
        let name = name_of(entry.path()).filter(|name| found.is_file() && is_wanted(name));
        Ok(name.map(|name| Listed { name, size, modified }))
    };
    let entries = WalkDir::new(std::path::Path::new(top).join(prefix)).follow_links(true);
    let entries = entries.into_iter().filter_entry(|entry| is_ours(entry.path()));
    let entries = entries
        .filter(|it| !matches!(it, Err(error) if error.path().is_some_and(|it| !is_ours(it))));
    let found = entries.filter_map(|entry| describe(entry).transpose());
    found
        .filter(|it| !matches!(it, Err(error) if error.kind() == io::ErrorKind::NotFound))
        .collect()
}

/// Whether a request has timed out, or its connection has broken.
fn is_fault_of_link(error: &object_store::Error) -> bool {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    let mut kinds = causes.filter_map(|it| it.downcast_ref().map(HttpError::kind));
    kinds.any(|kind| kind != HttpErrorKind::InvalidRequest)
}

/// Whether a directory's disk could not read a sector, or its file system found a wrong checksum.
fn is_fault_of_disk(error: &object_store::Error) -> bool {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    let mut numbers = causes.filter_map(|it| Errno::from_io_error(it.downcast_ref()?));
    numbers.any(|it| matches!(it, Errno::IO | Errno::BADMSG | Errno::UCLEAN))
}

/// The setting of the S3 client that a variable stands for. The client ignores other variables.
fn setting(name: &str) -> Option<AmazonS3ConfigKey> {
    name.to_ascii_lowercase().parse().ok()
}

/// Fails unless the S3 client would use nothing but these variables to prove who it is. Some
/// variables have it send a local file to a server of their choice, and without an access key it
/// would ask for the credentials of the machine's own role.
pub fn expect_self_contained(variables: &BTreeMap<String, String>) -> Result<()> {
    use {AmazonS3ConfigKey as S3, ClientConfigKey as Http};
    let is_harmless = |key| {
        matches!(
            key,
            S3::AccessKeyId
                | S3::SecretAccessKey
                | S3::Token
                | S3::Region
                | S3::DefaultRegion
                | S3::Bucket
                | S3::Endpoint
                | S3::S3Endpoint
                | S3::VirtualHostedStyleRequest
                | S3::UseDualstackEndpoint
                | S3::S3Express
                | S3::UnsignedPayload
                | S3::Checksum
                | S3::CopyIfNotExists
                | S3::ConditionalPut
                | S3::DisableTagging
                | S3::DisableBulkDelete
                | S3::RequestPayer
                | S3::Encryption(_)
                | S3::Client(
                    Http::AllowHttp
                        | Http::AllowInvalidCertificates
                        | Http::ConnectTimeout
                        | Http::ReadTimeout
                        | Http::Timeout
                        | Http::Http1Only
                        | Http::Http2Only
                        | Http::ProxyUrl
                        | Http::ProxyCaCertificate
                        | Http::ProxyExcludes
                        | Http::UserAgent
                )
        )
    };
    let advice = "or leave out --repo, so that each node uses its own [backup] and backup.env";
    let mut names = variables.keys();
    if let Some(name) = names.find(|name| setting(name).is_some_and(|key| !is_harmless(key))) {
        let text = format!("a node does not accept {name} from a command. Unset it, {advice}");
        return Err(Error::Refused(text));
    }
    let has = |key| variables.keys().any(|name| setting(name) == Some(key));
    if !has(S3::AccessKeyId) || !has(S3::SecretAccessKey) {
        return Err(Error::Refused(format!(
            "a node does not use its own credentials for a repository that a command names. Set \
             AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, {advice}"
        )));
    }
    Ok(())
}

fn s3(
    location: &str,
    variables: &BTreeMap<String, String>,
    retry_timeout: Duration,
) -> object_store::Result<Box<dyn ObjectStore>> {
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let settings = variables.iter().filter_map(|(name, value)| Some((setting(name)?, &**value)));
    // A bucket with Object Lock refuses an upload without a checksum.
    let mut settings: HashMap<_, _> =
        [(AmazonS3ConfigKey::Checksum, "sha256")].into_iter().chain(settings).collect();
    settings.retain(|&key, &mut value| (key, value) != (AmazonS3ConfigKey::Checksum, "none"));
    let mut builder = settings
        .into_iter()
        .fold(AmazonS3Builder::new(), |it, (key, value)| it.with_config(key, value));
    // An endpoint that says http:// is consent enough, as it is for Amazon's own tools.
    let is_plain = |(name, value): (&String, &String)| {
        name.starts_with("AWS_ENDPOINT") && value.starts_with("http://")
    };
    if variables.iter().any(is_plain) {
        builder = builder.with_allow_http(true);
    }
    let backoff = BackoffConfig { max_backoff: BACKOFF_MAX, ..BackoffConfig::default() };
    let retry = RetryConfig { backoff, max_retries: usize::MAX, retry_timeout };
    let store = builder.with_bucket_name(bucket).with_retry(retry).build()?;
    Ok(Box::new(PrefixStore::new(store, Path::parse(prefix)?)))
}

#[cfg(test)]
mod tests;
