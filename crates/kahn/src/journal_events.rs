//! Telling a job of its journal's troubles: an event as each begins, and a note in the log while it lasts.

use std::collections::BTreeMap;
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

/// The usual cause of a capture's gaps.
pub const NO_PACKETS: &str = "no packets came for that time";

/// Gives `capturing`'s losses to the job as events, which get rarer while losses go on.
pub async fn with_gap_events<T>(
    client: &Client,
    (job, sources): (&str, &[String]),
    journal: &Journal,
    capturing: impl Future<Output = T>,
) -> T {
    let (losses, done) = (journal.losses(), Notify::new());
    let report = async {
        let (mut client, mut rest, mut is_done) = (client.clone(), FIRST_GAP_EVENT_AFTER, false);
        while !is_done {
            let gather = async {
                if timeout(rest, losses.wait()).await.is_err() {
                    // A peer may have died before it told of its gaps.
                    timeout(LONGEST_REST, losses.wait()).await.ok();
                    rest = FIRST_GAP_EVENT_AFTER;
                }
                sleep(rest).await;
                rest = LONGEST_REST.min(2 * rest);
            };
            tokio::select! {
                () = gather => {}
                () = done.notified() => is_done = true,
            }
            report_gaps(&mut client, (job, sources), journal, NO_PACKETS).await;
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

/// An event counts the gaps that the journal has and that no event has yet, whoever wrote them.
pub async fn report_gaps(
    client: &mut Client,
    (name, sources): (&str, &[String]),
    journal: &Journal,
    usual_cause: &str,
) {
    let Ok(job) = client.job(name) else { return };
    let Losses { dropped_packets, cause, .. } = journal.losses().take().unwrap_or_default();
    let cause = cause.unwrap_or_else(|| usual_cause.into());
    let progress = journal.stored_progress(&job.submission.folder).await.unwrap_or_default();
    if dropped_packets == 0 && progress.values().all(|progress| progress.gap_bytes == 0) {
        return;
    }
    let is_first = |client: &Client| {
        client.job(name).is_ok_and(|job| !sources.iter().any(|source| job.gaps_told.contains_key(source)))
    };
    // Logs of format 4 have events, but no count of what they told.
    let mut uncounted = 0;
    if is_first(client) && progress.values().any(|progress| progress.gap_bytes > 0) {
        let count = |event: &Event| {
            if let EventKind::Gap { sources: named, gap_bytes, .. } = &event.kind {
                uncounted += gap_bytes * u64::from(named.iter().any(|source| sources.contains(source)));
            }
            Ok(())
        };
        // A damaged chapter must not keep later gaps untold.
        client.read_events(job, &mut Default::default(), count).await.ok();
    }
    let decide = |client: &Client| {
        let (before, mut told, mut gap_bytes) = (&client.job(name).ok()?.gaps_told, BTreeMap::new(), 0u64);
        for source in sources {
            let lost = progress.get(source).map_or(0, |progress| progress.gap_bytes);
            if let more @ 1.. = lost.saturating_sub(before.get(source).copied().unwrap_or(0)) {
                gap_bytes += more;
                told.insert(source.clone(), lost);
            }
        }
        let gap_bytes = gap_bytes.saturating_sub(if is_first(client) { uncounted } else { 0 });
        let (sources, ranges, cause) = (told.keys().cloned().collect(), BTreeMap::new(), cause.clone());
        let kind = EventKind::Gap { sources, gap_bytes, ranges, dropped_packets, cause };
        (gap_bytes + dropped_packets > 0).then(|| JobChange::ReportGaps(Event { time: now(), kind }, told))
    };
    commit(client, name, decide).await;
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
    let kind = EventKind::Stall { chain: vec![source.into()], cause: cause.into(), waits: vec![] };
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
        .append(|client| Ok(decide(client).map(|change| Change::Job(job.into(), change))))
        .await
        .is_err()
    {
        sleep(backoff.pause()).await;
    }
}
