//! Telling a job of its journal's troubles: an event as each begins, and a note in the log while it lasts.

use std::pin::pin;
use std::time::{Duration, SystemTime};

use kahn_client::Client;
use kahn_client::ledger::{Change, Event, EventKind, JobChange, JournalTrouble};
use kahn_ingest::{Journal, Losses, Trouble};
use kahn_retry::Backoff;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

/// The leader drops a note that is not renewed, since its writer may have died.
const RENEW_AFTER: Duration = Duration::from_secs(2);
const FIRST_GAP_EVENT_AFTER: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(120);
/// How long a report may keep a command that has done its work.
const LINGER: Duration = Duration::from_secs(2);

/// Gives `capturing`'s losses to the job as events, which get rarer while losses go on.
pub async fn with_gap_events<T>(
    client: &Client,
    job: &str,
    journal: &Journal,
    capturing: impl Future<Output = T>,
) -> T {
    let (losses, done) = (journal.losses(), Notify::new());
    let report = async {
        let (mut client, mut rest, mut is_done) = (client.clone(), FIRST_GAP_EVENT_AFTER, false);
        while !is_done {
            let gather = async {
                if timeout(rest, losses.wait()).await.is_err() {
                    losses.wait().await;
                    rest = FIRST_GAP_EVENT_AFTER;
                }
                sleep(rest).await;
                rest = LONGEST_REST.min(2 * rest);
            };
            tokio::select! {
                () = gather => {}
                () = done.notified() => is_done = true,
            }
            let Some(Losses { sources, gap_bytes, dropped_packets, cause }) = losses.take() else { continue };
            let cause = cause.unwrap_or_else(|| "no packets came for that time".into());
            let kind = EventKind::Gap {
                sources: Vec::from_iter(sources),
                gap_bytes,
                ranges: Default::default(),
                dropped_packets,
                cause,
            };
            let event = Event { time: now(), kind };
            commit(&mut client, job, |_| Some(JobChange::Report(event.clone()))).await;
        }
    };
    let mut report = pin!(report);
    let outcome = tokio::select! {
        outcome = capturing => outcome,
        () = &mut report => unreachable!("it ends only when told"),
    };
    done.notify_one();
    timeout(LINGER, report).await.ok();
    outcome
}

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// Does `writing`, which writes `source` to the journal, and tells the job whenever that is held up.
pub async fn with_stall_events<T>(
    client: &Client,
    (job, source): (&str, &str),
    journal: &Journal,
    writing: impl Future<Output = T>,
) -> T {
    let (mut writing, mut troubles) = (pin!(writing), journal.troubles());
    loop {
        let cause = tokio::select! {
            outcome = &mut writing => return outcome,
            Ok(trouble) = troubles.wait_for(|trouble| trouble.cause().is_some()) => {
                trouble.cause().unwrap_or_default().to_owned()
            }
        };
        let mut reporting = pin!(report(client.clone(), (job, source), cause, &mut troubles));
        tokio::select! {
            () = &mut reporting => {}
            outcome = &mut writing => {
                timeout(LINGER, reporting).await.ok();
                return outcome;
            }
        }
    }
}

/// Returns once the trouble is over, and the log says so.
async fn report(
    mut client: Client,
    (job, source): (&str, &str),
    cause: String,
    troubles: &mut watch::Receiver<Trouble>,
) {
    let note_in = |client: &Client| client.job(job).ok().and_then(|job| job.journal_trouble.clone());
    let kind = EventKind::Stall { chain: vec![source.into()], cause, waits: vec![] };
    let event = Event { time: now(), kind };
    commit(&mut client, job, |_| Some(JobChange::Report(event.clone()))).await;

    let cause_in = |troubles: &watch::Receiver<Trouble>| troubles.borrow().cause().map(str::to_owned);
    while let Some(cause) = cause_in(troubles) {
        let (last, note) = (note_in(&client), JournalTrouble { source: source.into(), cause, time: now() });
        // A job has one note, which one of a hundred writers is enough to renew.
        let is_due = |client: &Client| note_in(client).is_none_or(|note| Some(note) == last);
        commit(&mut client, job, |client| {
            is_due(client).then(|| JobChange::JournalTrouble(Some(note.clone())))
        })
        .await;
        timeout(RENEW_AFTER, troubles.wait_for(|trouble| trouble.cause().is_none())).await.ok();
    }
    let is_own = |client: &Client| note_in(client).is_some_and(|note| note.source == source);
    commit(&mut client, job, |client| is_own(client).then_some(JobChange::JournalTrouble(None))).await;
}

/// The log may be on the disk that is full, and then takes the change once there is room.
async fn commit(client: &mut Client, job: &str, decide: impl Fn(&Client) -> Option<JobChange>) {
    let mut backoff = Backoff::default();
    while client
        .commit(|client| Ok(decide(client).map(|change| Change::Job(job.into(), change))))
        .await
        .is_err()
    {
        sleep(backoff.pause()).await;
    }
}
