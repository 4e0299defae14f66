//! How a config file names a store.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use object_store::aws::{AmazonS3Builder, AwsCredential, Checksum};
use object_store::prefix::PrefixStore;
use object_store::{Certificate, ClientOptions, RetryConfig, StaticCredentialProvider};
use reqwest::Url;
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::real::{LIMIT, Place, RealStore};

/// Either a `folder`, or a `bucket` with its `endpoint` and `credentials`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// It is never created, so that a volume that isn't mounted fills no other disk.
    pub folder: Option<PathBuf>,
    pub bucket: Option<String>,
    /// `https://host[:port]`, or `http://` for no encryption.
    pub endpoint: Option<String>,
    /// The default is `us-east-1`, which servers without regions take.
    pub region: Option<String>,
    /// Goes before every key.
    pub prefix: Option<String>,
    /// A file with `aws_access_key_id` and `aws_secret_access_key`, as AWS's tools write it.
    pub credentials: Option<PathBuf>,
    /// A PEM file of authorities to trust for the endpoint, beside the system's.
    pub authority: Option<PathBuf>,
    /// For a bucket whose policy takes only writes that ask for it: `AES256`, `aws:kms` or `aws:kms:dsse`.
    pub encryption: Option<String>,
    /// The ID of the key for the last two.
    pub kms_key: Option<String>,
    /// Whether writes carry a checksum, without which a bucket with Object Lock takes none. The default is true.
    pub checksum: Option<bool>,
}

impl Config {
    /// Checks the config and reads the files that it names. It doesn't touch the store, which may be down.
    pub fn open(&self) -> Result<Arc<dyn Store>> {
        let (name, place) = match (&self.folder, &self.bucket) {
            (Some(folder), _) => {
                let alone = Self {
                    folder: Some(folder.clone()),
                    ..Self::default()
                };
                ensure!(*self == alone, "a store with a `folder` takes no other key");
                let folder = PathBuf::from_iter(std::path::absolute(folder)?.components());
                (folder.display().to_string(), Place::Folder(folder))
            }
            (None, Some(bucket)) => self.bucket(bucket).context(format!("bucket {bucket}"))?,
            (None, None) => bail!("a store needs a `folder` or a `bucket`"),
        };
        Ok(Arc::new(RealStore::start(name, place)?))
    }

    /// The same, for a process in another working folder.
    pub fn absolute(mut self) -> std::io::Result<Self> {
        let paths = [&mut self.folder, &mut self.credentials, &mut self.authority];
        for path in paths.into_iter().flatten() {
            *path = std::path::absolute(&path)?;
        }
        Ok(self)
    }

    /// A client with the headers that a bucket may require of each write.
    fn write_rules(&self) -> Result<AmazonS3Builder> {
        let mut client = AmazonS3Builder::new();
        if self.checksum != Some(false) {
            client = client.with_checksum_algorithm(Checksum::SHA256);
        }
        ensure!(
            matches!(
                (self.encryption.as_deref(), &self.kms_key),
                (None | Some("AES256"), None) | (Some("aws:kms" | "aws:kms:dsse"), _)
            ),
            "`encryption` is AES256, aws:kms or aws:kms:dsse, and `kms_key` needs one of the last two"
        );
        for (key, value) in [
            ("aws_server_side_encryption", &self.encryption),
            ("aws_sse_kms_key_id", &self.kms_key),
        ] {
            if let Some(value) = value {
                client = client.with_config(key.parse()?, value);
            }
        }
        Ok(client)
    }

    fn bucket(&self, bucket: &str) -> Result<(String, Place)> {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || ".-_".contains(it);
        ensure!(
            !bucket.is_empty() && bucket.chars().all(is_plain),
            "`bucket` is only the bucket's name: a path within it goes in `prefix`"
        );
        // Given none, the library would ask the machine's metadata service for some.
        let file = self.credentials.as_ref();
        let file = file.context("`credentials` must name a file with its keys")?;
        let keys = read_keys(file).with_context(|| file.display().to_string())?;
        let endpoint = self.endpoint.as_ref().and_then(|it| Url::parse(it).ok());
        let endpoint = endpoint.filter(|it| matches!(it.scheme(), "https" | "http"));
        let endpoint = endpoint.context("`endpoint` must be https://HOST or http://HOST")?;
        let mut options = ClientOptions::new()
            .with_allow_http(endpoint.scheme() == "http")
            .with_timeout(LIMIT);
        if let Some(file) = &self.authority {
            let all = read_authorities(file).with_context(|| file.display().to_string())?;
            options = (all.into_iter()).fold(options, ClientOptions::with_root_certificate);
        }
        // Callers try again by themselves, or have another store to ask.
        let retry = RetryConfig {
            max_retries: 2,
            retry_timeout: Duration::from_secs(10),
            ..RetryConfig::default()
        };
        #[expect(deprecated, reason = "ring builds without cmake")]
        let provider = rustls::crypto::ring::default_provider();
        _ = provider.install_default();
        let endpoint = endpoint.as_str().trim_end_matches('/');
        let client = self
            .write_rules()?
            .with_credentials(Arc::new(StaticCredentialProvider::new(keys)))
            .with_endpoint(endpoint)
            .with_region(self.region.as_deref().unwrap_or("us-east-1"))
            .with_bucket_name(bucket)
            .with_client_options(options)
            .with_retry(retry)
            .build()?;
        let prefix = self.prefix.as_deref().unwrap_or("").trim_matches('/');
        let name = format!("{endpoint}/{bucket}/{prefix}");
        let place = Place::Bucket(Arc::new(PrefixStore::new(client, prefix)));
        Ok((name.trim_end_matches('/').into(), place))
    }
}

fn read_keys(file: &Path) -> Result<AwsCredential> {
    let text = fs::read_to_string(file)?;
    let value = |key: &str| {
        let lines = text.trim_start_matches('\u{feff}').lines();
        let mut values = (lines.filter_map(|line| line.split_once('=')))
            .filter(|(name, _)| name.trim().eq_ignore_ascii_case(key))
            .map(|(_, value)| value.trim().trim_matches(['"', '\'']).to_owned());
        let first = values.next().filter(|it| !it.is_empty());
        ensure!(values.next().is_none(), "it has {key} more than once");
        let is_plain = |it: &String| it.bytes().all(|it| it.is_ascii_graphic());
        ensure!(first.iter().all(is_plain), "its {key} has stray characters");
        Ok(first)
    };
    let needed = |key| value(key)?.with_context(|| format!("it has no line `{key} = ...`"));
    Ok(AwsCredential {
        key_id: needed("aws_access_key_id")?,
        secret_key: needed("aws_secret_access_key")?,
        token: value("aws_session_token")?,
    })
}

fn read_authorities(file: &Path) -> Result<Vec<Certificate>> {
    let all = Certificate::from_pem_bundle(&fs::read(file)?)?;
    ensure!(!all.is_empty(), "it holds no PEM certificate");
    Ok(all)
}
