//! Signs that a user's sink will find earlier output where it writes.
//!
//! Only its `start` can clear that away. Whether it has one shows only when a worker calls it, so the signs go into the
//! submission, and the job then fails before the sink has read a token.

use std::collections::BTreeMap;

use kahn_network::{Graph, GraphProcess, NamedFiles};
use kahn_process::Registry;
use kahn_protocol::ledger::Submission;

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
    ) -> BTreeMap<String, String> {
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
        let form = |sink: &GraphProcess| {
            (sink.kind.clone(), serde_json::Value::from(sink.params.clone()).to_string())
        };
        for (_, name, job) in jobs.into_iter().take(JOBS_COMPARED) {
            let Ok(Some(other)) = self.stored_graph(job).await else { continue };
            let twins = BTreeMap::from_iter(other.sinks().map(|id| (form(other.process(id)), id)));
            for sink in &sinks {
                if let Some(&twin) = twins.get(&form(sink)) {
                    let twin = &other.process(twin).name;
                    let sign = format!("sink `{twin}` of job `{name}` had the same kind and parameters");
                    signs.entry(sink.name.clone()).or_insert(sign);
                }
            }
        }
        for sink in sinks {
            let named = NamedFiles::of([(sink.name.as_str(), &sink.params)].into_iter());
            let has_bytes =
                |path: &&std::path::Path| path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
            if let Some(path) = named.paths().filter(has_bytes).min() {
                signs.insert(sink.name.clone(), format!("{} was not empty", path.display()));
            }
        }
        signs
    }
}
