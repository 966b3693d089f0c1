//! Submitting and cancelling jobs.

use std::collections::BTreeMap;

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kahn_network::{ChannelSpec, Graph, GraphChannel, GraphProcess, Network, ProcessSpec};
use kahn_process::Registry;
use kahn_protocol::ledger::{Change, Job, JobChange, JobOptions, Submission, changed_kinds, folder_for};

use crate::{Client, bad_input};

impl Client {
    /// Records a job; `graph` is `network`, resolved against `registry`. If the name is in use for the same
    /// network, that job takes the new options, and resumes if it had stopped before its end. Relative
    /// paths are taken from the current directory.
    pub async fn submit(
        &mut self,
        network: &Network,
        graph: &Graph,
        registry: &Registry,
        options: JobOptions,
    ) -> Result<&Job> {
        self.submit_build(network, graph, registry, options, false).await
    }

    /// As [`Client::submit`], but resumes a job whose kinds had other code. The caller vouches that the new
    /// code reads the old states rightly.
    pub async fn submit_with_new_build(
        &mut self,
        network: &Network,
        graph: &Graph,
        registry: &Registry,
        options: JobOptions,
    ) -> Result<&Job> {
        self.submit_build(network, graph, registry, options, true).await
    }

    async fn submit_build(
        &mut self,
        network: &Network,
        graph: &Graph,
        registry: &Registry,
        options: JobOptions,
        accepts_new_build: bool,
    ) -> Result<&Job> {
        let as_given = network;
        let mut absolute =
            network.with_pinned_files(registry).map_err(|why| bad_input(format!("{why:#}")))?;
        self.refresh().await?;
        let mut earlier = Vec::new();
        if let Some(job) = self.ledger().jobs.get(&network.name) {
            let old = self.network(job).await?;
            // A file may have grown since. One that is another is told of below, as a different network.
            if absolute.is_some()
                && !job.state.is_final()
                && let Ok(resumed) = network.with_pins_of(&old, |_| false, registry)
            {
                absolute = Some(resumed.with_pinned_files(registry)?.unwrap_or(resumed));
            }
            earlier = old.processes;
        }
        let summed = absolute.as_ref().unwrap_or(network).with_file_sums(&earlier, registry);
        let absolute = summed.map_err(|why| bad_input(format!("{why:#}")))?.or(absolute);
        let absolute = match absolute {
            Some(network) => Some((network.resolve(registry).map_err(bad_input)?, network)),
            None => None,
        };
        let (graph, network) =
            absolute.as_ref().map_or((graph, network), |(graph, network)| (graph, network));
        let (name, json) = (&network.name, Bytes::from(network.to_json()));
        let folder = folder_for(name, fastrand::u64(..));
        let mut submission = Submission::new(folder, network, &json, graph, registry);
        if !self.ledger().jobs.contains_key(name) {
            let objects = [submission.attach_graph(graph), (submission.network.object.clone(), json.clone())];
            let puts = objects.iter().map(|(object, bytes)| {
                self.patience.retry_put(|| self.store.put(object, vec![bytes.clone()]))
            });
            futures_util::future::try_join_all(puts).await?;
            let change = Change::Submit(name.clone(), submission.clone(), options);
            if self.try_commit(|client| Ok(client.record(name).is_err().then(|| change.clone()))).await? {
                let job =
                    self.ledger().jobs.get(name).filter(|job| job.submission.folder == submission.folder);
                return job
                    .with_context(|| format!("job `{name}` was submitted, and has been removed since"));
            }
            self.delete_folder(&submission.folder).await?;
        }

        let job = self.job(name)?;
        let (old, mut new) = (self.network(job).await?, Network::from_json(str::from_utf8(&json)?)?);
        new.lockstep = lockstep_for(job, &new)?;
        spell_as(&old.processes, &mut new, registry);
        // Earlier builds stored paths as they were given.
        let conflict = if old != new && old != *as_given {
            Some(format!("a different network: {}", difference(&old, &new)))
        } else {
            let changed = changed_kinds(&job.submission.kinds, |kind| submission.kinds.get(kind).copied());
            changed
                .filter(|_| !job.state.is_final())
                .map(|it| format!("another version of its kinds: this build has {it}"))
        };
        if let Some(conflict) = conflict {
            return Err(bad_input(format!(
                "job `{name}` already exists in {} with {conflict}\n\
                 add --mend to have it go on with this one, use another name or store, or delete the job and its output with `kahn rm {name}`",
                self.store
            )));
        }
        if let Some(kind) = job.submission.kind_with_other_code(&submission.code)
            && !job.state.is_final()
            && !accepts_new_build
        {
            return Err(bad_input(format!(
                "job `{name}` was submitted by another build, whose kind `{kind}` may have other code\n\
                 if its state and its output still mean the same, add --accept-new-build; otherwise add --mend, use the old \
                 binary, or start again after `kahn rm {name}`"
            )));
        }
        if job.submission.code != submission.code
            && !job.state.is_final()
            && let Some(change) = self.stored_graph(job).await?.and_then(|old| other_declaration(&old, graph))
        {
            return Err(bad_input(format!(
                "job `{name}` cannot go on as it is with this build, in which {change}; use --mend"
            )));
        }
        self.change_job(name, |job| {
            let is_news = job.submission.code != submission.code && !job.state.is_final();
            Ok(is_news.then(|| Change::Job(name.into(), JobChange::AcceptCode(submission.code.clone()))))
        })
        .await?;
        self.resubmit(name, options).await?;
        self.job(name)
    }

