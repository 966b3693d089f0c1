//! Clients for an S3 bucket, one for each endpoint.

use std::sync::Arc;

use ::http::{HeaderMap, HeaderName, HeaderValue};
use futures_util::FutureExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientOptions, ObjectStore, RetryConfig};

use crate::endpoints::Greeting;
use crate::error::Kind;
use crate::settings::Settings;
use crate::{Error, Result, http};

/// Set to `true` to let the client ask the cloud's metadata service or token service for credentials.
const ROLE_CREDENTIALS: &str = "KAHN_S3_ROLE_CREDENTIALS";

/// None stands for Amazon's.
pub fn endpoints(settings: &Settings) -> Result<Vec<String>> {
    let listed = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]
        .into_iter()
        .find_map(|name| Some(http::parse_endpoints(name, &[settings.get(name)?])));
    Ok(listed.transpose()?.unwrap_or_default())
}

/// One of each for every endpoint.
pub struct Clients {
    pub plain: Vec<Arc<dyn ObjectStore>>,
    /// MinIO takes their deletes for all that is in the folder of that name. Other servers ignore the difference.
    pub removing_folders: Vec<Arc<dyn ObjectStore>>,
    pub greeting: Option<Greeting>,
}

pub fn clients(place: &str, bucket: &str, settings: &Settings) -> Result<Clients> {
    let has_keys =
        settings.get("AWS_ACCESS_KEY_ID").is_some() && settings.get("AWS_SECRET_ACCESS_KEY").is_some();
    if !has_keys && settings.get(ROLE_CREDENTIALS) != Some("true") {
        let advice = format!(
            "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or {ROLE_CREDENTIALS}=true to use this machine's cloud role"
        );
        return Err(Error::refused(place, advice));
    }
    let endpoints = endpoints(settings)?;
    let client =
        http::client(&endpoints, settings, "AWS_CA_BUNDLE")?.http1_only().pool_max_idle_per_host(4).build();
    let client = client.map_err(|error| Error::caused_by(Kind::Refused, place, &error))?;

    // Signing the payload would hash it on the runtime's thread.
    let mut builder = AmazonS3Builder::new().with_unsigned_payload(true).with_disable_bulk_delete(true);
    for (name, value) in settings.0.iter().filter(|(name, _)| name.starts_with("AWS_")) {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    // The client's own retry would put the same key twice.
    let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let builder =
        builder.with_bucket_name(bucket).with_retry(retry).with_http_connector(Shared(client.clone()));

    let mut builders: Vec<_> =
        endpoints.iter().map(|url| builder.clone().with_config(AmazonS3ConfigKey::S3Endpoint, url)).collect();
    if builders.is_empty() {
        builders.push(builder);
    }
    let build = |builder: AmazonS3Builder| match builder.build() {
        Ok(client) => Ok(Arc::new(client) as Arc<dyn ObjectStore>),
        Err(error) => Err(Error::refused(place, error)),
    };
    let forced = (HeaderName::from_static("x-minio-force-delete"), HeaderValue::from_static("true"));
    let forced = ClientOptions::new().with_default_headers(HeaderMap::from_iter([forced]));
    let removing_folders =
        builders.iter().map(|builder| build(builder.clone().with_client_options(forced.clone())));
    // It is unsigned and names no object, so a server refuses it without waiting for its peers.
    let greet = move |server: usize| client.head(&endpoints[server]).send().map(drop).boxed();
    Ok(Clients {
        greeting: Some(Arc::new(greet)),
        removing_folders: removing_folders.collect::<Result<_>>()?,
        plain: builders.into_iter().map(build).collect::<Result<_>>()?,
    })
}

#[derive(Debug)]
struct Shared(reqwest::Client);

impl HttpConnector for Shared {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}
