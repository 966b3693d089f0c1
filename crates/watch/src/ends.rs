//! Which of this machine's users is at the other end of a connection.
//!
//! The kernel is asked about that one socket, as sock_diag(7) describes. `/proc/net/tcp` tells the same, but
//! lists every connection of the machine to do so.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream};

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink, recv, send, socket};
use rustix::process::Uid;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const REQUEST_BYTES: u32 = 72;

/// Where a reply has its type, the socket's two ports, its owner and its inode.
const TYPE_AT: usize = 4;
const PORTS_AT: usize = 20;
const USER_AT: usize = 80;
const INODE_AT: usize = 84;

/// The addresses of a TCP connection.
#[derive(Clone, Copy)]
pub struct Ends {
    pub client: SocketAddr,
    pub server: SocketAddr,
}

impl Ends {
    /// The owner of the client's socket, if that is open on this machine.
    pub fn client_user(self) -> Option<Uid> {
        let kernel = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG)).ok()?;
        send(&kernel, &self.request(), SendFlags::empty()).ok()?;
        let mut reply = [0; INODE_AT + 4];
        recv(&kernel, &mut reply, RecvFlags::DONTWAIT).ok()?;
        // Failing a connection, the kernel gives a listener on the client's port. A closed socket has no
        // inode, and is said to be root's.
        let is_open = reply[TYPE_AT..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes())
            && reply[PORTS_AT..].starts_with(self.ports().as_flattened())
            && reply[INODE_AT..] != [0; 4];
        let user = u32::from_ne_bytes(*reply[USER_AT..].first_chunk()?);
        is_open.then(|| Uid::from_raw(user))
    }

    fn ports(self) -> [[u8; 2]; 2] {
        [self.client, self.server].map(|end| end.port().to_be_bytes())
    }

    /// A `nlmsghdr`, and an `inet_diag_req_v2` for any state, interface and cookie.
    fn request(self) -> Vec<u8> {
        let ips = [self.client, self.server].map(|end| end.ip().to_canonical());
        let family = if ips[0].is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let ips = ips.map(|ip| match ip {
            IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
            IpAddr::V6(ip) => ip.octets(),
        });
        let header = [
            &REQUEST_BYTES.to_ne_bytes()[..],
            &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
            &NLM_F_REQUEST.to_ne_bytes(),
            &[0; 8],
        ];
        let (kind, ports) = ([family.as_raw() as u8, IPPROTO_TCP, 0, 0], self.ports());
        let body = [&kind[..], &[!0; 4], ports.as_flattened(), ips.as_flattened(), &[0; 4], &[!0; 8]];
        [header.concat(), body.concat()].concat()
    }
}

/// Whether the kernel answers such questions. Those of some sandboxes don't.
pub fn kernel_tells_users() -> io::Result<bool> {
    let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let client = TcpStream::connect(server.local_addr()?)?;
    Ok(Ends { client: client.local_addr()?, server: server.local_addr()? }.client_user().is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_open_socket_has_a_user() {
        for listener in ["127.0.0.1:0", "[::1]:0"].into_iter().flat_map(TcpListener::bind) {
            let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (accepted, client) = listener.accept().unwrap();
            let ends = Ends { client, server: accepted.local_addr().unwrap() };
            assert_eq!(ends.client_user(), Some(rustix::process::geteuid()));
            drop(socket);
            assert_eq!(ends.client_user(), None);
            assert_eq!(
                Ends { client: ends.server, server: SocketAddr::new(client.ip(), 1) }.client_user(),
                None
            );
        }
    }
}
