//! What the leader does with the news from a run's workers.

use bytesize::ByteSize;
use kahn_network::ProcessId;
use kahn_protocol::control::News;
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::ledger::{JobState, RunChange};
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use super::job::{Context, Driver, Phase};
use super::run::Audit;
use super::writer::Sequel;
use crate::io::Link;

/// A broken link usually means a dead worker, which the leader learns of a moment later.
const LINK_GRACE: Time = 150 * MILLISECOND;
const REPLAY_REPORT_GAP: Time = 10 * SECOND;
const AUDIT_TIME: Time = 20 * SECOND;

impl Driver {
    pub fn take_news(&mut self, context: &mut Context, link: Link, news: News) {
        let (now, Phase::Placed(placed), Some(loaded)) = (context.io.now, &mut self.phase, &self.loaded)
        else {
            return;
        };
        let Some(worker) = placed.links.get(&link).map(|&index| placed.workers[index]) else { return };
        let name = |process: ProcessId| loaded.graph.processes[process as usize].name.clone();
        match news {
            News::Ready if placed.unready.remove(&link) && placed.unready.is_empty() => self.go(context),
            News::Ready => {}
            News::NoRoom => {
                context.members.blame(now, &[worker.id]);
                self.restart(context, format!("other jobs hold the memory of worker {}", worker.address));
            }
            News::Unreadable(error) => {
                self.stop(context, JobState::Failed, Some(format!("its checkpoint cannot be read: {error}")));
            }
            News::Output(..) | News::Part(_) if self.audit.is_some() => {}
            News::Output(output, ended) => {
                placed.waves.note_output();
                output.iter().for_each(|_| self.hindrance.note_output(now));
                if let Some(age) = placed.age_to_log(now) {
                    self.commit(context, RunChange::Aged(age as f64 / 1e9));
                }
                output.into_iter().for_each(|output| self.commit(context, RunChange::Save(output)));
                ended.into_iter().for_each(|(sink, at, ending)| {
                    self.commit_after_survey(RunChange::EndSink { sink, at, ending }, None)
                });
            }
            News::Part(part) => {
                if let Some((checkpoint, objects, pieces)) = placed.waves.take_part(self.run, part) {
                    self.known_pieces = ((self.run, checkpoint.wave), pieces);
                    let sequel = Sequel::Checkpointed(checkpoint.wave, objects);
                    self.commit_after_survey(RunChange::Checkpoint(checkpoint), Some(sequel));
                }
            }
            News::Notice(Notice::Spoiled(wave)) => {
                if placed.waves.abandon(now, wave) {
                    placed.direct(context.io, self.run, &Directive::Abandon(wave));
                }
            }
            News::Notice(Notice::Failed(process, error)) => {
                let found =
                    self.audit.as_ref().map_or(String::new(), |audit| format!("{}; ", audit.divergence));
                let cause = format!("{found}process `{}` failed: {error}", name(process));
                self.stop(context, JobState::Failed, Some(cause));
            }
            News::Notice(Notice::OutOfMemory) => {
                let cause = "its queues and processes filled a worker's memory; try twice the --memory";
                self.stop(context, JobState::OutOfMemory, Some(cause.into()));
            }
            News::Notice(Notice::Diverged(sink)) if self.audit.is_none() => {
                let divergence =
                    format!("on replay, sink `{}` did not get the bytes that it has saved", name(sink));
                self.audit = Some(Audit { divergence: divergence.clone(), until: now + AUDIT_TIME });
                self.restart(context, divergence);
            }
            News::Notice(Notice::Diverged(_)) => {
                self.audit.iter_mut().for_each(|audit| audit.until = audit.until.min(now + SECOND))
            }
            News::Notice(Notice::Replaying(sink, bytes)) if now >= placed.replay_report_at => {
                placed.replay_report_at = now + REPLAY_REPORT_GAP;
                let (sink, bytes) = (name(sink), ByteSize(bytes));
                let cause = format!(
                    "the job is replaying from its checkpoint: sink `{sink}` is {bytes} short of what it has saved"
                );
                self.record_stall(context, vec![sink], cause);
            }
            News::Notice(Notice::Replaying(..)) => {}
            News::Notice(Notice::Over(processes)) => {
                placed.pruning.note_over(now, &processes);
                placed.exhaustion.note_over(now, &processes);
            }
            News::Notice(Notice::InputUsed(source)) => _ = self.ended_sources.insert(source),
            News::Notice(Notice::Finding(finding)) => self.take_finding(context, finding),
            News::Notice(Notice::Surveyed(survey)) => self.take_survey(context, survey),
            News::Notice(Notice::Load(load)) => self.take_load(context, load),
            News::PeerLost(peer) => {
                placed.broken_link.get_or_insert(([worker, placed.workers[peer as usize]], now + LINK_GRACE));
            }
            News::Hung(process) => {
                let cause = format!("process `{}` on {} doesn't return", name(process), worker.address);
                self.record_stall(context, vec![name(process)], cause);
            }
            News::StoreWait(wait) => self.take_store_wait(context, link, wait),
        }
    }
}
