//! Connections through another member, and its word that one would work.
//!
//! The asker names its target on an authenticated connection. Both then leave that connection's TLS, and the relay
//! copies bytes between it and a bare connection to the target, over which the two ends shake hands themselves.
//! A target is a member, which must prove that to the relay, or one of the relay's own [`Servers`](super::Servers).

use std::collections::hash_map::Entry;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use kahn_protocol::limits::{CONNECT_TIMEOUT, LONGEST_RESEND_PAUSE, PATH_DOUBT, PATH_LOOK, PATH_TIMEOUT};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use super::watch::{Sounding, Watch};
use super::{Streams, lock};
use crate::connect::{connect, dial};
use crate::listener::RELAYED;
use crate::{Stream, challenge, tcp};

/// The first four bytes of a connection for [`Streams::relay`]. As the length of another greeting it is too great.
pub const RELAY_GREETING: u32 = u32::from_le_bytes(*b"rly\xf1");
/// The next byte says what is wanted: one target's bytes, or word of many.
const JOIN: u8 = b'j';
const TESTIFY: u8 = b't';
pub(super) const MOST_RELAYED: usize = 256;
/// For each direction.
const BUFFER_BYTES: usize = 32 << 10;
/// Of any one kind that wait. More are dropped, since they are asked again.
pub(super) const MOST_QUESTIONS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Target {
    Member(SocketAddr),
    /// Its host and port, as configured.
    Server(String),
}

impl Target {
    fn encode(&self) -> Vec<u8> {
        let text = match self {
            Self::Member(address) => format!("m{address}"),
            Self::Server(name) => format!("s{name}"),
        };
        [&(text.len() as u16).to_le_bytes(), text.as_bytes()].concat()
    }

