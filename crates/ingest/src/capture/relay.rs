//! Asking the other capture through the store, while it cannot be reached.
//!
//! A question goes into a log of the job's. The answer replaces it there, or goes into an object if it has frames. While
//! the store holds that up, the other leaves signs, which take no put. So it is given up only once it has been absent
//! from a working log, or alone cannot use the store.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use kahn_journal::assembler::Rate;
use kahn_store::ReadBack;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::inbox::Inbox;
use super::peer::{Answer, GIVE_UP_AFTER, Question, Reach};
use crate::replica::{Replica, State, decode, encode};
use crate::{Complaints, Journal};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// If looks are further apart, the store may have been down for the other capture too.
pub const LONGEST_LOOK: Duration = Duration::from_millis(1500);
/// One record asks for at most so many holes.
const MOST_HOLES: usize = 16_384;

#[derive(Clone, Serialize, Deserialize)]
enum Letter {
    /// With a number that tells it from the asker's others, and how many signs the other has left.
    Asked { number: u64, questions: Vec<Question>, signs: u64 },
    /// They have no frames.
    Answered(Vec<Answer>),
    /// The answers are in this object.
    Stored { name: String, checksum: u32 },
}

#[derive(Serialize, Deserialize)]
enum Change {
    Replace(u64, Letter),
    /// For each of these askers.
    Sign(Vec<u64>),
}

/// The last of each asker.
#[derive(Default, Serialize, Deserialize)]
struct Letters(BTreeMap<u64, Letter>);

impl State for Letters {
    type Change = Change;

    fn apply(&mut self, change: Change) {
        match change {
            Change::Replace(asker, letter) => _ = self.0.insert(asker, letter),
            Change::Sign(askers) => {
                for asker in askers {
                    if let Some(Letter::Asked { signs, .. }) = self.0.get_mut(&asker) {
                        *signs += 1;
                    }
                }
            }
        }
    }
}

pub struct Relay<'a> {
    pub journal: &'a Journal,
    pub folder: &'a str,
    pub inbox: &'a Inbox,
    pub reach: &'a Reach,
    pub rate: Rate,
    /// How many bytes of each stream can wait.
    pub memory: u64,
    /// How long the other may be silent.
    pub patience: Duration,
}

