//! The `--http` flag, with which a command keeps a `kahn watch` running beside it.

use std::net::{SocketAddr, TcpListener};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use rustix::process::{Pid, Signal, kill_process};

use super::watch::{HANDED_TOKEN, TokenFile, parse_address};

/// A server that ends is started again after this long at most.
const POLL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Http {
    /// Also serve the web page and Prometheus metrics: PORT for this machine only, or HOST:PORT
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    http: Option<SocketAddr>,
    #[command(flatten)]
    token: TokenFile,
}

impl Http {
    /// Starts the server, if one is wanted. It is a process of its own, so that no viewer can take a worker's
    /// memory or hold up its threads.
    pub fn start(&self, store: &str) -> Result<Option<Server>> {
        let Some(address) = self.http else { return Ok(None) };
        let (listener, token) = self.token.listen(address)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["watch", &format!("--store={store}"), &format!("--parent={}", std::process::id())]);
        command.env_remove(HANDED_TOKEN).envs(token.map(|token| (HANDED_TOKEN, token)));
        let (ending, signals) = mpsc::channel();
        let keeper =
            thread::Builder::new().name("server".into()).spawn(|| keep(command, listener, signals))?;
        Ok(Some(Server { ending, keeper: Some(keeper) }))
    }
}

/// Keeps a server running until a signal comes for it. The socket stays open meanwhile, so a page only waits.
fn keep(mut command: Command, listener: TcpListener, signals: mpsc::Receiver<Signal>) {
    command.stdin(OwnedFd::from(listener)).process_group(0);
    let mut server = command.spawn();
    let signal = loop {
        match signals.recv_timeout(POLL) {
            Err(RecvTimeoutError::Timeout) => {}
            signal => break signal.unwrap_or(Signal::KILL),
        }
        match server.as_mut().map(|server| server.try_wait()) {
            Ok(Ok(Some(status))) => tracing::warn!("the web server has ended ({status}), and starts again"),
            Err(error) => tracing::warn!("the web server cannot be started: {error}"),
            Ok(_) => continue,
        }
        server = command.spawn();
    };
    if let Ok(mut server) = server {
        _ = kill_process(Pid::from_child(&server), signal);
        _ = server.wait();
    }
}

/// The server's process, which ends when this is dropped.
pub struct Server {
    ending: mpsc::Sender<Signal>,
    keeper: Option<JoinHandle<()>>,
}

impl Server {
    /// Ends it once any page that is open has had time to show how things stand.
    pub fn close(self) {
        _ = self.ending.send(Signal::TERM);
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.ending.send(Signal::KILL);
        _ = self.keeper.take().map(JoinHandle::join);
    }
}