    /// A job's network, in canonical order.
    pub async fn network(&self, job: &Job) -> Result<Network> {
        Ok(Network::from_json(str::from_utf8(&self.read_extent(&job.submission.network).await?)?)?)
    }

    /// A job's graph, unless it was stored by another version or not at all.
    pub async fn stored_graph(&self, job: &Job) -> Result<Option<Graph>> {
        let Some(stored) = &job.submission.graph else { return Ok(None) };
        Ok(kahn_protocol::graph::decode(&self.read_extent(&stored.extent).await?))
    }

    /// Gives a job new options, and resumes it if it had stopped before its end.
    pub async fn resubmit(&mut self, name: &str, options: JobOptions) -> Result<()> {
        self.change_job(name, |job| {
            ensure!(!job.lacks_archive(), "the list of the sinks of job `{name}` cannot be read");
            let change = match job.archive {
                Some(_) => JobChange::Reopen(options, job.to_archive()),
                None => JobChange::Resubmit(options),
            };
            Ok((!job.state.is_final()).then(|| Change::Job(name.into(), change)))
        })
        .await
    }

    /// Stops a job, unless it has stopped. It keeps its output and its checkpoint.
    pub async fn cancel(&mut self, name: &str) -> Result<()> {
        self.change_job(name, |job| {
            Ok((!job.state.has_stopped()).then(|| Change::Job(name.into(), JobChange::Cancel)))
        })
        .await?;
        self.confirm_changes().await
    }

    /// Changes the job that now has this name, and never a later one that takes the name over.
    pub(crate) async fn change_job(
        &mut self,
        name: &str,
        decide: impl Fn(&Job) -> Result<Option<Change>>,
    ) -> Result<()> {
        self.try_to_change_job(name, decide).await.map(drop)
    }

    /// As [`Client::change_job`], and returns whether there was a change.
    pub(crate) async fn try_to_change_job(
        &mut self,
        name: &str,
        decide: impl Fn(&Job) -> Result<Option<Change>>,
    ) -> Result<bool> {
        let folder = self.record(name)?.submission.folder.clone();
        self.try_commit(|client| {
            client.record(name).ok().filter(|job| job.submission.folder == folder).map_or(Ok(None), &decide)
        })
        .await
    }

    pub(crate) async fn delete_folder(&self, folder: &str) -> Result<()> {
        Ok(self.patience.retry(|| self.store.remove_folder(folder)).await?)
    }
}

/// A job's own `lockstep`, which its network must have. It decides what a stop saves, so it means nothing to a job of a release
/// that had no stops.
pub(crate) fn lockstep_for(job: &Job, network: &Network) -> Result<bool> {
    let (name, own) = (&network.name, job.submission.lockstep);
    if network.lockstep != own && job.submission.can_stop {
        return Err(bad_input(format!(
            "job `{name}` already exists with a different network: it has `lockstep = {own}`, which no mend can change\n\
             give it that again, use another name or store, or delete the job and its output with `kahn rm {name}`"
        )));
    }
    Ok(own)
}

