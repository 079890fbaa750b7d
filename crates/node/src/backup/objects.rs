//! A folder or an S3 bucket, as named objects. Only opening one tells the two apart.
//!
//! An object appears whole or not at all, and is durable once it has been put. Every call blocks, and
//! has a time limit. Credentials come only from the environment: no other service is ever asked for them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryStreamExt;
use marrowgate_store::FileHash;
use marrowgate_types::Hash;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::runtime::{Builder, Runtime};

use super::{BackupError, Result, at};

/// A request may take this long, and a second more for each [`SLOWEST_BYTES_A_SECOND`] that it moves.
const PATIENCE: Duration = Duration::from_secs(10);
const SLOWEST_BYTES_A_SECOND: u64 = 128 << 10;

/// Whether a place is named by a URL, and so is no folder.
pub(super) fn is_url(place: &Path) -> bool {
    place.to_string_lossy().contains("://")
}

/// The objects of one place.
pub(super) struct Objects {
    /// As the operator has named it.
    pub(super) place: PathBuf,
    store: Arc<dyn ObjectStore>,
    runtime: Runtime,
}

fn bucket(url: &str) -> std::result::Result<Arc<dyn ObjectStore>, String> {
    let rest = url.strip_prefix("s3://").unwrap_or_default();
    let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
    if bucket.is_empty() || !bucket.chars().all(is_plain) {
        return Err("a place is a folder, or a URL of the form s3://BUCKET/PREFIX".into());
    }
    let optional = |name: &str| match std::env::var(name).unwrap_or_default().trim() {
        "" => Ok(None),
        value if value.chars().all(|it| it.is_ascii_graphic()) => Ok(Some(value.to_owned())),
        _ => Err(format!("{name} has a space or a character that is not ASCII")),
    };
    let needed = |name: &str| {
        optional(name)?.ok_or(format!(
            "{name} is not set. A bucket needs AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and \
             AWS_ENDPOINT_URL in the environment"
        ))
    };
    // Without both keys, the library would ask the cloud's metadata service for some.
    let mut builder = AmazonS3Builder::new()
        .with_access_key_id(needed("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(needed("AWS_SECRET_ACCESS_KEY")?);
    if let Some(token) = optional("AWS_SESSION_TOKEN")? {
        builder = builder.with_token(token);
    }
    if let Some(region) = optional("AWS_REGION")?.or(optional("AWS_DEFAULT_REGION")?) {
        builder = builder.with_region(region);
    }
    let endpoint = url::Url::parse(&needed("AWS_ENDPOINT_URL")?).ok();
    let endpoint = endpoint.filter(|it| matches!(it.scheme(), "http" | "https"));
    let endpoint = endpoint.ok_or("AWS_ENDPOINT_URL is not an https:// or http:// URL")?;
    #[allow(
        deprecated,
        reason = "the provider with post-quantum secrecy needs a C toolchain of its own"
    )]
    let provider = rustls::crypto::ring::default_provider();
    // It fails only if there is one already.
    _ = provider.install_default();
    let store = builder
        .with_bucket_name(bucket)
        .with_endpoint(endpoint)
        .with_client_options(ClientOptions::new().with_allow_http(true).with_timeout_disabled())
        .with_retry(RetryConfig { max_retries: 3, ..RetryConfig::default() })
        .build()
        .map_err(|error| error.to_string())?;
    let prefix = object_store::path::Path::parse(prefix).map_err(|error| error.to_string())?;
    Ok(Arc::new(PrefixStore::new(store, prefix)))
}

impl Objects {
    /// Opens a bucket, or a folder that exists. It sends no request.
    pub(super) fn open(place: &Path) -> Result<Self> {
        let store = match is_url(place) {
            true => bucket(&place.to_string_lossy()),
            false => LocalFileSystem::new_with_prefix(place)
                .map(|folder| Arc::new(folder.with_fsync(true)) as _)
                .map_err(|error| error.to_string()),
        };
        let store = store.map_err(|cause| BackupError::Unusable(place.into(), cause))?;
        let runtime = Builder::new_current_thread().enable_all().build().map_err(at(place))?;
        Ok(Self { place: place.into(), store, runtime })
    }

    fn within<T>(
        &self,
        limit: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let cause =
            match self.runtime.block_on(async { tokio::time::timeout(limit, request).await }) {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(error)) => with_root_cause(&error),
                Err(_) => format!("it has not answered in {} s", limit.as_secs()),
            };
        Err(BackupError::Unusable(self.place.clone(), cause))
    }

    pub(super) fn put(&self, name: &str, bytes: &[u8]) -> Result<FileHash> {
        let file = FileHash { name: name.into(), bytes: bytes.len() as u64, hash: hash(bytes) };
        self.within(time_for(file.bytes), self.store.put(&name.into(), bytes.to_vec().into()))?;
        Ok(file)
    }

    /// An object of about `bytes`, if it exists.
    pub(super) fn get(&self, name: &str, bytes: u64) -> Result<Option<Vec<u8>>> {
        self.within(time_for(bytes), async {
            match self.store.get(&name.into()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => Ok(Some(found?.bytes().await?.into())),
            }
        })
    }

    /// The object that `file` describes, unless it is missing or changed.
    pub(super) fn get_sound(&self, file: &FileHash) -> Result<Option<Vec<u8>>> {
        Ok(self.get(&file.name, file.bytes)?.filter(|bytes| hash(bytes) == file.hash))
    }

    pub(super) fn delete(&self, name: &str) -> Result<()> {
        self.within(PATIENCE, async {
            match self.store.delete(&name.into()).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                deleted => deleted,
            }
        })
    }

    /// The names of the objects and folders at the top.
    pub(super) fn top(&self) -> Result<Vec<String>> {
        let top = self.within(PATIENCE, self.store.list_with_delimiter(None))?;
        let paths = top.objects.into_iter().map(|it| it.location).chain(top.common_prefixes);
        Ok(paths.map(String::from).collect())
    }

    /// The names of all objects in `folder`, at any depth.
    pub(super) fn all_in(&self, folder: &str) -> Result<Vec<String>> {
        let _inside = self.runtime.enter();
        let (mut listing, mut names) = (self.store.list(Some(&folder.into())), Vec::new());
        while let Some(object) = self.within(PATIENCE, listing.try_next())? {
            names.push(object.location.into());
        }
        Ok(names)
    }
}

pub(super) fn hash(bytes: &[u8]) -> Hash {
    Hash(blake3::hash(bytes).into())
}

fn time_for(bytes: u64) -> Duration {
    PATIENCE + Duration::from_secs(bytes / SLOWEST_BYTES_A_SECOND)
}

/// The library's message may leave out why a connection failed.
fn with_root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    let root = std::iter::successors(Some(error), |it| it.source()).last().unwrap_or(error);
    let (message, root) = (error.to_string(), root.to_string());
    if message.contains(&root) { message } else { format!("{message} ({root})") }
}
