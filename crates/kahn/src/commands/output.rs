//! `cat` and `export`: reading what sinks have saved.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use kahn_client::ledger::Job;
use kahn_client::{Client, Cursor, Durability, Freed, Selection, bad_input};
use kahn_external::WriteFile;
use kahn_network::{ByteSize, ProcessId};
use kahn_process::Kind;
use kahn_process::engine::Ending;

use super::JobArgument;
use crate::terminal::{Output, counted, note, state_name};

#[derive(Args)]
struct ByteRange {
    /// Leave out this many bytes at the start of a sink's output [default: those that have been freed]
    #[arg(long, value_name = "SIZE")]
    offset: Option<ByteSize>,
    /// Take at most this many bytes of a sink's output
    #[arg(long, value_name = "SIZE")]
    length: Option<ByteSize>,
}

impl ByteRange {
    fn of(&self, sinks: Selection, job: &Job) -> Selection {
        let start = self.offset.map_or(0, |offset| offset.0);
        let selection = Selection {
            bytes: start..self.length.map_or(u64::MAX, |length| start.saturating_add(length.0)),
            ..sinks
        };
        if self.offset.is_some() || self.length.is_some() {
            return selection;
        }
        let selection = selection.kept(job);
        if let Some((sink, first)) = selection.starts.first_key_value() {
            let others = if selection.starts.len() > 1 { ", and others' likewise" } else { "" };
            note(format!("the first {first} bytes of `{}` have been freed{others}", job.sinks[sink].name));
        }
        selection
    }
}

/// The selected sinks whose output is all outside the store, each with words that say so.
async fn written_elsewhere(
    client: &Client,
    job: &Job,
    selection: &Selection,
) -> Result<BTreeMap<ProcessId, String>> {
    let sinks = selection.sinks.iter().map(|id| (*id, &job.sinks[id]));
    let empty = Vec::from_iter(sinks.filter(|(_, sink)| sink.position.bytes == 0));
    let mut files = BTreeMap::new();
    if !empty.is_empty() && job.submission.kinds.contains_key(WriteFile::NAME) {
        let writers =
            client.network(job).await?.processes.into_iter().filter(|it| it.kind == WriteFile::NAME);
        files.extend(
            writers.filter_map(|it| Some((it.name, PathBuf::from(it.params.get("path")?.as_str()?)))),
        );
    }
    let unrecorded = job.sinks_removed_unrecorded();
    let described = empty.into_iter().filter_map(|(id, sink)| {
        let deed = match files.get(&sink.name).or(sink.left_file.as_ref()) {
            Some(path) => format!("writes {}", path.display()),
            // While it runs, a user's sink may yet save something too.
            None if sink.writes_outside && (sink.ending.is_some() || job.state.has_stopped()) => {
                "writes its output elsewhere".into()
            }
            None if unrecorded.contains(&id) => {
                "may have written elsewhere before an earlier release removed it".into()
            }
            None => return None,
        };
        Some((id, format!("sink `{}` {deed}, and has nothing in the store", sink.name)))
    });
    Ok(described.collect())
}

async fn check_is_stored(client: &Client, job: &Job, selection: &Selection) -> Result<()> {
    match written_elsewhere(client, job, selection).await?.pop_first() {
        Some((_, place)) => Err(bad_input(format!("{place}; read it there"))),
        None => Ok(()),
    }
}

#[derive(Args)]
pub struct Cat {
    #[command(flatten)]
    job: JobArgument,
    /// The sink's name
    sink: String,
    /// Go on as more is saved, until the sink has ended or the job has stopped
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    range: ByteRange,
}

impl Cat {
    pub async fn run(self) -> Result<()> {
        let mut client = self.job.open().await?;
        client.mark_sight_before_output();
        let job = client.job(&self.job.name)?;
        let selection = self.range.of(Selection::named(job, &[&self.sink])?, job);
        if selection.sinks.len() > 1 {
            return Err(bad_input(format!(
                "`{}` is several sinks; name one, or use `kahn export`",
                self.sink
            )));
        }
        check_is_stored(&client, job, &selection).await?;
        let mut output = Output::open()?;
        output.widen_pipe();
        let write = |_, bytes: &[u8]| output.write(bytes);
        match self.follow {
            true => {
                let store = client.store().clone();
                client.read_late_output_with(move |leader, object, range| {
                    let store = store.clone();
                    Box::pin(async move { kahn_runtime::recent_output(&store, leader, object, range).await })
                });
                client.follow_output(&self.job.name, &selection, write).await?;
                check_is_stored(&client, client.job(&self.job.name)?, &selection).await
            }
            false => client.read_output(job, &selection, &mut Cursor::default(), write).await,
        }
    }
}

