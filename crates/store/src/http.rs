//! The HTTP client under both S3 and etcd.

use std::net::IpAddr;
use std::time::Duration;

use reqwest::{Certificate, ClientBuilder, Url};

use crate::settings::Settings;
use crate::{Error, Result};

/// Long enough for one lost SYN to be sent again.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const DEAD_PATH_TIMEOUT: Duration = Duration::from_secs(5);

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

/// A client that notices dead servers in seconds. It trusts the authorities in the file that the variable
/// `authorities` names, or else the system's. This reads files, so it blocks.
pub fn client(endpoints: &[String], settings: &Settings, authorities: &str) -> Result<ClientBuilder> {
    // An error means that the program has chosen a provider already.
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let builder = ClientBuilder::new()
        .connect_timeout(CONNECT_TIMEOUT)
        .tcp_keepalive(Duration::from_secs(2))
        .tcp_keepalive_interval(Duration::from_secs(1))
        .redirect(reqwest::redirect::Policy::none());
    #[cfg(target_os = "linux")]
    let builder = builder.tcp_user_timeout(DEAD_PATH_TIMEOUT);
    let plain = !endpoints.is_empty() && endpoints.iter().all(|endpoint| endpoint.starts_with("http:"));
    // A proxy that is set for other programs would see the cluster's key.
    let builder = if plain { builder.no_proxy() } else { builder };
    Ok(match settings.file(authorities)? {
        Some(pem) => match Certificate::from_pem_bundle(&pem) {
            Ok(certificates) if !certificates.is_empty() => builder.tls_certs_only(certificates),
            _ => return Err(Error::refused(authorities, "expected a file of PEM certificates")),
        },
        // The system's authorities cost memory, and a bare container has none.
        None if plain => builder.tls_certs_only([]),
        None => builder,
    })
}
