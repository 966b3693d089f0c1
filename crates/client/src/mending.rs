//! Giving a job another network or other code, and having it go on from where it is.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::{Either, select};
use futures_util::{StreamExt, TryStreamExt, stream};
use kahn_network::{Graph, Network, ProcessId};
use kahn_process::{FileSum, Registry};
use kahn_protocol::checkpoint::{self, PieceEntry, Snapshot, twin_of};
use kahn_protocol::ledger::{Change, Checkpoint, Job, JobChange, JobState, Submission};
use kahn_protocol::limits::LONGEST_PAUSE;
use kahn_protocol::mend::{Carried, Difference, Packer, Unaligned, Version, is_put_back};
use tokio::time::timeout;

use crate::jobs::{lockstep_for, spell_as};
use crate::{Client, bad_input};

const READS_AT_ONCE: usize = 64;
const COPIES_AT_ONCE: usize = 16;
/// The job may be standing still meanwhile.
const COPYING_TIME: Duration = Duration::from_secs(10);

/// The user's word on what a mend cannot decide. Each names processes or stages.
#[derive(Clone, Debug, Default)]
pub struct Consent {
    /// These start from their first state.
    pub afresh: Vec<String>,
    /// These keep their states, even if a stream is dealt to other parts than before.
    pub keep_state: Vec<String>,
    /// These sinks of a user's own start from their first state, and clear their destinations.
    pub clear: Vec<String>,
}

/// Where the new network goes on.
#[derive(Default)]
struct Outset {
    checkpoint: Option<Checkpoint>,
    offsets_in_files: BTreeMap<String, u64>,
}

impl Client {
    /// Has the job of this network's name go on with it, and with this build's kinds. Processes keep their state, but for
    /// those named in `afresh`. If that fails, the job goes on or stays stopped as before.
    pub async fn mend(&mut self, network: &Network, afresh: &[String], registry: &Registry) -> Result<()> {
        self.mend_keeping(network, afresh, &[], registry).await
    }

    /// The same, and those named in `still_right` keep their states even if a stream is dealt to other parts than before.
    pub async fn mend_keeping(
        &mut self,
        network: &Network,
        afresh: &[String],
        still_right: &[String],
        registry: &Registry,
    ) -> Result<()> {
        let consent = Consent { afresh: afresh.into(), keep_state: still_right.into(), clear: vec![] };
        self.mend_with(network, &consent, registry).await
    }

    /// The same, with all that a user may consent to.
    pub async fn mend_with(
        &mut self,
        network: &Network,
        consent: &Consent,
        registry: &Registry,
    ) -> Result<()> {
        let consent = &Consent { afresh: [&consent.afresh[..], &consent.clear].concat(), ..consent.clone() };
        let (name, afresh) = (&network.name, &consent.afresh);
        self.refresh().await?;
        let job = self.job(name)?.clone();
        let is_afresh = |process: &str| Difference::is_named(afresh, process);
        let earlier = self.network(&job).await?;
        let network = network.with_pins_of(&earlier, is_afresh, registry).map_err(|why| {
            bad_input(format!(
                "job `{name}` cannot be mended: {why:#}\nto read this file from its beginning, add --afresh with that process"
            ))
        })?;
        let bad_file = |why| bad_input(format!("{why:#}"));
        let network = network.with_pinned_files(registry).map_err(bad_file)?.unwrap_or(network);
        let kept = earlier.processes.iter().filter(|process| !is_afresh(&process.name));
        // An earlier release's files are summed now.
        let summed = kept.clone().filter(|process| process.params.contains_key(FileSum::PARAMETER));
        let mut network = network.with_file_sums(summed, registry).map_err(bad_file)?.unwrap_or(network);
        network.lockstep = lockstep_for(&job, &network)?;
        let before = BTreeMap::from_iter(kept.clone().map(|it| ((&it.name, &it.kind), &it.params)));
        for process in &mut network.processes {
            if let Some(old) = before.get(&(&process.name, &process.kind)) {
                registry.bequeath(&process.kind, old, &mut process.params);
            }
        }
        spell_as(kept, &mut network, registry);
        let (old, json) = (&job.submission, Bytes::from(network.to_json()));
        let graph = network.resolve(registry).map_err(bad_input)?;
        let folder = format!("{}/mends/{:016x}", old.folder, fastrand::u64(..));
        let mut new = Submission::new(folder, &network, &json, &graph, registry);
        if old.has_the_sums_of(&new)
            && afresh.is_empty()
            && !(0..).zip(&graph.processes).any(|(id, process)| is_put_back(&job, id, process))
            && self.read_extent(&old.network).await? == json
        {
            return Ok(());
        }
        let objects = [new.attach_graph(&graph), (new.network.object.clone(), json)];
        (new.folder, new.can_stop, new.can_set) = (old.folder.clone(), old.can_stop, old.can_set);
        let old_graph = self.graph(&job, registry).await?;
        let versions =
            [Version { graph: &old_graph, submission: old }, Version { graph: &graph, submission: &new }];
        let mut has_asked = false;
        let mended = self.hand_over(versions, (consent, registry), objects, &mut has_asked).await;
        if mended.is_err() && has_asked {
            let resume = Change::Job(name.clone(), JobChange::EndPause);
            self.change_job(name, |job| Ok(job.pause.as_ref().map(|_| resume.clone()))).await?;
        }
        mended
    }

