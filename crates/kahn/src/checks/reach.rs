//! Whether a worker can reach the store and the other workers, and run their jobs.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use kahn_client::Client;
use kahn_process::Registry;
use kahn_runtime::WorkerConfig;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::Check;
use crate::terminal::counted;

const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const BUILD_ADVICE: &str =
    "use the binary that submitted it, and --allow-programs for Python stages, commands, files or recordings";
const CALLS_AT_ONCE: usize = 64;

/// Calls the leader, and up to `most_peers` other workers.
pub(super) async fn all(worker: &WorkerConfig, registry: &Registry, most_peers: usize) -> Vec<Check> {
    let client = match Client::open_for(&worker.store, "").await {
        Ok(client) => client,
        Err(error) => return vec![Check { subject: "store", finding: Err(format!("{error:#}")) }],
    };
    let findings = [
        ("store", Ok(format!("{} answers", client.store()))),
        ("workers", check_peers(&client, worker.listen, most_peers).await),
        ("jobs", check_jobs(&client, registry)),
    ];
    findings.map(|(subject, finding)| Check { subject, finding }).into()
}

async fn check_peers(client: &Client, listen: SocketAddr, most: usize) -> Result<String, String> {
    const ADVICE: &str = "open that TCP port, or have that worker --listen on a network that this one shares";
    let Some(leader) = client.leader() else { return Ok("none is up yet".into()) };
    if listen.ip().is_loopback() && !leader.address.ip().is_loopback() {
        return Err(format!(
            "those on other machines cannot reach {}: use --listen 0.0.0.0:7400",
            listen.ip()
        ));
    }
    let overview = kahn_runtime::overview(client.store(), leader).await;
    let mut peers = overview.map_err(|error| format!("{error:#}; {ADVICE}"))?.workers;
    fastrand::shuffle(&mut peers);
    peers.truncate(most);
    let call = async |address: &String| {
        let is_reached = matches!(timeout(ANSWER_WITHIN, TcpStream::connect(address)).await, Ok(Ok(_)));
        (!is_reached).then(|| address.clone())
    };
    let calls = stream::iter(&peers).map(|peer| call(&peer.address)).buffer_unordered(CALLS_AT_ONCE);
    match &Vec::from_iter(calls.collect::<Vec<_>>().await.into_iter().flatten())[..] {
        [] => Ok(format!("{} reached", peers.len())),
        [first, others @ ..] => Err(format!(
            "{} of {} cannot be reached, such as {first}; {ADVICE}",
            1 + others.len(),
            peers.len()
        )),
    }
}

fn check_jobs(client: &Client, registry: &Registry) -> Result<String, String> {
    let jobs = Vec::from_iter(client.ledger().jobs.iter().filter(|(_, job)| !job.state.has_stopped()));
    let unfit = jobs.iter().find_map(|(name, job)| {
        let lack = job.submission.lack(|kind| Some(registry.get(kind)?.version), &registry.code())?;
        Some(format!("it cannot run `{name}`, as it {lack}; {BUILD_ADVICE}"))
    });
    unfit.map_or(Ok(format!("it has the kinds of {}", counted(jobs.len() as u64, "job"))), Err)
}
