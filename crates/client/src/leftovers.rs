//! Signs that a user's sink will find earlier output where it writes.
//!
//! Only its `start` can clear that away. Whether it has one shows only when a worker calls it, so the signs go into the
//! submission, and the job then fails before the sink has read a token.

use std::collections::BTreeMap;
use std::path::Path;

use kahn_network::{Graph, GraphProcess, NamedFiles};
use kahn_process::{Registry, Role};
use kahn_protocol::ledger::{Leftovers, RemovedSink, Submission};

use crate::Client;

/// Only so many of the latest jobs with such a kind are compared, since each takes a read.
const JOBS_COMPARED: usize = 16;

impl Client {
    /// What [`Submission::leftovers`] has. A sink that is as it was `before` a mend keeps its sign.
    pub(crate) async fn leftovers(
        &self,
        graph: &Graph,
        before: Option<(&Graph, &Submission)>,
        registry: &Registry,
    ) -> BTreeMap<String, Leftovers> {
        let is_kept = |sink: &&GraphProcess| {
            let old = before.and_then(|(before, _)| Some(before.process(before.find(&sink.name)?)));
            old.is_some_and(|old| (&old.kind, &old.params) == (&sink.kind, &sink.params))
        };
        let own = graph.sinks().map(|id| graph.process(id)).filter(|sink| registry.is_own(&sink.kind));
        let (kept, sinks): (Vec<_>, Vec<_>) = own.partition(is_kept);
        let old_sign =
            |sink: &GraphProcess| Some((sink.name.clone(), before?.1.leftovers.get(&sink.name)?.clone()));
        let mut signs = BTreeMap::from_iter(kept.into_iter().filter_map(old_sign));
        let mut jobs = Vec::from_iter(self.ledger().jobs.iter().filter_map(|(name, job)| {
            let has_kind = sinks.iter().any(|sink| job.submission.kinds.contains_key(&sink.kind));
            Some((job.origin.filter(|_| has_kind)?, name, job))
        }));
        jobs.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut twins = BTreeMap::new();
        for (_, name, job) in jobs.into_iter().take(JOBS_COMPARED) {
            let Ok(Some(other)) = self.stored_graph(job).await else { continue };
            for twin in other.sinks().map(|id| other.process(id)) {
                twins.entry(form(twin)).or_insert_with(|| format!("sink `{}` of job `{name}`", twin.name));
            }
        }
        let whole_sum = sinks.first().and_then(|_| whole_sum(graph, registry));
        for sink in sinks {
            let form = form(sink);
            // The very same job writes the same again.
            let is_twin =
                |it: &&RemovedSink| it.form == form && (whole_sum.is_none() || it.whole_sum != whole_sum);
            let removed =
                self.ledger().removed_sinks.iter().find(is_twin).filter(|_| !names_empty_place(sink));
            let removed = || removed.map(|twin| format!("a sink of the removed job `{}`", twin.job));
            let twin = twins.get(&form).cloned().or_else(removed);
            let twin = twin.map(|twin| format!("{twin} had the same kind and parameters"));
            let named = NamedFiles::of([(sink.name.as_str(), &sink.params)].into_iter());
            let files = named.with_bytes().map(|path| path.display().to_string()).collect();
            signs.insert(sink.name.clone(), Leftovers { form, whole_sum, twin, files });
        }
        signs
    }
}

fn form(sink: &GraphProcess) -> u32 {
    crc32fast::hash(serde_json::json!([sink.kind, sink.params]).to_string().as_bytes())
}

fn whole_sum(graph: &Graph, registry: &Registry) -> Option<u32> {
    if graph.processes.iter().any(|process| matches!(process.role, Role::Live { .. })) {
        return None;
    }
    let code = graph.processes.iter().flat_map(|it| registry.code_for(&it.kind, &it.params));
    let mut sum = crc32fast::Hasher::new();
    sum.update(&kahn_protocol::graph::encode(graph));
    BTreeMap::from_iter(code).values().for_each(|code| sum.update(&code.to_le_bytes()));
    Some(sum.finalize())
}

/// Whether a parameter is a path at which there is nothing, as when the user has deleted the earlier output.
fn names_empty_place(sink: &GraphProcess) -> bool {
    let mut paths = sink.params.values().filter_map(|value| value.as_str()).map(Path::new);
    paths.any(|path| {
        let is_empty = match path.read_dir() {
            Ok(mut entries) => entries.next().is_none(),
            Err(_) => path.metadata().map_or(true, |file| file.len() == 0),
        };
        path.is_absolute() && is_empty
    })
}
