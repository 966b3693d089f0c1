//! A UDP socket that is read many packets at a time.

use std::collections::BTreeSet;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use anyhow::{Context, Result};
use kahn_journal::assembler::Moment;
use nix::errno::Errno;
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::if_nametoindex;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::sockopt::{RcvBufForce, ReceiveTimestampns};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, setsockopt};
use nix::sys::time::TimeSpec;
use socket2::{Domain, SockRef, Type};

use super::moment;

const BUFFER_BYTES: usize = 32 << 20;
/// Room for the longest packet. At a power of two apart, packets would push each other out of the cache.
const LONGEST_PACKET: usize = (64 + 8) << 10;
const PACKETS_PER_CALL: usize = 32;
pub const REJOIN_EVERY: Duration = Duration::from_secs(1);

pub struct Socket {
    socket: UdpSocket,
    packets: Vec<u8>,
    address: SocketAddr,
    senders: Vec<IpAddr>,
    joined_at: Duration,
    /// When it was last seen to be empty.
    emptied_at: Duration,
    read_to: Moment,
}

impl Socket {
    /// A multicast group is joined on the interfaces that lead to the `senders`, or else on the default one.
    pub fn bind(address: SocketAddr, senders: &[IpAddr]) -> Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_address(address.ip().is_multicast())?;
        setsockopt(&socket, ReceiveTimestampns, &true)?;
        let read_to = moment();
        socket.bind(&address.into())?;
        // Only a privileged process may pass `net.core.rmem_max`.
        if setsockopt(&socket, RcvBufForce, &BUFFER_BYTES).is_err() {
            socket.set_recv_buffer_size(BUFFER_BYTES)?;
        }
        let (packets, senders) = (vec![0; PACKETS_PER_CALL * LONGEST_PACKET], senders.to_vec());
        let socket = Self {
            socket: socket.into(),
            packets,
            address,
            senders,
            joined_at: Duration::ZERO,
            emptied_at: read_to.now,
            read_to,
        };
        socket.join().map(|()| socket)
    }

    pub fn set_senders(&mut self, senders: &[IpAddr]) {
        (self.senders, self.joined_at) = (senders.to_vec(), Duration::ZERO);
    }

    /// Interfaces and routes come and go, so call it often. It looks once a second, and says what has failed.
    pub fn rejoin(&mut self, now: Duration) -> Option<anyhow::Error> {
        (now >= self.joined_at + REJOIN_EVERY).then(|| self.joined_at = now)?;
        self.join().err()
    }

    fn join(&self) -> Result<()> {
        let own = || BTreeSet::from_iter(self.senders.iter().filter_map(|&to| address_towards(to)));
        let outcomes = match self.address {
            SocketAddr::V4(group) if group.ip().is_multicast() => {
                let mut interfaces = Vec::from_iter(own().into_iter().filter_map(|own| match own {
                    IpAddr::V4(own) => Some(own),
                    IpAddr::V6(_) => None,
                }));
                interfaces.extend(interfaces.is_empty().then_some(Ipv4Addr::UNSPECIFIED));
                interfaces
                    .iter()
                    .map(|interface| self.socket.join_multicast_v4(group.ip(), interface))
                    .collect()
            }
            SocketAddr::V6(group) if group.ip().is_multicast() => {
                let mut interfaces = Vec::from_iter(own().into_iter().filter_map(interface_with));
                interfaces
                    .extend(Some(group.scope_id()).filter(|&named| named != 0 || interfaces.is_empty()));
                interfaces
                    .iter()
                    .map(|&interface| self.socket.join_multicast_v6(group.ip(), interface))
                    .collect()
            }
            _ => Vec::new(),
        };
        let has_joined = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
        let failure = outcomes.into_iter().filter_map(Result::err).find(|error| !has_joined(error));
        failure.map_or(Ok(()), Err).context("cannot join the multicast group")
    }

    /// How long packets that come at this rate can wait to be read.
    pub fn patience(&self, bytes_per_second: u64) -> Duration {
        // The kernel reports twice what it granted, and charges a packet up to twice its length.
        let bytes = SockRef::from(&self.socket).recv_buffer_size().unwrap_or(0) / 2;
        Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1) as f64)
    }

    /// What to change, if the buffer is too small for this rate.
    pub fn advice(&self, bytes_per_second: u64) -> Option<String> {
        let patience = self.patience(bytes_per_second).as_millis();
        (patience < 80).then(|| {
            format!(
                "the socket holds only {patience} ms of packets, so some may be lost: run \
                 `sysctl -w net.core.rmem_max={BUFFER_BYTES}`, and start this again"
            )
        })
    }

    /// Waits until one of the sockets has a packet, or the time is up.
    pub fn wait<'a>(sockets: impl IntoIterator<Item = &'a Self>, time: Duration) {
        let watch = |socket: &'a Self| PollFd::new(socket.socket.as_fd(), PollFlags::POLLIN);
        let mut watched: Vec<_> = sockets.into_iter().map(watch).collect();
        _ = poll(&mut watched, PollTimeout::try_from(time).unwrap_or(PollTimeout::MAX));
    }

    /// Every packet that came before this moment has been handed over.
    pub fn read_to(&self) -> Moment {
        self.read_to
    }

    /// Hands over some of the packets that have come, each with the moment at which the kernel got it. Returns whether
    /// more may be waiting.
    pub fn receive(&mut self, mut take: impl FnMut(&[u8], SocketAddr, Moment)) -> io::Result<bool> {
        let (before, stamp) = (moment(), nix::cmsg_space!(TimeSpec));
        let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(PACKETS_PER_CALL, Some(stamp));
        let mut slices: Vec<_> =
            self.packets.chunks_mut(LONGEST_PACKET).map(|packet| [IoSliceMut::new(packet)]).collect();
        let packets = match recvmmsg(
            self.socket.as_raw_fd(),
            &mut headers,
            &mut slices,
            MsgFlags::MSG_DONTWAIT,
            None,
        ) {
            Err(Errno::EAGAIN) => None,
            packets => Some(packets?),
        };
        let (mut count, after) = (0, moment());
        for packet in packets.into_iter().flatten() {
            count += 1;
            let age = packet.cmsgs().into_iter().flatten().find_map(|message| match message {
                ControlMessageOwned::ScmTimestampns(date) => after.date.checked_sub(date.into()),
                _ => None,
            });
            // The kernel goes by the date, which may have been set meanwhile.
            let age = age.filter(|&age| self.emptied_at + age <= after.now).unwrap_or_default();
            self.read_to = Moment { now: after.now - age, date: after.date - age };
            if let Some((bytes, sender)) = packet.iovs().next().zip(packet.address.and_then(plain)) {
                take(bytes, SocketAddr::new(sender.ip().to_canonical(), sender.port()), self.read_to);
            }
        }
        if count < PACKETS_PER_CALL {
            (self.emptied_at, self.read_to) = (before.now, before);
        }
        Ok(count == PACKETS_PER_CALL)
    }
}

fn plain(address: SockaddrStorage) -> Option<SocketAddr> {
    let four = address.as_sockaddr_in().map(|address| SocketAddr::from(*address));
    four.or_else(|| address.as_sockaddr_in6().map(|address| SocketAddr::from(*address)))
}

/// This machine's address on the way to a sender. Connecting a UDP socket looks the route up, and sends nothing.
fn address_towards(sender: IpAddr) -> Option<IpAddr> {
    let sender = SocketAddr::new(sender, 1);
    let probe = socket2::Socket::new(Domain::for_address(sender), Type::DGRAM, None).ok()?;
    probe.connect(&sender.into()).ok()?;
    Some(probe.local_addr().ok()?.as_socket()?.ip())
}

/// The index of the interface that has this address.
fn interface_with(address: IpAddr) -> Option<u32> {
    let has_it = |own: &InterfaceAddress| own.address.and_then(plain).is_some_and(|own| own.ip() == address);
    if_nametoindex(&*getifaddrs().ok()?.find(has_it)?.interface_name).ok()
}