impl Relay<'_> {
    /// Returns only if its log cannot be opened.
    pub async fn run(self) -> Result<()> {
        let open = || async {
            let name = format!("{}/journal/questions", self.folder);
            let log = Replica::<Letters>::open(self.journal.store.named_log(&name).await?).await?;
            log.make().await.map(|()| log)
        };
        let (log, me) = (&self.journal.troubles.persist(open).await?, crate::unique());
        match tokio::join!(repeat(|| self.ask(log, me)), repeat(|| self.answer_all(log, me))).0 {}
    }

    async fn put(&self, bytes: Bytes) -> Result<String> {
        let name = format!("{}/journal/answers/answer", self.folder);
        Ok(self.journal.store.put_unique(&name, vec![bytes], ReadBack::Soon).await?)
    }

    async fn ask(&self, log: &Replica<Letters>, me: u64) -> Result<()> {
        if !self.reach.is_failing() {
            return Ok(());
        }
        let stations = Vec::from_iter(self.inbox.lock().stations());
        let (mut questions, mut ends) = (Vec::new(), Vec::new());
        for &station in &stations {
            let mut received = self.inbox.lock();
            let (overdue, held) = (received.overdue_of(station).unwrap_or(0), received.stream_mut(station));
            let Some(positions) = held.unsettled(overdue, u64::MAX) else { continue };
            let (mut missing, most) = (held.missing(positions.clone()), MOST_HOLES.div_ceil(stations.len()));
            let end = missing.get(most).map_or(positions.end, |next| next.start);
            missing.truncate(most);
            if !missing.is_empty() {
                questions.push(Question { folder: self.folder.into(), station, missing, journalled: None });
                ends.push((station, end, overdue));
            }
        }
        if questions.is_empty() {
            return Ok(());
        }
        let letter = Letter::Asked { number: crate::unique(), questions, signs: 0 };
        log.change(|_| Ok(Some(Change::Replace(me, letter.clone())))).await?;
        let answers = self.await_answers(log, me).await;
        self.reach.note_absent(None);
        for (answer, (station, end, overdue)) in answers?.into_iter().zip(ends) {
            let end = end.min(answer.fill(self.inbox, station, overdue, self.rate));
            self.inbox.lock().stream_mut(station).settle(end);
        }
        Ok(())
    }

    async fn await_answers(&self, log: &Replica<Letters>, me: u64) -> Result<Vec<Answer>> {
        let (store, mut seen) = (&self.journal.store, 0);
        // Since when the other could have signed, and could have stored its answer.
        let (mut silent_since, mut stuck_since) = (Instant::now(), None::<Instant>);
        loop {
            let began = Instant::now();
            sleep(LOOK_EVERY).await;
            log.refresh().await?;
            let letter = log.view().state.0.get(&me).cloned();
            let signs = match letter {
                Some(Letter::Asked { signs, .. }) => signs,
                Some(Letter::Answered(answers)) => return Ok(answers),
                Some(Letter::Stored { name, checksum }) => {
                    self.reach.note_absent(None);
                    let bytes = store.get(&name).await;
                    // Nobody else reads it, and removing the job deletes it too.
                    _ = store.discard(&name).await;
                    let bytes = bytes?;
                    ensure!(crc32fast::hash(&bytes) == checksum, "{name} is damaged");
                    return decode(&bytes);
                }
                None => return Ok(Vec::new()),
            };
            if std::mem::replace(&mut seen, signs) != signs || began.elapsed() > LONGEST_LOOK {
                silent_since = Instant::now();
            }
            let is_silent = silent_since.elapsed() >= self.patience;
            let could_go_on =
                !is_silent && began.elapsed() < GIVE_UP_AFTER && self.is_half_full() && self.can_put().await;
            stuck_since = could_go_on.then(|| stuck_since.unwrap_or_else(Instant::now));
            let is_stuck = stuck_since.is_some_and(|since| since.elapsed() >= GIVE_UP_AFTER);
            self.reach.note_absent((is_silent || is_stuck).then(Instant::now));
        }
    }

    fn is_half_full(&self) -> bool {
        let received = self.inbox.lock();
        received.stations().filter_map(|it| received.stream(it)).any(|held| held.bytes() >= self.memory / 2)
    }

    async fn can_put(&self) -> bool {
        let put = async { anyhow::Ok(self.journal.store.discard(&self.put(encode(&())).await?).await?) };
        timeout(2 * GIVE_UP_AFTER, put).await.is_ok_and(|outcome| outcome.is_ok())
    }

    /// By asker, each with its number. The job may have other captures, of other stations.
    fn open_letters(&self, Letters(all): &Letters, me: u64) -> BTreeMap<u64, (u64, Vec<Question>)> {
        let is_captured = |question: &Question| self.inbox.lock().stream(question.station).is_some();
        let open = |(&asker, letter): (&u64, &Letter)| match letter {
            Letter::Asked { number, questions, .. } if asker != me && questions.iter().all(is_captured) => {
                Some((asker, (*number, questions.clone())))
            }
            _ => None,
        };
        all.iter().filter_map(open).collect()
    }

    async fn answer_all(&self, log: &Replica<Letters>, me: u64) -> Result<()> {
        log.refresh().await?;
        let open = self.open_letters(&log.view().state, me);
        for (asker, (number, questions)) in open {
            let answers =
                questions.iter().map(|it| it.answer(self.inbox, self.folder)).collect::<Result<_>>()?;
            // One that restarts meanwhile asks under another number, and must not take this capture for dead.
            let sign = |letters: &Letters| {
                Ok(Some(Change::Sign(self.open_letters(letters, me).into_keys().collect())))
            };
            let signs = repeat(|| log.change(sign));
            let letter = tokio::select! {
                letter = self.enclose(answers) => letter?,
                never = signs => match never {},
            };
            let decide = |Letters(all): &Letters| {
                let is_open =
                    matches!(all.get(&asker), Some(Letter::Asked { number: open, .. }) if *open == number);
                Ok(is_open.then(|| Change::Replace(asker, letter.clone())))
            };
            log.change(decide).await?;
        }
        Ok(())
    }

    async fn enclose(&self, answers: Vec<Answer>) -> Result<Letter> {
        if answers.iter().all(|it| it.frames.is_empty()) {
            return Ok(Letter::Answered(answers));
        }
        let bytes = encode(&answers);
        let name = self.journal.troubles.persist(|| self.put(bytes.clone())).await?;
        Ok(Letter::Stored { name, checksum: crc32fast::hash(&bytes) })
    }
}

async fn repeat<Work: Future<Output = Result<()>>>(work: impl Fn() -> Work) -> Infallible {
    let mut complaints = Complaints::default();
    loop {
        sleep(LOOK_EVERY).await;
        if let Err(error) = work().await {
            complaints.make(format_args!("cannot reach the other capture through the store: {error:#}"));
        }
    }
}
