//! What the clients for S3 and etcd share.

use std::net::IpAddr;
use std::time::Duration;

use reqwest::Url;

use crate::{Error, Result};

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

pub fn is_local(host: &str) -> bool {
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Whether others on the network can read and forge what goes to this address.
pub fn is_exposed(endpoint: &str) -> bool {
    Url::parse(endpoint).is_ok_and(|url| url.scheme() == "http" && !url.host_str().is_some_and(is_local))
}

/// Whether none of them needs TLS. No endpoints stand for Amazon's.
pub fn are_plain(endpoints: &[String]) -> bool {
    !endpoints.is_empty() && endpoints.iter().all(|endpoint| endpoint.starts_with("http:"))
}
