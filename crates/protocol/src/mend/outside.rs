//! What a mend means for sinks that write outside the store.
//!
//! The design is explained in `journal/decisions/sinks-need-the-users-word.md`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use kahn_network::{GraphProcess, ProcessId, real_path};
use kahn_process::engine::{JobRun, Process, ScopeOwner, guarded};
use kahn_process::{Declaration, Role};

use super::Difference;
use super::pieces::Snapshots;
use crate::ledger::Job;

impl Difference<'_> {
    /// For the [seam](crate::ledger::Seam::sinks): where each affected sink goes on in a file of its own.
    pub fn offsets_in_files(&self, snapshots: &Snapshots) -> BTreeMap<String, u64> {
        let kept =
            self.new.graph.sinks().filter(|id| self.affected.contains(id) && !self.afresh.contains(id));
        let offset = |id: ProcessId| {
            let (sink, snapshot) = (self.new.graph.process(id), snapshots.get(&self.before[id as usize]?)?);
            let offset = self.ask(sink, Some(&snapshot.state), |it| it.offset_in_file())??;
            Some((sink.name.clone(), offset))
        };
        kept.filter_map(offset).collect()
    }

    /// Whether a sink has yet to end, and of its parameters only its file's path differs. It then writes what it would have.
    pub(super) fn has_moved_its_file(&self, job: &Job, id: ProcessId) -> bool {
        let (Some(old), new) = (self.old_process(id), self.new.graph.process(id)) else { return false };
        let rest = |sink: &GraphProcess| {
            let (declared, mut params) = (self.declared(sink)?, sink.params.clone());
            let path = declared.writes_file?;
            params.retain(|key, value| {
                !declared.pinned.contains_key(key) && value.as_str().is_none_or(|text| path != *text)
            });
            Some(params)
        };
        rest(old).is_some_and(|old| Some(old) == rest(new))
            && self.before[id as usize].is_some_and(|old| job.sink(old).ending.is_none())
            && self.ask(new, None, |it| it.offset_in_file()).flatten().is_some()
    }

    /// Lets these sinks, by name or stage, clear their destinations. They must be among those that start afresh.
    pub fn clear_outputs(&mut self, names: &[String]) -> Result<()> {
        self.cleared = self.named(names, "clear")?;
        for process in self.cleared.iter().map(|&id| self.new.graph.process(id)) {
            ensure!(
                self.is_own_sink(process),
                "`{}` is no sink of your own, so it has nothing to clear",
                process.name
            );
        }
        Ok(())
    }

    pub(super) fn is_own_sink(&self, process: &GraphProcess) -> bool {
        process.role == Role::Sink && self.registry.is_own(&process.kind)
    }

    /// A user's sink that starts from nothing clears its destination, or writes over it. Only the user knows where that is.
    pub(super) fn check_destinations(&self, job: &Job) -> Result<()> {
        let old_sinks = Vec::from_iter(self.old.graph.sinks().map(|id| self.old.graph.process(id)));
        // The kind of a sink that has been removed is not on record.
        let may_have_written = job.sinks.len() > old_sinks.len()
            || old_sinks.iter().any(|sink| {
                self.registry.get(&sink.kind).is_none() || self.registry.may_write_outside(&sink.kind)
            });
        let is_doubted = |id: &ProcessId| {
            (self.old_process(*id).is_none() || self.afresh.contains(id))
                && self.is_own_sink(self.new.graph.process(*id))
                && !self.cleared.contains(id)
        };
        // Not by stage, whose name would also clear those of its sinks that stay.
        let doubted = self.new.graph.sinks().filter(is_doubted).map(|id| &*self.new.graph.process(id).name);
        let names = Vec::from_iter(doubted).join(",");
        ensure!(
            names.is_empty() || !may_have_written,
            "`{names}` would start from nothing and clear its destination, which may hold output of this job that cannot be \
             written again; keep a sink's name and its state, or add `--clear '{names}'` if nothing there is to stay"
        );
        Ok(())
    }

    /// A sink that starts from nothing would write from the start of its file.
    pub(super) fn check_written_file(&self, job: &Job, new: &GraphProcess) -> Result<()> {
        let file = |process| self.written_file(process).map(|path| real_path(&path));
        let Some(path) = file(new) else { return Ok(()) };
        // This machine may not see the file, nor tell an empty folder from one that is not mounted.
        let was_left =
            job.sinks.values().flat_map(|sink| &sink.left_file).any(|left| real_path(left) == path);
        let is_labelled =
            || self.ask(new, None, |it| it.has_gone_beyond(&job.submission.folder)) == Some(Some(true));
        match self.old.graph.processes.iter().find(|old| file(old).as_ref() == Some(&path)) {
            Some(old) => bail!(
                "{} has the output of `{}`; keep that process with its name and its state, or use another file",
                path.display(),
                old.name
            ),
            None if was_left || is_labelled() => {
                bail!("{} has the output of a sink that this job has had; use another file", path.display())
            }
            None => Ok(()),
        }
    }

    /// The sink first keeps the runs so far from writing more. One that cannot read the state is refused elsewhere, with better advice.
    pub(super) fn has_gone_beyond(
        &self,
        job: &Job,
        sink: &GraphProcess,
        state: Option<&[u8]>,
    ) -> Option<bool> {
        let folder = &job.submission.folder;
        let last = JobRun {
            job: folder.clone(),
            number: job.last_run(),
            is_inherited: self.is_in_copy,
            ..JobRun::default()
        };
        let ask = || self.ask(sink, state, |it| it.has_gone_beyond(folder));
        ScopeOwner::new(last).scope().enter(ask).unwrap_or(Some(false))
    }

    pub(super) fn written_file(&self, process: &GraphProcess) -> Option<PathBuf> {
        self.declared(process)?.writes_file
    }

    fn declared(&self, process: &GraphProcess) -> Option<Declaration> {
        let kind = self.registry.get(&process.kind).filter(|_| process.role == Role::Sink)?;
        guarded(|| (kind.declare)(&process.params, process.port_counts())).ok()
    }

    /// Asks a sink in this state, or its first. `None` if it cannot be made.
    fn ask<T>(
        &self,
        sink: &GraphProcess,
        state: Option<&[u8]>,
        question: impl FnOnce(&dyn Process) -> T,
    ) -> Option<T> {
        let kind = self.registry.get(&sink.kind)?;
        let ask = || {
            let mut instance = (kind.instantiate)(&sink.params)?;
            state.map(|state| instance.restore(state)).transpose()?;
            Ok(question(&*instance))
        };
        guarded(ask).ok()
    }
}