    /// Promises to start workers for a job as it is, if a mend asks that to come to a stand.
    pub fn offer_workers(&mut self) {
        self.offers_workers = true;
    }

    async fn graph(&self, job: &Job, registry: &Registry) -> Result<Graph> {
        if let Some(mut graph) = self.stored_graph(job).await? {
            // Earlier releases stored no types.
            if graph.channels.iter().all(|channel| channel.element.is_none())
                && let Ok(again) = job.submission.resolve(&self.network(job).await?, registry)
                && again.channels.len() == graph.channels.len()
            {
                graph.channels.iter_mut().zip(again.channels).for_each(|(own, it)| own.element = it.element);
            }
            return Ok(graph);
        }
        job.submission
            .resolve(&self.network(job).await?, registry)
            .map_err(|why| bad_input(format!("{why:#}")))
    }

    async fn hand_over(
        &mut self,
        versions: [Version<'_>; 2],
        (consent, registry): (&Consent, &Registry),
        objects: [(String, Bytes); 2],
        has_asked: &mut bool,
    ) -> Result<()> {
        let name = &versions[1].graph.name;
        let refuse = |why: anyhow::Error| bad_input(format!("job `{name}` cannot be mended: {why:#}"));
        let (until, mut objects) = (Instant::now() + Duration::from_nanos(LONGEST_PAUSE), Vec::from(objects));
        loop {
            let job = self.job(name)?.clone();
            if job.state.is_final() || job.submission.network != versions[0].submission.network {
                return Err(refuse(anyhow::anyhow!("it has ended, or has just been given another network")));
            }
            let mut difference =
                Difference::new(&job, versions, &consent.afresh, registry).map_err(refuse)?;
            difference.is_in_copy =
                self.store.has_inherited(&job.submission.folder) && !self.store.is_restored();
            difference.keep_states(&consent.keep_state).map_err(refuse)?;
            difference.clear_outputs(&consent.clear).map_err(refuse)?;
            for object in std::mem::take(&mut objects) {
                self.put(object).await?;
            }
            let can_run =
                !job.state.has_stopped() && (self.leader().is_some() || self.offers_workers && *has_asked);
            let is_ready = job.pause.as_ref().is_some_and(|pause| pause.is_ready);
            let is_moving = can_run && !is_ready && (*has_asked || job.state == JobState::Running);
            let carried =
                if is_moving { None } else { self.carry_while_current(name, &job, &difference).await? };
            // Whatever was read or decided counts only if the job has not moved since.
            let footing = |job: &Job| {
                let checkpoint = job.checkpoint.as_ref().map(|last| (last.run, last.number));
                kahn_protocol::ledger::encode(&(
                    checkpoint,
                    &job.sinks,
                    &job.settings,
                    &job.stopping,
                    &job.submission.network,
                ))
            };
            match carried {
                Some(Ok(Outset { checkpoint, offsets_in_files })) => {
                    let mend = |job: &Job| {
                        let mut mend = difference.record(job, checkpoint.clone());
                        mend.seam.sinks.extend(offsets_in_files.clone());
                        JobChange::Mend(mend.into())
                    };
                    let is_same = |now: &Job| {
                        footing(now) == footing(&job)
                            && now.last_run() == job.last_run()
                            && !now.state.is_final()
                    };
                    let decide = |now: &Job| Ok(is_same(now).then(|| Change::Job(name.clone(), mend(now))));
                    if self.try_to_change_job(name, decide).await? {
                        return Ok(());
                    }
                }
                Some(Err(why)) if !why.is::<Unaligned>() || is_ready => {
                    self.refresh().await?;
                    if footing(self.job(name)?) == footing(&job) {
                        return Err(refuse(why));
                    }
                }
                Some(Err(_)) if !can_run && !job.state.has_stopped() && self.has_leader().await? => {}
                // It runs once more, only to come to a stand.
                Some(Err(_))
                    if job.state.has_stopped()
                        && !*has_asked
                        && (self.offers_workers || self.has_leader().await?) =>
                {
                    let resume = |now: &Job| {
                        ensure!(!now.lacks_archive(), "the list of the sinks of job `{name}` cannot be read");
                        let archive = now.archive.as_ref().map(|_| now.to_archive());
                        let change = JobChange::ResumeToPause(difference.affected(), archive);
                        Ok((now.mends == job.mends && now.state == job.state)
                            .then(|| Change::Job(name.clone(), change)))
                    };
                    *has_asked = self.try_to_change_job(name, resume).await?;
                }
                Some(Err(why)) if !can_run && (*has_asked || !self.offers_workers) => {
                    let failure =
                        job.cause.as_deref().filter(|_| *has_asked && job.state == JobState::Failed);
                    let failure =
                        failure.map(|cause| format!("\nthat has just failed: {cause}")).unwrap_or_default();
                    return Err(refuse(anyhow::anyhow!(
                        "{why:#}\nit must replay what it has saved to be mended, so start workers with its old build, and try again{failure}"
                    )));
                }
                _ if job.pause.is_none() && !std::mem::replace(has_asked, true) => {
                    let ask = Change::Job(name.clone(), JobChange::AskToPause(difference.affected()));
                    self.change_job(name, |now| Ok((now.mends == job.mends).then(|| ask.clone()))).await?;
                }
                _ => _ = self.poll(name).await?,
            }
            let now = self.job(name)?;
            let is_given_up = Instant::now() >= until || *has_asked && now.pause.is_none();
            // Otherwise the next turn tells what has become of it.
            if is_given_up && now.mends == job.mends && !now.state.is_final() {
                let status = self.status(name)?;
                let cause = status.cause.or(status.stall.map(|stall| stall.cause));
                let cause = cause.unwrap_or("it is still replaying, or has a backlog on disk");
                return Err(refuse(anyhow::anyhow!(
                    "it did not pause in time, and is left as it was: {cause}"
                )));
            }
        }
    }

    /// `None` if the job gets another checkpoint meanwhile. The old one is then deleted, and a read would wait long for it.
    async fn carry_while_current(
        &self,
        name: &str,
        job: &Job,
        difference: &Difference<'_>,
    ) -> Result<Option<Result<Outset>>> {
        let mut watcher = self.clone();
        let number = |job: &Job| job.checkpoint.as_ref().map(|last| (last.run, last.number));
        let replaced = async {
            while number(watcher.job(name)?) == number(job) {
                watcher.poll(name).await?;
            }
            Ok(None)
        };
        match select(pin!(self.carry(job, difference)), pin!(replaced)).await {
            Either::Left((carried, _)) => Ok(Some(carried)),
            Either::Right((outcome, _)) => outcome,
        }
    }

    /// Stores the checkpoint from which the new network goes on.
    async fn carry(&self, job: &Job, difference: &Difference<'_>) -> Result<Outset> {
        let Some(old) = &job.checkpoint else {
            return difference.carry(job, &[], &BTreeMap::new()).map(|_| Outset::default());
        };
        let mut entries = vec![];
        for manifest in &old.manifests {
            let (mut own, _) = checkpoint::decode_manifest(&self.read_piece(manifest).await?)?;
            checkpoint::locate(&mut own, manifest);
            entries.extend(own);
        }
        let mut packer = Packer::new(&job.submission.folder, old, fastrand::u64(..));
        let snapshots = self.snapshots(&entries).await?;
        for carried in difference.carry(job, &entries, &snapshots)? {
            let object = match carried {
                Carried::Kept(entry) => {
                    packer.entries.push(entry);
                    continue;
                }
                Carried::New(process, tokens, piece) => packer.add(process, tokens, &piece),
                Carried::Moved(entry) => packer.add_moved(&entry, &self.read_piece(&entry.extent).await?)?,
            };
            if let Some(object) = object {
                self.put(object).await?;
            }
        }
        let mut objects = BTreeSet::from_iter(packer.entries.iter().map(|entry| entry.extent.object.clone()));
        let (object, checkpoint) = packer.finish(old);
        objects.insert(object.0.clone());
        self.put(object).await?;
        if let Err(error) = self.make_twins(objects).await {
            tracing::warn!(
                "until the job's next checkpoint, a part of this one is stored only once: {error:#}"
            );
        }
        Ok(Outset { checkpoint: Some(checkpoint), offsets_in_files: difference.offsets_in_files(&snapshots) })
    }

    /// The checkpoints from before a mend are of no use after it, so its own has no spare one.
    async fn make_twins(&self, objects: BTreeSet<String>) -> Result<()> {
        let copy = |name: String| async move { self.store.duplicate(&name, &twin_of(&name)).await };
        let copies = stream::iter(objects).map(copy).buffer_unordered(COPIES_AT_ONCE).try_collect();
        Ok(timeout(COPYING_TIME, copies).await.context("the store is slow to copy it")??)
    }

    async fn snapshots(&self, entries: &[PieceEntry]) -> Result<BTreeMap<ProcessId, Snapshot>> {
        let wanted = Vec::from_iter(entries.iter().filter(|entry| entry.tokens.is_none()).cloned());
        let read = |entry: PieceEntry| async move {
            anyhow::Ok((entry.process, self.read_piece(&entry.extent).await?))
        };
        let parts: Vec<_> = stream::iter(wanted).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        kahn_protocol::mend::snapshots(parts).context("its checkpoint cannot be read")
    }

    async fn put(&self, (name, bytes): (String, Bytes)) -> Result<()> {
        Ok(self.patience.retry_put(|| self.store.put(&name, vec![bytes.clone()])).await?)
    }
}

#[cfg(test)]
mod tests;
