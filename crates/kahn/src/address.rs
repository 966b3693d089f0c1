//! Addresses on the command line, where a host's name does as well as its number.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

/// Why a text gives no address.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("{0}")]
    Malformed(String),
    /// It may pass: DNS may be down, or not know of a machine that has just started.
    #[error("{0}")]
    LookUp(io::Error),
}

/// Parses `HOST:PORT`. IPv4 is preferred, so that a name means the same to a listener and to its peers.
pub fn socket(text: &str) -> Result<SocketAddr, Fault> {
    check_number(text.rsplit_once(':').map_or(text, |(host, _)| host))?;
    let sockets = text.to_socket_addrs().map_err(|error| match error.kind() {
        io::ErrorKind::InvalidInput => Fault::Malformed(format!("{error}; give HOST:PORT")),
        _ if text.starts_with(':') => Fault::Malformed("there is no host; give HOST:PORT".into()),
        _ => Fault::LookUp(error),
    })?;
    sockets.min_by_key(SocketAddr::is_ipv6).ok_or(Fault::LookUp(io::Error::other("that host has no address")))
}

/// Parses `HOST` to every address that it has, since it may send from any.
pub fn host(text: &str) -> Result<Vec<IpAddr>, Fault> {
    check_number(text)?;
    Ok((text, 0).to_socket_addrs().map_err(Fault::LookUp)?.map(|socket| socket.ip()).collect())
}

/// The system's resolver would read `010` as octal, and fill in missing parts.
fn check_number(host: &str) -> Result<(), Fault> {
    let is_number = host.contains('.') && host.chars().all(|letter| letter == '.' || letter.is_ascii_digit());
    match is_number && host.parse::<IpAddr>().is_err() {
        true => {
            Err(Fault::Malformed(format!("write {host} as four numbers up to 255, with no zeros in front")))
        }
        false => Ok(()),
    }
}
