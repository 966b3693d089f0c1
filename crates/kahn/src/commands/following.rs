//! The part of `kahn-products follow` that keeps the raw sinks, and frees the store.
//!
//! The design is explained in `journal/decisions/products-as-they-come.md`.

use std::path::Path;

use anyhow::Result;
use kahn_client::{Client, Selection, bad_input};

/// Adds to an archive the sinks that no product holds. If the first integrations are to be `freed`, it frees those,
/// and as much of the archived sinks as later products can do without.
pub async fn export(
    mut client: Client,
    name: &str,
    mut sinks: Selection,
    directory: &Path,
    freed: Option<u64>,
) -> Result<()> {
    let job = client.job(name)?;
    let instrument = super::observe::instrument(&client.network(job).await?);
    let instrument = instrument.ok_or_else(|| bad_input("the job is not an observation"))?;
    let in_products = job.sinks.iter().filter(|(_, sink)| instrument.is_in_products(&sink.name));
    let in_products = Vec::from_iter(in_products.map(|(&id, sink)| (id, sink.position.bytes)));
    sinks.sinks.retain(|id| !job.sinks[id].is_tail() && !instrument.is_in_products(&job.sinks[id].name));

    // This refuses another job, or other output than the archive began with, for which the products don't stand either.
    let mut archived = client.archive(name, sinks, directory).await?;
    if freed.is_none() {
        return archived.check();
    }
    let needed = super::observe::needed_by_products(&client, name, freed).await?;
    archived.offsets.extend(in_products);
    client.free(name, archived.keeping(&needed)).await.map(drop)
}
