//! A client's questions to the leader.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use kahn_protocol::control::{Answer, Control, Overview, Question, Why};
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::plan::Contact;
use kahn_store::Store;
use kahn_transport::{Credentials, End, Resumable, Streams};

use crate::gathering::fetch_recent;
use crate::links;
use crate::wire::{self, Greeting};

const PATIENCE: Duration = Duration::from_secs(5);
const PROBE_GAP: Duration = Duration::from_millis(500);
const REDIAL_PATIENCE: Duration = Duration::from_secs(30);
const REDIAL_PAUSE: Duration = Duration::from_millis(100);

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
    // Large jobs take long to plan, so it waits for as long as the leader answers other questions.
    let watch = async {
        loop {
            tokio::time::sleep(PROBE_GAP).await;
            going(store, leader).await?;
        }
    };
    let answer = tokio::select! {
        biased;
        answer = exchange(store, leader, Question::MayLeave(address)) => answer,
        failure = watch => failure,
    };
    let Answer::MayLeave(worker) = answer? else { bail!("the wrong answer came") };
    Ok(worker)
}

/// For each live worker, whether it is leaving or has just been allowed to.
pub async fn going(store: &Store, leader: Contact) -> Result<BTreeMap<SocketAddr, bool>> {
    let Answer::Going(going) = ask(store, leader, Question::Going).await? else {
        bail!("the wrong answer came")
    };
    Ok(going)
}

/// These bytes of an object of output, if it is so new that its gatherer still has them.
pub async fn recent_output(
    store: &Store,
    leader: Contact,
    object: String,
    range: Range<u64>,
) -> Option<Bytes> {
    let Ok(Answer::Gatherers(gatherers)) = ask(store, leader, Question::Gatherers(object.clone())).await
    else {
        return None;
    };
    fetch_recent(store.credentials(), gatherers, object, range).await
}

/// Has a worker hand its work over, and waits until it has exited.
pub async fn drain(store: &Store, worker: Contact) -> Result<()> {
    let outcome = see_off(worker, &store.credentials()).await;
    outcome.with_context(|| format!("the worker at {} cannot be reached", worker.address))
}

/// The link ends when the worker exits, but a firewall may end it too, so the worker is dialled again.
async fn see_off(worker: Contact, credentials: &Credentials) -> io::Result<()> {
    let dial = || open(worker, credentials);
    let mut stream = dial().await?;
    loop {
        let Err(ending) = order_drain(&stream).await;
        if ending.kind() == ErrorKind::TimedOut {
            return Err(ending);
        }
        let deadline = Instant::now() + REDIAL_PATIENCE;
        stream = loop {
            let attempt = async { io::Result::Ok((dial().await?, is_there(worker, credentials).await?)) };
            match attempt.await {
                Ok((stream, true)) => break stream,
                // Another has been started in its place, and is to stay.
                Ok((_, false)) => return Ok(()),
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Ok(()),
                // It closed the link, and its address may have gone with it, as a container's does.
                Err(_) if ending.kind() == ErrorKind::UnexpectedEof => return Ok(()),
                Err(error) if Instant::now() >= deadline => return Err(error),
                Err(_) => tokio::time::sleep(REDIAL_PAUSE).await,
            }
        };
    }
}

/// Returns how the link has ended.
async fn order_drain(mut stream: &Resumable) -> io::Result<Infallible> {
    call(stream, &Control::Drain).await?;
    loop {
        links::read(&mut stream).await?;
    }
}

async fn open(worker: Contact, credentials: &Credentials) -> io::Result<Resumable> {
    links::open(&Streams::for_client(credentials.clone()), worker).await
}

/// Sends a message, and returns the next that comes.
async fn call(stream: &Resumable, message: &Control) -> io::Result<Control> {
    links::write(stream, message);
    let flush = poll_fn(|context| stream.poll_flush(context));
    let mut reader = stream;
    tokio::try_join!(flush, links::read(&mut reader)).map(|((), reply)| reply)
}

/// Whether this very worker answers at its address. Greeted by another's id, a worker gives its own and hangs up.
async fn is_there(worker: Contact, credentials: &Credentials) -> io::Result<bool> {
    let greeting = Greeting::Shards { from: worker, to: !worker.id, end: End::random() };
    let mut stream = wire::connect(worker, credentials, greeting).await?;
    Ok(wire::read::<WorkerId>(&mut stream).await? == worker.id)
}

async fn ask(store: &Store, leader: Contact, question: Question) -> Result<Answer> {
    tokio::time::timeout(PATIENCE, exchange(store, leader, question))
        .await
        .context("no answer came: a worker may be out of reach")
        .context(LeaderGone(leader.address))?
}

async fn exchange(store: &Store, leader: Contact, question: Question) -> Result<Answer> {
    let reply = async { call(&open(leader, &store.credentials()).await?, &Control::Ask(question)).await };
    match reply.await.context(LeaderGone(leader.address))? {
        Control::Answer(answer) => answer.map_err(|error| anyhow!(error)),
        _ => Err(anyhow!("it no longer leads").context(LeaderGone(leader.address))),
    }
}
