//! Bare connections to the servers of S3 and etcd. A worker that one of them doesn't answer goes through another worker.

use std::io;

use ::http::Uri;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use kahn_transport::{Lease, Servers};
use tokio::net::TcpStream;
use tower::{ServiceExt, service_fn};

use crate::{http, names};

/// They are the whole process's, since each try to open a store has new clients.
pub static SERVERS: Servers = Servers::new(dial_directly);

/// Only these can be relayed: no proxy, and no service that gives a machine its credentials.
pub fn add(endpoints: &[String]) {
    let servers = endpoints.iter().filter_map(|endpoint| endpoint.parse::<Uri>().ok());
    servers.filter(|it| !it.host().is_some_and(http::is_local)).for_each(|it| SERVERS.add(&name(&it)));
}

pub async fn dial(server: Uri) -> io::Result<(TcpStream, Lease)> {
    SERVERS.dial(&name(&server)).await
}

fn name(server: &Uri) -> String {
    let usual = if server.scheme_str() == Some("https") { 443 } else { 80 };
    format!("{}:{}", server.host().unwrap_or_default(), server.port_u16().unwrap_or(usual))
}

fn dial_directly(name: String) -> BoxFuture<'static, io::Result<TcpStream>> {
    let resolver = service_fn(|name: Name| names::addresses(name.as_str().into()).boxed());
    let mut tcp = HttpConnector::new_with_resolver(resolver);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(http::CONNECT_TIMEOUT));
    tcp.set_keepalive(Some(2 * http::KEEPALIVE_GAP));
    tcp.set_keepalive_interval(Some(http::KEEPALIVE_GAP));
    tcp.set_keepalive_retries(Some(3));
    let Ok(server) = format!("http://{name}").parse::<Uri>() else {
        return std::future::ready(Err(io::ErrorKind::InvalidInput.into())).boxed();
    };
    tcp.oneshot(server).map(|stream| Ok(stream.map_err(io::Error::other)?.into_inner())).boxed()
}