#[derive(Args)]
pub struct Export {
    #[command(flatten)]
    job: JobArgument,
    /// Where to write the files
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Only these sinks, with commas between; `beam_*` stands for beam_0, beam_1 and so on
    #[arg(long = "sink", value_name = "NAMES", value_delimiter = ',')]
    sinks: Vec<String>,
    // It made one large sink's export 1.7 to 2.6 times as fast, and gained nothing clear for small ones. It is off
    // since a power cut can then lose exported bytes. Use it while the store still has them. See
    // journal/measurements/performance-before.md.
    /// Don't wait until the files are safe from a power cut
    #[arg(long)]
    no_sync: bool,
    /// Add to the files what is new, and then free it in the store
    #[arg(long, conflicts_with_all = ["no_sync", "length"])]
    free: bool,
    /// Instead of output, write the live input that the journal still holds, as DIR/SOURCE.bin
    #[arg(long, conflicts_with_all = ["free", "sinks", "no_sync", "offset", "length"])]
    input: bool,
    /// Write an observation's input as DIR/antenna_N.vdif, which `observe --input DIR` plays
    #[arg(long, requires = "input")]
    vdif: bool,
    /// For `kahn-products follow`, whose synced files hold the first N integrations: add only the other sinks to DIR, and with --free, free those integrations too
    #[cfg(feature = "radio")]
    #[arg(long, value_name = "N", hide = true, conflicts_with_all = ["input", "sinks", "no_sync", "offset", "length"])]
    beside_products: Option<u64>,
    #[command(flatten)]
    range: ByteRange,
}

impl Export {
    pub async fn run(self) -> Result<()> {
        let mut client = self.job.open().await?;
        let job = client.job(&self.job.name)?;
        client.store().mark_sight().await;
        if self.input {
            return super::journalled::export(&client, job, &self.directory, self.vdif).await;
        }
        let mut sinks =
            if self.sinks.is_empty() { Selection::all(job) } else { Selection::named(job, &self.sinks)? };
        for (sink, place) in written_elsewhere(&client, job, &sinks).await? {
            note(format!("{place}, so it is left out"));
            sinks.sinks.remove(&sink);
        }
        #[cfg(feature = "radio")]
        if let Some(integrations) = self.beside_products {
            let freed = self.free.then_some(integrations);
            return super::following::export(client, &self.job.name, sinks, &self.directory, freed).await;
        }
        if self.free {
            // A tail frees itself, and so could leave a gap in its file.
            let tails = Vec::from_iter(sinks.sinks.iter().filter(|&sink| job.sinks[sink].is_tail()));
            if let Some(first) = tails.first() {
                let count = counted(tails.len() as u64, "tail");
                note(format!("--free leaves out {count}, such as `{}`", job.sinks[first].name));
            }
            sinks.sinks.retain(|sink| !job.sinks[sink].is_tail());
            sinks.bytes.start = self.range.offset.map_or(0, |offset| offset.0);
            #[cfg(feature = "radio")]
            let needed = super::observe::needed_by_products(&client, &self.job.name, None).await?;
            #[cfg(not(feature = "radio"))]
            let needed = Default::default();
            let Freed { exported, lingering } =
                client.export_and_free(&self.job.name, sinks, &self.directory, &needed).await?;
            note(format!("{} is exported and freed", ByteSize(exported)));
            if lingering > 0 {
                note(format!(
                    "{} of freed output is still in the store, in objects with recent or kept output",
                    ByteSize(lingering)
                ));
            }
            return Ok(());
        }
        let unended = sinks.sinks.iter().filter(|id| job.sinks[id].ending != Some(Ending::Ended)).count();
        let durability = if self.no_sync { Durability::Scratch } else { Durability::Synced };
        client.export_as(job, &self.range.of(sinks, job), &self.directory, durability).await?;
        let state = state_name(job.state);
        match unended {
            0 => {}
            _ => note(format!(
                "job `{}` has not finished (it is {state}): the files hold what is saved so far, and {} had not ended",
                self.job.name,
                counted(unended as u64, "sink")
            )),
        }
        Ok(())
    }
}

#[derive(Args)]
pub struct Free {
    #[command(flatten)]
    job: JobArgument,
    /// The sink's name
    sink: String,
    /// Free the bytes before this offset. No copy is kept
    #[arg(long, value_name = "SIZE")]
    below: ByteSize,
}

impl Free {
    pub async fn run(self) -> Result<()> {
        let mut client = self.job.open().await?;
        let sinks = Selection::named(client.job(&self.job.name)?, &[&self.sink])?.sinks;
        if sinks.len() > 1 {
            return Err(bad_input(format!("`{}` is several sinks; name one", self.sink)));
        }
        let offsets = sinks.into_iter().map(|sink| (sink, self.below.0)).collect();
        client.free_below(&self.job.name, offsets).await.map(drop)
    }
}
