//! Turning a journal's troubles into events of its job.

use std::pin::pin;
use std::time::{Duration, SystemTime};

use kahn_client::Client;
use kahn_client::ledger::{Change, Event, EventKind, JobChange};
use kahn_ingest::Journal;

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How long an event may keep a command that has done its work.
const LINGER: Duration = Duration::from_secs(2);

/// Does `writing`, which writes `source` to the journal, and logs a `stall` whenever that is held up.
pub async fn with_stall_events<T>(
    client: &Client,
    (job, source): (&str, &str),
    journal: &Journal,
    writing: impl Future<Output = T>,
) -> T {
    let (mut writing, mut troubles) = (pin!(writing), journal.troubles());
    loop {
        tokio::select! {
            outcome = &mut writing => return outcome,
            Ok(()) = troubles.changed() => {}
        }
        let kind = EventKind::Stall {
            chain: vec![source.into()],
            cause: troubles.borrow_and_update().clone(),
            waits: vec![],
        };
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let change = Change::Job(job.into(), JobChange::Report(Event { time, kind }));
        // The log may be on the disk that is full, and then takes the event once there is room.
        let mut logging = pin!(async {
            let mut client = client.clone();
            while client.commit(|_| Ok(Some(change.clone()))).await.is_err() {
                tokio::time::sleep(RETRY_AFTER).await;
            }
        });
        tokio::select! {
            () = &mut logging => {}
            outcome = &mut writing => {
                tokio::time::timeout(LINGER, logging).await.ok();
                return outcome;
            }
        }
    }
}
