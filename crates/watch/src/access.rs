//! Who may see the cluster.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, ensure};
use axum::http::header::{AUTHORIZATION, HOST};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode};
use rustix::process::{Uid, geteuid};
use subtle::ConstantTimeEq;

use crate::ends::{Ends, kernel_tells_users};

const SHORTEST_TOKEN: usize = 16;

/// Either a token, or else only those who can read the store anyway: the server's own user, and root.
#[derive(Clone)]
pub struct Access {
    token: Option<String>,
}

impl Access {
    /// The access to a server at this address. Off loopback it needs a token.
    pub fn new(address: SocketAddr, token: Option<&str>) -> Result<Self> {
        let token = token.map(|token| token.trim_start_matches('\u{feff}').trim());
        ensure!(
            token.is_some() || is_loopback(address.ip()),
            "other machines could reach {address}, so it needs a token: make one with \
             `(umask 077; openssl rand -hex 16 > FILE)`, and add `--token-file FILE`"
        );
        ensure!(
            token.is_none_or(|token| {
                token.len() >= SHORTEST_TOKEN && token.bytes().all(|byte| byte.is_ascii_graphic())
            }),
            "a token is one word of at least {SHORTEST_TOKEN} ASCII letters, digits or signs"
        );
        ensure!(
            token.is_some() || kernel_tells_users()?,
            "this kernel doesn't tell who connects, so any user of the machine could look; add --token-file"
        );
        Ok(Self { token: token.map(String::from) })
    }

    /// Without a token the connection must come from the server's user or from root.
    pub(crate) fn check_user(&self, ends: Ends) -> Result<(), (StatusCode, &'static str)> {
        let is_trusted = |user: Uid| user.is_root() || user == geteuid();
        (self.token.is_some() || ends.client_user().is_some_and(is_trusted)).then_some(()).ok_or((
            StatusCode::FORBIDDEN,
            "without a token, this server answers only its own user and root; start it with --token-file",
        ))
    }

    /// Without a token the request must name this machine. Any site can point a name of its own at
    /// 127.0.0.1, and a browser would then let that site's scripts read the answers.
    pub(crate) fn check(&self, headers: &HeaderMap) -> Result<(), (StatusCode, &'static str)> {
        let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
        match &self.token {
            Some(token) => header(AUTHORIZATION)
                .and_then(|value| value.split_once(' '))
                .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
                .filter(|(_, given)| given.as_bytes().ct_eq(token.as_bytes()).into())
                .map(drop)
                .ok_or((StatusCode::UNAUTHORIZED, "this needs the token, as `Authorization: Bearer TOKEN`")),
            None => header(HOST).filter(|host| names_loopback(host)).map(drop).ok_or((
                StatusCode::FORBIDDEN,
                "without a token, this server answers only to localhost or a loopback address",
            )),
        }
    }
}

fn is_loopback(address: IpAddr) -> bool {
    address.to_canonical().is_loopback()
}

fn names_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host();
        name.eq_ignore_ascii_case("localhost") || name.trim_matches(['[', ']']).parse().is_ok_and(is_loopback)
    })
}

#[cfg(test)]
mod tests {
    use axum::http::HeaderName;

    use super::*;

    const TOKEN: &str = "0123456789abcdef";

    fn access(address: &str, token: Option<&str>) -> Result<Access> {
        Access::new(address.parse().unwrap(), token)
    }

    fn admits(access: &Access, header: HeaderName, value: &str) -> bool {
        access.check(&HeaderMap::from_iter([(header, value.parse().unwrap())])).is_ok()
    }

    #[test]
    fn only_loopback_goes_without_a_token() {
        assert!(access("127.0.0.1:1", None).is_ok() && access("[::1]:1", None).is_ok());
        for address in ["0.0.0.0:1", "[::]:1", "192.0.2.1:1"] {
            assert!(access(address, None).is_err() && access(address, Some(TOKEN)).is_ok());
        }
        for weak in ["", "\n", "secret", "0123456789 abcdef"] {
            assert!(access("127.0.0.1:1", Some(weak)).is_err());
        }
    }

    #[test]
    fn a_token_must_match_whole_however_its_file_was_saved() {
        let access = access("0.0.0.0:1", Some(&format!("\u{feff}{TOKEN}\r\n"))).unwrap();
        assert!(admits(&access, AUTHORIZATION, &format!("Bearer {TOKEN}")));
        for wrong in [TOKEN, "Bearer ", "Bearer 0123456789abcde", "Bearer 0123456789abcdef0"] {
            assert!(!admits(&access, AUTHORIZATION, wrong), "{wrong}");
        }
        assert!(!admits(&access, HOST, "localhost"));
    }

    #[test]
    fn other_names_for_loopback_are_refused() {
        let access = access("127.0.0.1:1", None).unwrap();
        for host in ["localhost", "LOCALHOST:9000", "127.0.0.1:7700", "[::1]:7700"] {
            assert!(admits(&access, HOST, host), "{host}");
        }
        for host in ["example.org:7700", "localhost.example.org", "127.0.0.1.example.org", ""] {
            assert!(!admits(&access, HOST, host), "{host}");
        }
    }
}
