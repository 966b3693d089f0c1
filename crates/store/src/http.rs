//! What the clients for S3 and etcd share, and the one for etcd.

use std::net::IpAddr;
use std::time::Duration;

use reqwest::{Client, ClientBuilder, Url};

use crate::error::Kind;
use crate::{Error, Result, names};

/// Long enough for one lost SYN to be sent again.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Between TCP's probes of a silent connection.
pub const KEEPALIVE_GAP: Duration = Duration::from_secs(1);

/// Checks and tidies addresses. Each item may hold several, separated by commas.
pub fn parse_endpoints(what: &str, lists: &[impl AsRef<str>]) -> Result<Vec<String>> {
    let items = lists.iter().flat_map(|list| list.as_ref().split(',')).map(str::trim);
    let parse = |item: &str| match Url::parse(item) {
        Ok(url) if url.password().is_some() => {
            Err(Error::refused(what, "an address must not hold a password"))
        }
        Ok(url) if matches!(url.scheme(), "http" | "https") => {
            Ok(url.as_str().trim_end_matches('/').to_owned())
        }
        _ => {
            Err(Error::refused(what, format!("expected http://HOST:PORT or https://HOST:PORT, not {item:?}")))
        }
    };
    items.filter(|item| !item.is_empty()).map(parse).collect()
}

/// Whether others on the network can read and forge what goes to this address.
pub fn is_exposed(endpoint: &str) -> bool {
    let is_local = |host: &str| {
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    };
    Url::parse(endpoint).is_ok_and(|url| url.scheme() == "http" && !url.host_str().is_some_and(is_local))
}

/// Whether none of them needs TLS. No endpoints stand for Amazon's.
pub fn are_plain(endpoints: &[String]) -> bool {
    !endpoints.is_empty() && endpoints.iter().all(|endpoint| endpoint.starts_with("http:"))
}

/// A client for each scheme. They notice dead servers in seconds.
#[derive(Clone, Debug)]
pub struct Clients {
    plain: Client,
    secure: Option<Client>,
}

impl Clients {
    pub fn new(
        place: &str,
        tls: Option<rustls::ClientConfig>,
        adjust: impl Fn(ClientBuilder) -> ClientBuilder,
    ) -> Result<Self> {
        // An error means that the program has chosen a provider already.
        let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
        let build = |builder: ClientBuilder| {
            let builder = builder
                .dns_resolver(names::Resolver)
                .connect_timeout(CONNECT_TIMEOUT)
                .tcp_keepalive(2 * KEEPALIVE_GAP)
                .tcp_keepalive_interval(KEEPALIVE_GAP)
                .redirect(reqwest::redirect::Policy::none());
            adjust(builder).build().map_err(|error| Error::caused_by(Kind::Refused, place, &error))
        };
        Ok(Self {
            // The system's authorities cost memory, and a bare container has none.
            plain: build(ClientBuilder::new().no_proxy().tls_certs_only([]))?,
            secure: tls.map(|tls| build(ClientBuilder::new().tls_backend_preconfigured(tls))).transpose()?,
        })
    }

    pub fn for_url(&self, url: &str) -> &Client {
        self.secure.as_ref().filter(|_| url.starts_with("https:")).unwrap_or(&self.plain)
    }
}
