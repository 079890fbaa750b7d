//! Reaching an S3 bucket. Credentials come only from the environment: no other service is ever asked for them.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::prefix::PrefixStore;
use object_store::{Certificate, ClientOptions, ObjectStore, RetryConfig};

static TRUSTED: OnceLock<PathBuf> = OnceLock::new();

/// Has this process trust the certificates in a PEM `file` for buckets, in place of the system's.
pub fn trust_for_buckets(file: PathBuf) {
    TRUSTED.set(file).expect("a process is told once whom to trust");
}

fn client_options() -> Result<ClientOptions, String> {
    let options = ClientOptions::new().with_allow_http(true).with_timeout_disabled();
    let Some(file) = TRUSTED.get() else { return Ok(options) };
    let pem = std::fs::read(file).map_err(|error| format!("cannot read {file:?}: {error}"))?;
    let roots = Certificate::from_pem_bundle(&pem).map_err(|error| error.to_string())?;
    Ok(roots
        .into_iter()
        .fold(options.with_no_system_certificates(true), ClientOptions::with_root_certificate))
}

/// The objects at `url`. The store repeats no request and has no time limit, which are its caller's business.
pub(super) fn open(url: &str, sends_checksums: bool) -> Result<Arc<dyn ObjectStore>, String> {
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
    if sends_checksums {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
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
        .with_client_options(client_options()?)
        // Some services lack that request.
        .with_disable_bulk_delete(true)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .build()
        .map_err(|error| error.to_string())?;
    let prefix = object_store::path::Path::parse(prefix).map_err(|error| error.to_string())?;
    Ok(Arc::new(PrefixStore::new(store, prefix)))
}