/// The first thing that a build declares of a network, and that the graph with which its job runs doesn't allow.
fn other_declaration(old: &Graph, new: &Graph) -> Option<String> {
    let saves_more = |old: &GraphProcess, new: &GraphProcess| {
        let saved = old.saved.zip(new.saved);
        saved.is_some_and(|(old, new)| {
            new.sizes.largest > old.sizes.largest || new.write_tokens > old.write_tokens
        })
    };
    let is_other = |(old, new): &(&GraphProcess, &GraphProcess)| {
        (old.role, &old.inputs, &old.outputs) != (new.role, &new.inputs, &new.outputs) || saves_more(old, new)
    };
    if let Some((process, _)) = old.processes.iter().zip(&new.processes).find(is_other) {
        return Some(format!("process `{}` has other ports", process.name));
    }
    let moved =
        |(id, process): (_, &GraphProcess)| Some((process.name.clone(), old.moved_port(id, new, id)?));
    if let Some((process, moved)) = (0..).zip(&new.processes).find_map(moved) {
        return Some(format!("process `{process}` has other ports ({moved})"));
    }
    let needs_more = |(old, new): (&GraphChannel, &GraphChannel)| {
        new.sizes.largest > old.sizes.largest
            || new.write_tokens > old.write_tokens
            || new.read_tokens > old.read_tokens
    };
    let channel = old.channels.iter().zip(&new.channels).position(needs_more)?;
    Some(format!("the channel {} has larger tokens, or more in a firing", old.channel_name(channel as u32)))
}

/// The first thing in which two canonical networks differ.
fn difference(old: &Network, new: &Network) -> String {
    fn first_change<'a, T: PartialEq>(
        [old, new]: [&'a [T]; 2],
        name: impl Fn(&'a T) -> &'a str,
    ) -> Option<(&'a str, &'static str)> {
        let [old, new]: [BTreeMap<_, _>; 2] =
            [old, new].map(|items| items.iter().map(|item| (name(item), item)).collect());
        old.keys().chain(new.keys()).find_map(|&name| match (old.get(name), new.get(name)) {
            (None, _) => Some((name, "is new")),
            (_, None) => Some((name, "is gone")),
            (old, new) => (old != new).then_some((name, "has changed")),
        })
    }
    let process = first_change([&old.processes, &new.processes], |process: &ProcessSpec| &process.name);
    let channel = first_change([&old.channels, &new.channels], |channel: &ChannelSpec| &channel.from);
    match (process, channel) {
        (Some((name, change)), _) => format!("process `{name}` {change}"),
        (_, Some((from, change))) => format!("the channel from `{from}` {change}"),
        _ => "the default capacity has changed".into(),
    }
}

/// Gives each process that is unchanged the very parameters that it was stored with.
pub(crate) fn spell_as<'a>(
    old: impl IntoIterator<Item = &'a ProcessSpec>,
    new: &mut Network,
    registry: &Registry,
) {
    let stored: HashMap<_, _> = old.into_iter().map(|it| ((&it.name, &it.kind), &it.params)).collect();
    for process in &mut new.processes {
        if let Some(&params) = stored.get(&(&process.name, &process.kind))
            && *params != process.params
            && registry.is_alike(&process.kind, params, &process.params)
        {
            process.params = params.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_that_declares_other_ports_or_larger_tokens_is_noticed() {
        let graph = |size: u64, [first, second]: [&str; 2]| {
            let network = serde_json::json!({
                "name": "job",
                "processes": {
                    "source": {"kind": "count", "size": size}, "deal": {"kind": "deal"}, "even": {"kind": "zip"},
                    "odd": {"kind": "sink"}, "out": {"kind": "sink"},
                },
                "channels": [
                    {"from": "source", "to": "deal"}, {"from": "deal.0", "to": first}, {"from": "deal.1", "to": second},
                    {"from": "even", "to": "out"},
                ],
            });
            Network::from_json(&network.to_string()).unwrap().resolve(&kahn_kinds::registry()).unwrap()
        };
        let old = graph(16, ["even", "odd"]);
        assert_eq!(other_declaration(&old, &graph(8, ["even", "odd"])), None);
        assert!(
            other_declaration(&old, &graph(16, ["odd", "even"])).unwrap().contains("`even` has other ports")
        );
        assert!(other_declaration(&old, &graph(24, ["even", "odd"])).is_some());
    }
}
