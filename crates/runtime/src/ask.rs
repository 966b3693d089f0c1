//! A client's questions to the leader.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use kahn_protocol::control::{Answer, Control, Overview, Question, Why};
use kahn_protocol::plan::Contact;
use kahn_store::Store;

use crate::links;
use crate::wire::{self, Greeting};

const PATIENCE: Duration = Duration::from_secs(5);

/// The worker that was asked is not there or doesn't lead. The log may soon name another.
#[derive(Debug, thiserror::Error)]
#[error("the leader at {0} cannot be reached")]
pub struct LeaderGone(SocketAddr);

/// The live workers, and the counters of the running jobs.
pub async fn overview(store: &Store, leader: Contact) -> Result<Overview> {
    let Answer::Overview(overview) = ask(store, leader, Question::Overview).await? else {
        bail!("the wrong answer came")
    };
    Ok(overview)
}

/// The chain of waits from a process now.
pub async fn why(store: &Store, leader: Contact, job: &str, process: &str) -> Result<Why> {
    let question = Question::Why { job: job.to_owned(), process: process.to_owned() };
    let Answer::Why(why) = ask(store, leader, question).await? else { bail!("the wrong answer came") };
    Ok(why)
}

/// The worker at this address, or an error if some job could not go on without it.
pub async fn may_leave(store: &Store, leader: Contact, address: SocketAddr) -> Result<Option<Contact>> {
    let Answer::MayLeave(worker) = ask(store, leader, Question::MayLeave(address)).await? else {
        bail!("the wrong answer came")
    };
    Ok(worker)
}

/// For each live worker, whether it is leaving or has just been allowed to.
pub async fn going(store: &Store, leader: Contact) -> Result<BTreeMap<SocketAddr, bool>> {
    let Answer::Going(going) = ask(store, leader, Question::Going).await? else {
        bail!("the wrong answer came")
    };
    Ok(going)
}

/// Has a worker hand its work over, and waits until it has exited.
pub async fn drain(store: &Store, worker: Contact) -> Result<()> {
    let exchange = async {
        let mut stream = wire::connect(worker, &store.credentials(), Greeting::Control).await?;
        links::write(&mut stream, &Control::Drain).await?;
        match links::read(&mut stream).await {
            Err(error) if error.kind() == ErrorKind::TimedOut => Err(error),
            _ => Ok(()),
        }
    };
    exchange.await.with_context(|| format!("the worker at {} cannot be reached", worker.address))
}

async fn ask(store: &Store, leader: Contact, question: Question) -> Result<Answer> {
    let exchange = async {
        let mut stream = wire::connect(leader, &store.credentials(), Greeting::Control).await?;
        links::write(&mut stream, &Control::Ask(question)).await?;
        links::read(&mut stream).await
    };
    let reply = tokio::time::timeout(PATIENCE, exchange)
        .await
        .context("no answer came: a worker may be out of reach")
        .context(LeaderGone(leader.address))?;
    match reply.context(LeaderGone(leader.address))? {
        Control::Answer(answer) => answer.map_err(|error| anyhow!(error)),
        _ => Err(anyhow!("it no longer leads").context(LeaderGone(leader.address))),
    }
}
