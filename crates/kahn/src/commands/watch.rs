//! `watch`: the server of the web page and the metrics.

use std::io::{self, Read};
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use kahn_client::bad_input;
use kahn_process::Registry;
use kahn_watch::Access;
use tokio::signal::unix::{SignalKind, signal};

use super::StoreArgument;
use crate::address;
use crate::local_workers::die_with;
use crate::terminal::note;

const LONGEST_TOKEN_FILE: u64 = 1024;

#[derive(Args)]
pub struct Watch {
    #[command(flatten)]
    store: StoreArgument,
    /// Where to serve: PORT for this machine only, or HOST:PORT. Port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7700", value_parser = parse_address)]
    http: SocketAddr,
    #[command(flatten)]
    token: TokenFile,
    /// Serve the socket that is standard input, and die with this process
    #[arg(long, value_name = "PID", hide = true)]
    parent: Option<i32>,
}

impl Watch {
    pub async fn run(self, registry: &Registry) -> Result<()> {
        let (listener, token) = match self.parent {
            Some(parent) => {
                die_with(parent)?;
                (io::stdin().as_fd().try_clone_to_owned()?.into(), std::env::var(HANDED_TOKEN).ok())
            }
            None => {
                // A mistyped store would otherwise be made, and shown as an empty cluster.
                self.store.open().await?;
                self.token.listen(self.http)?
            }
        };
        let access = Access::new(listener.local_addr()?, token.as_deref())?;
        listener.set_nonblocking(true)?;
        let mut terminations = self.parent.map(|_| signal(SignalKind::terminate())).transpose()?;
        let closing = async {
            match &mut terminations {
                Some(terminations) => terminations.recv().await,
                None => std::future::pending().await,
            }
        };
        kahn_watch::serve(listener.try_into()?, access, &self.store.location, registry, closing).await
    }
}

/// How a child gets the token, whose file may be a pipe that can be read only once.
pub const HANDED_TOKEN: &str = "KAHN_HANDED_TOKEN";

#[derive(Args)]
pub struct TokenFile {
    /// A file with the token that viewers must give. Without one, only you and root can look, and only on loopback
    #[arg(long, value_name = "FILE", env = "KAHN_TOKEN_FILE")]
    token_file: Option<PathBuf>,
}

impl TokenFile {
    /// Listens, if the token allows that address. Returns the token too.
    pub fn listen(&self, address: SocketAddr) -> Result<(TcpListener, Option<String>)> {
        let token = self.read().map_err(bad_input)?;
        Access::new(address, token.as_deref()).map_err(bad_input)?;
        let listener = TcpListener::bind(address);
        let listener = listener.map_err(|error| bad_input(format!("cannot serve on {address}: {error}")))?;
        note(format!("watch at http://{}/", listener.local_addr()?));
        if !address.ip().is_loopback() {
            note(
                "the token travels unencrypted: on a network that others can read, use an SSH tunnel or a TLS proxy",
            );
        }
        Ok((listener, token))
    }

    fn read(&self) -> Result<Option<String>> {
        let Some(path) = &self.token_file else { return Ok(None) };
        let text =
            std::fs::File::open(path).and_then(|file| io::read_to_string(file.take(LONGEST_TOKEN_FILE + 1)));
        let text = text.with_context(|| format!("cannot read the token in {}", path.display()))?;
        anyhow::ensure!(
            text.len() as u64 <= LONGEST_TOKEN_FILE,
            "{} is too long for a token",
            path.display()
        );
        Ok(Some(text))
    }
}

pub fn parse_address(text: &str) -> Result<SocketAddr, address::Fault> {
    if let Ok(port) = text.parse::<u16>() {
        return Ok(([127, 0, 0, 1], port).into());
    }
    address::socket(text).map_err(|fault| match fault {
        address::Fault::Malformed(message) => address::Fault::Malformed(format!("{message} or PORT")),
        other => other,
    })
}
