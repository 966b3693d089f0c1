//! Running a job's [`View`]s, for all viewers at once.

mod lines;
mod tails;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use axum::body::Bytes;
use kahn_client::Client;
use kahn_network::{Network, stage_of};
use kahn_process::Registry;
use kahn_process::engine::guarded;
use kahn_process::view::{Figure, Saved, View, Weight};
use kahn_protocol::ledger::Job;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use self::tails::Tails;
use crate::Timetable;

/// Each look costs the store a few calls, and a sink's end moves on little in this time.
const FRESH_FOR: Duration = Duration::from_secs(4);
/// Older alarms no longer say how the data is.
const ALARMS_LAST: Duration = Duration::from_secs(30);
const MOST_VIEWS: usize = 16;

/// The views of one job's processes.
pub struct Views {
    /// Each with its process's name.
    views: Vec<(String, Box<dyn View>)>,
    /// How many more the network has.
    left_out: usize,
    timetable: Arc<Timetable>,
    /// Views take turns, so a slow one never has more than one thread.
    memory: Arc<tokio::sync::Mutex<Memory>>,
    /// With when they were looked for.
    alarms: Mutex<Option<(Instant, Alarms)>>,
}

/// What a job's views make of its data.
#[derive(Clone, Debug, Default)]
pub struct Alarms {
    /// What is wrong with it.
    pub raised: Vec<String>,
    /// Why some views could not tell.
    pub errors: Vec<String>,
    /// How much of it has weight, by the first view that says.
    pub weight: Option<Weight>,
}

#[derive(Default)]
struct Memory {
    tails: Tails,
    /// Each as JSON, by choice and by whether the job had stopped.
    sights: BTreeMap<(String, bool), (Instant, Bytes)>,
}

/// What the page is sent.
#[derive(Default, Serialize)]
struct Sight {
    figures: Vec<Figure>,
    choices: Vec<String>,
    /// The errors of views that drew nothing.
    troubles: Vec<String>,
}

impl Views {
    /// Returns `None` if the network has no view that this build knows.
    pub fn of(network: &Network, registry: &Registry) -> Option<Arc<Self>> {
        let mut all = network.processes.iter().filter_map(|process| {
            let view = match process.kind == "sink" && lines::SINKS.contains(&&*stage_of(&process.name)) {
                true => Box::new(lines::Lines),
                false => registry.view(&process.kind)?(&process.params).ok()?,
            };
            Some((process.name.clone(), view))
        });
        let (views, (memory, alarms)) = (Vec::from_iter(all.by_ref().take(MOST_VIEWS)), Default::default());
        let timetable = Arc::new(Timetable::of(network, &views));
        (!views.is_empty())
            .then(|| Arc::new(Self { views, left_out: all.count(), timetable, memory, alarms }))
    }

    /// When they expect the job's output.
    pub fn timetable(&self) -> Arc<Timetable> {
        self.timetable.clone()
    }

    /// The alarms as [`Views::read_alarms`] last found them, if that was lately.
    pub fn known_alarms(&self) -> Option<Alarms> {
        self.alarms_within(ALARMS_LAST)
    }

    fn alarms_within(&self, age: Duration) -> Option<Alarms> {
        let known = self.alarms.lock().expect("nothing panics with it");
        known.as_ref().filter(|(at, _)| at.elapsed() < age).map(|(_, alarms)| alarms.clone())
    }

    /// Looks for alarms, unless that has just been done.
    pub async fn read_alarms(self: &Arc<Self>, client: &Arc<Client>, job: &Arc<Job>) -> Result<()> {
        let (views, client, job) = (self.clone(), client.clone(), job.clone());
        self.in_turn(move |memory| {
            if views.alarms_within(FRESH_FOR).is_none() {
                let mut alarms = Alarms::default();
                // What one of the two finds stands, though the other fails.
                let ask = |view: &dyn View, saved: &mut dyn Saved| {
                    let raised = view.alarms(saved).map(|raised| alarms.raised.extend(raised));
                    let weight = view.weight(saved).map(|it| alarms.weight = alarms.weight.take().or(it));
                    raised.and(weight)
                };
                let errors =
                    views.each(&mut memory.tails, &client, &job, ask).into_iter().filter_map(Result::err);
                alarms.errors.extend(errors.map(|error| format!("{error:#}")));
                *views.alarms.lock().expect("nothing panics with it") = Some((Instant::now(), alarms));
            }
        })
        .await
    }

    /// The figures, as JSON. A view that doesn't offer the choice draws its first.
    pub(crate) async fn sight(
        self: &Arc<Self>,
        client: &Arc<Client>,
        job: &Arc<Job>,
        choice: String,
    ) -> Result<Bytes> {
        let (views, client, job) = (self.clone(), client.clone(), job.clone());
        self.in_turn(move |Memory { tails, sights, .. }| {
            let mut sight = Sight::default();
            sight.choices.extend(views.views.iter().flat_map(|(_, view)| view.choices()));
            let choice = if sight.choices.contains(&choice) { choice } else { String::new() };
            sights.retain(|_, (drawn_at, _)| drawn_at.elapsed() < FRESH_FOR);
            let (_, sight) =
                sights.entry((choice, job.state.has_stopped())).or_insert_with_key(|(choice, _)| {
                    let draw = |view: &dyn View, saved: &mut dyn Saved| {
                        view.figures(
                            saved,
                            view.choices().iter().position(|name| name == choice).unwrap_or(0),
                        )
                    };
                    for drawn in views.each(tails, &client, &job, draw) {
                        match drawn {
                            Ok(figures) => sight.figures.extend(figures),
                            Err(error) => sight.troubles.push(format!("{error:#}")),
                        }
                    }
                    (Instant::now(), serde_json::to_vec(&sight).expect("figures are JSON").into())
                });
            sight.clone()
        })
        .await
    }

    fn each<T>(
        &self,
        tails: &mut Tails,
        client: &Arc<Client>,
        job: &Arc<Job>,
        mut ask: impl FnMut(&dyn View, &mut dyn Saved) -> Result<T>,
    ) -> Vec<Result<T>> {
        let ask = |(process, view): &(String, Box<dyn View>)| {
            guarded(|| ask(&**view, &mut tails.reader(client, job, process)))
                .with_context(|| format!("the view of `{process}`"))
        };
        let count = MOST_VIEWS + self.left_out;
        let rest = (self.left_out > 0)
            .then(|| Err(anyhow!("only the first {MOST_VIEWS} of its {count} views are read")));
        self.views.iter().map(ask).chain(rest).collect()
    }

    /// The work goes on even if the caller gives up. Its thread has no name, so a panic there ends only it.
    async fn in_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Memory) -> T + Send + 'static,
    ) -> Result<T> {
        let (mut memory, runtime) = (self.memory.clone().lock_owned().await, Handle::current());
        let (done, outcome) = oneshot::channel();
        std::thread::Builder::new().spawn(move || {
            let _entered = runtime.enter();
            _ = done.send(work(&mut memory));
        })?;
        outcome.await.ok().context("a view has panicked; the server's log says where")
    }
}
