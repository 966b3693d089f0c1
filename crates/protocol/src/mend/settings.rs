//! Which of a job's changes of settings a mend keeps, and whether the new network can take them.
//!
//! A process is only ever opened with the values at its position, so those that it has left behind need not fit.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use kahn_network::changes::{SettingChange, schedule};
use kahn_network::{GraphProcess, ProcessId};

use super::Difference;
use super::pieces::Snapshots;
use crate::ledger::Job;

/// A dot in the key goes into a table.
fn value_of<'a>(process: &'a GraphProcess, key: &str) -> Option<&'a serde_json::Value> {
    let mut parts = key.split('.');
    let first = parts.next().and_then(|part| process.params.get(part));
    parts.fold(first, |value, part| value?.get(part))
}

/// Whether the last `set` of a key came too late for a process, and asked for the value that its parameters have.
fn is_asked_for(job: &Job, process: &GraphProcess, key: &str) -> bool {
    let mut own = job.settings.iter().rev().filter(|change| change.is_for(&process.name));
    let last = own.find_map(|change| Some((change, change.values.get(key)?)));
    last.is_some_and(|(change, value)| !change.applies_to(&process.name) && gives(process, key, value))
}

/// `1` is `1.0` too.
fn gives(process: &GraphProcess, key: &str, value: &serde_json::Value) -> bool {
    value_of(process, key).is_some_and(|own| own == value || own.is_f64() && own.as_f64() == value.as_f64())
}

/// Whether a mend that changes nothing else changes the job's process of this id, since these parameters put back a value that was
/// set, as a `set` that came too late has asked.
pub fn is_put_back(job: &Job, id: ProcessId, process: &GraphProcess) -> bool {
    let has_ended = job.settings_reached.get(&id) == Some(&u64::MAX);
    let made = job.settings.iter().filter(|change| change.applies_to(&process.name));
    let in_force = BTreeMap::from_iter(made.flat_map(|change| &change.values));
    !has_ended
        && in_force
            .into_iter()
            .any(|(key, value)| !gives(process, key, value) && is_asked_for(job, process, key))
}

impl Difference<'_> {
    /// The job's changes, none of which is for a process that is added now, that starts afresh and cannot take them,
    /// or that goes by its file.
    pub(super) fn settings(&self, job: &Job) -> Vec<SettingChange> {
        let mut settings = job.settings.clone();
        for change in &mut settings {
            let takes_it = |kind| {
                self.registry.get(kind).is_some_and(|it| change.values.keys().any(|key| it.settings.has(key)))
            };
            let added = change.targets(self.new.graph).filter(|&(id, process)| {
                self.old_process(id).is_none() || self.afresh.contains(&id) && !takes_it(&process.kind)
            });
            let added = Vec::from_iter(added.map(|(_, process)| process.name.clone()));
            change.except.extend(added);
        }
        for (id, process) in (0..).zip(&self.new.graph.processes) {
            if self.afresh.contains(&id) && self.check_values(process, &settings, u64::MAX).is_err()
                || self.goes_by_its_file(job, id)
            {
                let own = settings.iter_mut().filter(|change| change.is_for(&process.name));
                own.for_each(|change| _ = change.except.insert(process.name.clone()));
            }
        }
        settings
    }

    /// Whether the mend gives a process another value for a key that was set, after a `set` has come too late for it.
    pub(super) fn goes_by_its_file(&self, job: &Job, id: ProcessId) -> bool {
        let Some(before) = self.before[id as usize] else { return false };
        let (old, new) = (self.old.graph.process(before), self.new.graph.process(id));
        let mut own =
            job.settings.iter().filter(|change| old.params != new.params && change.is_for(&new.name));
        let mut keys = own.clone().filter(|it| it.applies_to(&new.name)).flat_map(|it| it.values.keys());
        own.any(|change| !change.applies_to(&new.name))
            && keys.any(|key| value_of(old, key) != value_of(new, key))
            || self.old.submission.has_the_sums_of(self.new.submission)
                && self.afresh.is_empty()
                && is_put_back(job, before, new)
    }

    /// That a process can take the last values of these changes, and that the network gives it no others.
    pub(super) fn check_last_settings(
        &self,
        job: &Job,
        id: ProcessId,
        settings: &[SettingChange],
    ) -> Result<()> {
        let (Some(old), new) = (self.old_process(id), self.new.graph.process(id)) else { return Ok(()) };
        self.check_values(new, settings, u64::MAX).with_context(|| {
            format!(
                "an earlier `kahn set` no longer fits; `set` a value that does, or {}",
                self.advice_to_do_without(new)
            )
        })?;
        let changes = settings.iter().filter(|change| change.applies_to(&new.name));
        for key in changes.flat_map(|change| change.values.keys()) {
            ensure!(
                value_of(old, key) == value_of(new, key),
                "`kahn set` has changed its `{key}`, and overrides the file; use that again"
            );
        }
        // A key that the file has left alone must not go back unasked.
        let dropped =
            job.settings.iter().filter(|it| it.applies_to(&new.name) && self.goes_by_its_file(job, id));
        for (key, value) in BTreeMap::from_iter(dropped.flat_map(|change| &change.values)) {
            ensure!(
                value_of(old, key) != value_of(new, key)
                    || gives(new, key, value)
                    || is_asked_for(job, new, key),
                "its file now takes the place of every `kahn set`, so give `{key}` there too, which is {value}"
            );
        }
        Ok(())
    }

    /// That each changed process can take all the values that it has from this checkpoint on.
    pub(super) fn check_settings_ahead(&self, job: &Job, snapshots: &Snapshots) -> Result<()> {
        let settings = self.settings(job);
        for &id in &self.changed {
            let process = self.new.graph.process(id);
            let snapshot = self.before[id as usize].and_then(|old| snapshots.get(&old));
            let position = snapshot.zip(schedule(process, self.registry, &settings));
            let position = position.map_or(0, |(snapshot, schedule)| snapshot.position_in(&schedule));
            let is_ahead = |change: &SettingChange| {
                change.applies_to(&process.name)
                    && change.position(&process.name).is_none_or(|at| at > position)
            };
            ensure!(
                !(self.cleared.contains(&id) && settings.iter().any(is_ahead)),
                "sink `{}` has yet to reach a `kahn set`, so it would clear the destination that it had before; try again when \
                 it has read more",
                process.name
            );
            self.check_values(process, &settings, position).with_context(|| {
                format!(
                    "process `{}` has yet to get past an earlier `kahn set`, which no longer fits",
                    process.name
                )
            })?;
        }
        Ok(())
    }

    /// Those that it has at a position, and after it.
    fn check_values(&self, process: &GraphProcess, settings: &[SettingChange], position: u64) -> Result<()> {
        let mut own = (0..).zip(settings).filter(|(_, change)| change.applies_to(&process.name)).peekable();
        while let Some((number, change)) = own.next() {
            let is_replaced = own
                .peek()
                .is_some_and(|(_, next)| next.position(&process.name).unwrap_or(u64::MAX) <= position);
            if !is_replaced {
                change.check_one(process, self.registry, &settings[..number])?;
            }
        }
        Ok(())
    }
}
