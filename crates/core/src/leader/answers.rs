//! Answering clients, from what the workers have already reported.

use std::net::SocketAddr;

use kahn_protocol::control::{Answer, Control, Overview, Question, WorkerView};
use kahn_protocol::plan::Contact;

use super::Leader;
use super::members::Member;
use crate::io::{Io, Link};

impl Leader {
    pub(super) fn answer(&mut self, io: &mut Io, link: Link, question: Question) {
        let answer = match question {
            Question::Overview => Ok(Answer::Overview(self.overview())),
            Question::MayLeave(address) => self.may_leave(io, address).map(Answer::MayLeave),
            Question::Why { job, process } => {
                let driver = self.drivers.get_mut(&job).ok_or(format!("the job `{job}` is not running"));
                match driver.and_then(|driver| driver.ask_why(io, link, &process)) {
                    Ok(()) => return,
                    Err(error) => Err(error),
                }
            }
        };
        io.send(link, Control::Answer(answer));
    }

    fn may_leave(&mut self, io: &mut Io, address: SocketAddr) -> Result<Option<Contact>, String> {
        let mut contacts = self.members.iter().map(|(&link, member)| (link, member.profile.contact));
        let Some((link, contact)) = contacts.find(|(_, contact)| contact.address == address) else {
            return Ok(None);
        };
        drop(contacts);
        let (drivers, context) = self.split(io);
        drivers.values().try_for_each(|driver| driver.check_without(&context, link))?;
        Ok(Some(contact))
    }

    fn overview(&self) -> Overview {
        let running = self.drivers.values().filter(|driver| driver.is_placed());
        Overview {
            workers: self.members.iter().map(|(&link, member)| self.view(link, member)).collect(),
            jobs: running.map(|driver| (driver.name.clone(), driver.usage())).collect(),
        }
    }

    fn view(&self, link: Link, member: &Member) -> WorkerView {
        let usages = || self.drivers.values().filter_map(|driver| driver.usage_on(link));
        let stages = || usages().flat_map(|usage| usage.stages.values());
        WorkerView {
            address: member.profile.contact.address.to_string(),
            is_leader: link == Link::Own,
            threads: member.profile.threads,
            memory: member.profile.memory,
            room: member.room,
            resident: member.resident,
            queued_bytes: stages()
                .flat_map(|stage| stage.outputs.values())
                .map(|queues| queues.queued_bytes)
                .sum(),
            sent_bytes: usages().map(|usage| usage.token_bytes).sum(),
            busy_nanoseconds: stages().map(|stage| stage.nanoseconds).sum(),
            counted_nanoseconds: usages().map(|usage| usage.mean_nanoseconds()).max().unwrap_or(0),
            jobs: member.reserved.keys().cloned().collect(),
        }
    }
}
