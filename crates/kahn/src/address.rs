//! Addresses on the command line, where a host's name does as well as its number.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

/// Parses `HOST:PORT`. IPv4 is preferred, so that a name means the same to a listener and to its peers.
pub fn socket(text: &str) -> Result<SocketAddr, String> {
    check_number(text.rsplit_once(':').map_or(text, |(host, _)| host))?;
    let sockets = text.to_socket_addrs().map_err(|error| format!("{error}; give HOST:PORT"))?;
    sockets.min_by_key(SocketAddr::is_ipv6).ok_or("that host has no address".into())
}

/// Parses `HOST` to every address that it has, since it may send from any.
pub fn host(text: &str) -> Result<Vec<IpAddr>, String> {
    check_number(text)?;
    Ok((text, 0).to_socket_addrs().map_err(|error| error.to_string())?.map(|socket| socket.ip()).collect())
}

/// The system's resolver would read `010` as octal, and fill in missing parts.
fn check_number(host: &str) -> Result<(), String> {
    let is_number = host.contains('.') && host.chars().all(|letter| letter == '.' || letter.is_ascii_digit());
    match is_number && host.parse::<IpAddr>().is_err() {
        true => Err(format!("write {host} as four numbers up to 255, with no zeros in front")),
        false => Ok(()),
    }
}
