//! Answering clients, from what the workers have already reported.

use kahn_protocol::control::{Answer, Control, Overview, Question, Why, WorkerView};
use kahn_protocol::ledger::JobState;
use kahn_protocol::time::Time;
use kahn_protocol::usage::Usage;

use super::Leader;
use super::job::Job;
use super::leaving::Departure;
use super::members::Member;
use crate::io::{Io, Link};

impl Leader {
    pub(super) fn answer(&mut self, io: &mut Io, link: Link, question: Question) {
        let answer = match question {
            Question::Overview => Ok(Answer::Overview(self.overview(io.now))),
            Question::MayLeave(address) => {
                return self.departures.push(Departure::new(link, address, io.now));
            }
            Question::Going => Ok(Answer::Going(
                self.members.iter().map(|(_, it)| (it.contact().address, it.is_going(io.now))).collect(),
            )),
            Question::Gatherers(object) => Ok(Answer::Gatherers(self.gathering.makers_of(&object))),
            Question::Why { job, process } => {
                match self
                    .jobs
                    .get_mut(&job)
                    .and_then(|asked| asked.ask_why(io, &self.members, link, &job, &process))
                {
                    Some(Ok(())) => return,
                    Some(Err(error)) => Err(error),
                    None => Ok(Answer::Why(Why {
                        waits: vec![],
                        end: self.why_not_running(&job),
                        waits_for: None,
                    })),
                }
            }
        };
        io.send(link, Control::Answer(answer));
    }

    fn why_not_running(&self, name: &str) -> String {
        let job = self.log.ledger().jobs.get(name);
        let reason = match job.map_or((JobState::Waiting, None), |job| (job.state, job.cause.as_deref())) {
            (JobState::Finished, _) => "it has finished",
            (_, Some(cause)) => cause,
            (JobState::Waiting, None) => "it has yet to start",
            (JobState::Running | JobState::Paused, None) => "it is starting or ending a run",
            (_, None) => "it has stopped",
        };
        format!("the job `{name}` is not running: {reason}")
    }

    fn overview(&self, now: Time) -> Overview {
        let usage = |job: &Job| {
            Some(Usage {
                saving: self.unsaved.get(&job.run()).and_then(|it| it.saving(now)).map(Box::new),
                holdups: job.holdups(now, &self.members).map(Box::new),
                ..job.usage()?
            })
        };
        Overview {
            workers: self.members.iter().map(|(link, member)| self.view(link, member)).collect(),
            jobs: self.jobs.iter().filter_map(|(name, job)| Some((name.clone(), usage(job)?))).collect(),
        }
    }

    fn view(&self, link: Link, member: &Member) -> WorkerView {
        let usages = || self.jobs.values().flat_map(|job| job.usage_on(link));
        let jobs = self.jobs.iter().filter(|(_, job)| member.has_run(job.run()));
        let stages = || usages().flat_map(|usage| usage.stages.values());
        let unfitness = |name: &String| {
            Some((name.clone(), member.profile.why_unfit(self.log.ledger().jobs.get(name)?)?))
        };
        WorkerView {
            address: member.profile.contact.address.to_string(),
            domain: member.profile.domain.clone(),
            is_leader: link == Link::Own,
            is_gatherer: self.gathering.is_done_by(member.contact()),
            threads: member.profile.threads,
            memory: member.profile.memory,
            room: member.status.room,
            set_aside: member.profile.set_aside,
            resident: member.status.resident,
            queued_bytes: stages()
                .flat_map(|stage| stage.outputs.values())
                .map(|queues| queues.queued_bytes)
                .sum(),
            sent_bytes: usages().map(|usage| usage.token_bytes).sum(),
            store_calls: member.status.traffic.calls,
            store_put_bytes: member.status.traffic.bytes,
            store_output_bytes: member.status.output_bytes,
            store_checkpoint_bytes: member.status.checkpoint_bytes,
            store_repeated_bytes: member.status.traffic.repeated_bytes,
            busy_nanoseconds: stages().map(|stage| stage.nanoseconds).sum(),
            counted_nanoseconds: usages().map(|usage| usage.mean_nanoseconds()).max().unwrap_or(0),
            jobs: jobs.map(|(name, _)| name.clone()).collect(),
            cannot_run: self.jobs.keys().filter_map(unfitness).collect(),
        }
    }
}