    async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut text = vec![0; stream.read_u16_le().await?.into()];
        stream.read_exact(&mut text).await?;
        match String::from_utf8_lossy(&text).split_at_checked(1) {
            Some(("m", address)) => address.parse().map(Self::Member).map_err(io::Error::other),
            Some(("s", name)) => Ok(Self::Server(name.into())),
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

/// A loopback address would lead a relay to another process, and its connections do not break.
pub(super) fn is_routed(address: SocketAddr) -> bool {
    let host = address.ip().to_canonical();
    !host.is_loopback() && !host.is_unspecified()
}

/// Writes the targets that are queued, and hands on those that come, until the queue ends, or the connection ends or falls silent.
pub(super) async fn exchange(
    stream: Stream,
    mut queue: mpsc::Receiver<Target>,
    take: impl Fn(Target),
) -> io::Result<()> {
    let (socket, next_look) =
        (stream.as_fd().try_clone_to_owned()?, || Instant::now() + Duration::from_nanos(PATH_LOOK));
    let (mut reader, mut writer) = tokio::io::split(stream);
    let read = async {
        loop {
            take(Target::read(&mut reader).await?);
        }
    };
    let write = async {
        let (mut watch, mut look_at) = (Watch::default(), None);
        while !watch.was_silent() {
            tokio::select! {
                target = queue.recv() => {
                    let Some(target) = target else { return Ok(()) };
                    writer.write_all(&target.encode()).await?;
                    writer.flush().await?;
                    look_at.get_or_insert_with(next_look);
                }
                () = sleep_until(look_at.unwrap_or_else(next_look)), if look_at.is_some() => {
                    let sounding = tcp::sound(&socket);
                    // One that was only held up answers TCP's next resend, and is spared a handshake.
                    watch.look(Some(sounding), false, PATH_DOUBT + LONGEST_RESEND_PAUSE);
                    look_at = (sounding != Sounding::Idle).then(next_look);
                }
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    };
    tokio::select! { ended = read => ended, ended = write => ended }
}

impl Streams {
    /// Serves a member that cannot reach a target. Its greeting has been read.
    pub async fn relay(self: &Arc<Self>, mut asker: Stream) -> io::Result<()> {
        if asker.read_u8().await? == TESTIFY {
            let (reached, queue) = mpsc::channel(MOST_QUESTIONS);
            return exchange(asker, queue, |target| self.look_for(target, &reached)).await;
        }
        let target = Target::read(&mut asker).await?;
        let Some(_room) = self.room_to_relay() else { return Ok(()) };
        let mut far = self.reach(&target).await?;
        if matches!(target, Target::Member(_)) {
            self.raise_alarm();
        }
        asker.write_u8(RELAYED).await?;
        asker.flush().await?;
        let mut near = asker.into_bare()?;
        // The ends have left a path that stands still for this long, and may have been unable to say so.
        for socket in [&near, &far] {
            SockRef::from(socket).set_tcp_user_timeout(Some(Duration::from_nanos(PATH_TIMEOUT)))?;
        }
        copy_bidirectional_with_sizes(&mut near, &mut far, BUFFER_BYTES, BUFFER_BYTES).await.map(drop)
    }

    fn room_to_relay(&self) -> Option<impl Sized> {
        self.relayed.try_acquire().ok().zip(self.allowance.charge(2 * BUFFER_BYTES))
    }

    /// A bare connection. It costs no handshake, but a member's program must answer.
    async fn reach(&self, target: &Target) -> io::Result<TcpStream> {
        let reach = async {
            match (target, self.servers.get()) {
                (&Target::Member(address), _) if is_routed(address) => {
                    let mut socket = dial(address).await?;
                    socket.write_u8(RELAYED).await?;
                    challenge::as_relay(&mut socket, &self.credentials.0.challenge).await.map(|()| socket)
                }
                (Target::Server(name), Some(servers)) => servers.dial_own(name).await,
                _ => Err(io::ErrorKind::PermissionDenied.into()),
            }
        };
        timeout(Duration::from_nanos(CONNECT_TIMEOUT), reach).await?
    }

    /// Names the target to the asker once it has answered, and otherwise says nothing. All who ask share one try, and one
    /// that fails stands for as long as it could have taken.
    fn look_for(self: &Arc<Self>, target: Target, asker: &mpsc::Sender<Target>) {
        let is_doubted = matches!(target, Target::Member(address) if self.doubted().contains(&address));
        let mut sought = lock(&self.sought);
        if is_doubted || self.room_to_relay().is_none() || sought.len() >= MOST_QUESTIONS {
            return;
        }
        match sought.entry(target.clone()) {
            Entry::Occupied(askers) if askers.get().iter().any(|known| known.same_channel(asker)) => {}
            Entry::Occupied(askers) => askers.into_mut().push(asker.clone()),
            Entry::Vacant(askers) => {
                askers.insert(vec![asker.clone()]);
                let (streams, end) = (self.clone(), Instant::now() + Duration::from_nanos(CONNECT_TIMEOUT));
                tokio::spawn(async move {
                    let is_reached = streams.reach(&target).await.is_ok();
                    if !is_reached {
                        sleep_until(end).await;
                    }
                    let askers = lock(&streams.sought).remove(&target).filter(|_| is_reached);
                    askers.iter().flatten().for_each(|asker| _ = asker.try_send(target.clone()));
                });
            }
        }
    }

    async fn greet_relay(&self, relay: SocketAddr, request: &[&[u8]]) -> io::Result<Stream> {
        let mut stream = connect(relay, &self.credentials).await?;
        stream.write_all(&[&RELAY_GREETING.to_le_bytes()[..], &request.concat()].concat()).await?;
        stream.flush().await.map(|()| stream)
    }

    /// A connection for [`exchange`].
    pub(super) async fn dial_witness(&self, witness: SocketAddr) -> io::Result<Stream> {
        self.greet_relay(witness, &[&[TESTIFY]]).await
    }

    /// A bare connection to the target. A failure says nothing about that, so all are of one kind.
    pub(super) async fn dial_through(&self, relay: SocketAddr, target: &Target) -> io::Result<TcpStream> {
        tracing::debug!(%relay, ?target, "a relay is asked");
        let ask = async {
            let mut stream = self.greet_relay(relay, &[&[JOIN], &target.encode()]).await?;
            stream.read_u8().await?;
            stream.into_bare()
        };
        ask.await.map_err(|error| io::Error::other(format!("{relay} doesn't relay: {error}")))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::net::TcpListener;

    use super::*;
    use crate::{Credentials, Listener, Servers};

    static SERVERS: Servers = Servers::new(|name| TcpStream::connect(name).boxed());

    #[tokio::test]
    async fn a_relay_dials_its_own_servers_and_nothing_else_on_its_machine() {
        let credentials = Credentials::generate();
        let door = Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).await.unwrap();
        let (relay, asker) = (door.local_addr(), Streams::for_client(credentials.clone()));
        let streams = Streams::new(credentials, relay, 1 << 20);
        SERVERS.share_with(&streams);
        tokio::spawn(async move {
            while let Ok(mut stream) = door.accept().await {
                assert_eq!(stream.read_u32_le().await.unwrap(), RELAY_GREETING);
                _ = streams.relay(stream).await;
            }
        });
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = server.local_addr().unwrap();
        let named = Target::Server(address.to_string());
        for target in [&named, &Target::Member(address)] {
            assert_eq!(asker.dial_through(relay, target).await.unwrap_err().kind(), io::ErrorKind::Other);
        }
        SERVERS.add(&address.to_string());
        asker.dial_through(relay, &named).await.unwrap().write_u8(7).await.unwrap();
        assert_eq!(server.accept().await.unwrap().0.read_u8().await.unwrap(), 7, "it was dialled before");
    }

    #[tokio::test]
    async fn only_a_member_passes_for_a_target() {
        let (own, other) = (Credentials::generate(), Credentials::generate());
        for (credentials, is_member) in [(own.clone(), true), (other, false)] {
            let door = Listener::bind(([127, 0, 0, 1], 0).into(), credentials).await.unwrap();
            let mut socket = dial(door.local_addr()).await.unwrap();
            socket.write_u8(RELAYED).await.unwrap();
            assert_eq!(challenge::as_relay(&mut socket, &own.0.challenge).await.is_ok(), is_member);
        }
    }
}
