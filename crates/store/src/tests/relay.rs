//! A TCP relay to a test server, which can misbehave.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, tcp};
use tokio::sync::watch;

#[derive(Clone, Copy, PartialEq)]
pub enum Behaviour {
    Pass,
    /// Requests arrive, and their replies vanish.
    LoseReplies,
    /// Even a long request arrives, and the connection breaks in place of etcd's outcome.
    LoseOutcomes,
    /// Nothing moves, until the behaviour changes.
    Pause,
    HangUp,
}

pub struct Relay {
    pub url: String,
    behaviour: watch::Sender<Behaviour>,
}

impl Relay {
    pub fn to(url: &str) -> Self {
        let target = url.trim_start_matches("http://").to_owned();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let listener = TcpListener::from_std(listener).unwrap();
        let (behaviour, watcher) = watch::channel(Behaviour::Pass);
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay(client, target.clone(), watcher.clone()));
            }
        });
        Self { url, behaviour }
    }

    pub fn set(&self, behaviour: Behaviour) {
        self.behaviour.send_replace(behaviour);
    }
}

async fn relay(
    mut client: TcpStream,
    target: String,
    behaviour: watch::Receiver<Behaviour>,
) -> io::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let ((requests, to_client), (replies, to_server)) = (client.split(), server.split());
    tokio::select! {
        ended = forward(requests, to_server, behaviour.clone(), false) => ended,
        ended = forward(replies, to_client, behaviour, true) => ended,
    }
}

async fn forward(
    mut from: tcp::ReadHalf<'_>,
    mut to: tcp::WriteHalf<'_>,
    mut behaviour: watch::Receiver<Behaviour>,
    replies: bool,
) -> io::Result<()> {
    let (mut buffer, mut lost) = (vec![0; 64 << 10], false);
    loop {
        let length = from.read(&mut buffer).await?;
        let now = *behaviour.wait_for(|now| *now != Behaviour::Pause).await.map_err(io::Error::other)?;
        let names_a_key = || buffer[..length].windows(5).any(|word| word == b"kahn/");
        match now {
            Behaviour::LoseOutcomes if replies && names_a_key() => return Ok(()),
            Behaviour::LoseReplies if replies && length > 0 => lost = true,
            // TCP doesn't carry on after a hole.
            _ if length == 0 || lost || now == Behaviour::HangUp => return Ok(()),
            _ => to.write_all(&buffer[..length]).await?,
        }
    }
}
