//! Clients for an S3 bucket, one for each endpoint.

use std::sync::Arc;

use ::http::{HeaderValue, Request};
use async_trait::async_trait;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use hyper_util::client::proxy::matcher::Matcher;
use md5::{Digest, Md5};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpRequestBody, HttpResponse, HttpService,
};
use object_store::{ClientOptions, ObjectStore, PutOptions, PutPayload, RetryConfig};

use crate::connections::Connections;
use crate::endpoints::Greeting;
use crate::settings::Settings;
use crate::{Error, Result, http, tls, traffic};

/// Set to `true` to let the client ask the cloud's metadata service or token service for credentials.
const ROLE_CREDENTIALS: &str = "KAHN_S3_ROLE_CREDENTIALS";
/// The first of the variables that may list the servers.
pub const ENDPOINTS: &str = "AWS_ENDPOINT_URL_S3";
const TLS: tls::Service =
    tls::Service { authorities: "AWS_CA_BUNDLE", identity: None, protocol: b"http/1.1" };

/// None stands for Amazon's.
pub fn endpoints(settings: &Settings) -> Result<Vec<String>> {
    let listed = [ENDPOINTS, "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]
        .into_iter()
        .find_map(|name| Some(http::parse_endpoints(name, &[settings.get(name)?])));
    Ok(listed.transpose()?.unwrap_or_default())
}

/// The ways to call one endpoint.
pub struct Server {
    pub plain: Arc<dyn ObjectStore>,
    /// Its deletes take a thousand keys each, which not every server can do.
    pub in_bulk: Arc<dyn ObjectStore>,
}

pub fn servers(place: &str, bucket: &str, settings: &Settings) -> Result<(Vec<Server>, Greeting)> {
    let has_keys =
        settings.get("AWS_ACCESS_KEY_ID").is_some() && settings.get("AWS_SECRET_ACCESS_KEY").is_some();
    if !has_keys && settings.get(ROLE_CREDENTIALS) != Some("true") {
        let advice = format!(
            "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or {ROLE_CREDENTIALS}=true to use this machine's cloud role"
        );
        return Err(Error::refused(place, advice));
    }
    let endpoints = endpoints(settings)?;
    crate::servers::add(&endpoints);
    // The role's token service is reached over TLS, whatever the endpoints are.
    let is_plain = has_keys && http::are_plain(&endpoints);
    let tls = (!is_plain).then(|| tls::configuration(&TLS, settings)).transpose()?;
    let connections = Connections::new(tls, Matcher::from_env());

    // Signing the payload would hash it on the runtime's thread.
    let mut builder = AmazonS3Builder::new().with_unsigned_payload(true);
    for (name, value) in settings.0.iter().filter(|(name, _)| name.starts_with("AWS_")) {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    // The client's own retry would put the same key twice.
    let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let builder = builder.with_bucket_name(bucket).with_retry(retry).with_http_connector(connections.clone());

    let at = |url: &String| {
        let builder = builder.clone().with_config(AmazonS3ConfigKey::S3Endpoint, url);
        // The virtual-hosted style leaves the bucket out of the path, so the host must name it.
        let names_bucket =
            url.split_once("://").is_some_and(|(_, host)| host.starts_with(&format!("{bucket}.")));
        if names_bucket { builder } else { builder.with_virtual_hosted_style_request(false) }
    };
    let builders =
        if endpoints.is_empty() { vec![builder.clone()] } else { endpoints.iter().map(at).collect() };
    let build = |builder: AmazonS3Builder| match builder.build() {
        Ok(client) => Ok(Arc::new(client) as Arc<dyn ObjectStore>),
        Err(error) => Err(Error::refused(place, error)),
    };
    let server = |builder: AmazonS3Builder| {
        let single = builder.clone().with_disable_bulk_delete(true);
        Ok(Server { plain: build(single)?, in_bulk: build(builder)? })
    };
    // It is unsigned and names no object, so a server refuses it without waiting for its peers.
    let greet = move |server: usize| {
        let (request, connections) =
            (Request::head(&endpoints[server]).body(HttpRequestBody::empty()), connections.clone());
        async move { _ = OptionFuture::from(request.ok().map(|request| connections.send(request))).await }
            .boxed()
    };
    Ok((builders.into_iter().map(server).collect::<Result<_>>()?, Arc::new(greet)))
}

#[derive(Clone)]
struct ContentMd5(HeaderValue);

/// Options with which the server refuses a put that was damaged on its way. It hashes the payload, so it blocks.
///
/// Every S3 server checks MD5, and computes it anyway. Many ignore the newer checksums without a word.
pub fn checked(payload: &PutPayload) -> PutOptions {
    let digest = payload.iter().fold(Md5::new(), Md5::chain_update).finalize();
    let mut options = PutOptions::default();
    options.extensions.insert(ContentMd5(BASE64_STANDARD.encode(digest).parse().expect("it is ASCII")));
    options
}

impl HttpConnector for Connections {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Connections {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(ContentMd5(digest)) = request.extensions_mut().remove() {
            request.headers_mut().insert("content-md5", digest);
        }
        traffic::count_call(request.body().content_length());
        self.send(request).await
    }
}
