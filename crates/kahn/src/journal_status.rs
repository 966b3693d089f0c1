//! What `status` shows of a job's journal.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use kahn_client::Client;
use kahn_client::ledger::Job;
use kahn_ingest::{Binding, DiskStatus, Journal, Progress};
use kahn_network::{ByteSize, stage_of};
use serde::{Serialize, Serializer};

use crate::terminal::{counted, table};

/// A job's live sources, and the workers' disks behind them.
#[derive(Default, Serialize)]
pub struct JournalStatus {
    #[serde(skip_serializing_if = "BTreeMap::is_empty", serialize_with = "without_unknowns")]
    live_sources: BTreeMap<String, Progress>,
    #[serde(skip_serializing_if = "Option::is_none")]
    disks: Option<DiskStatus>,
    /// The Unix second of the first sample, if the workers listen to the job's antennas.
    #[serde(skip_serializing_if = "Option::is_none")]
    antennas_start: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    expendable: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    disk_trouble: Option<String>,
    #[serde(skip)]
    binding: Option<Arc<Binding>>,
    /// The sources of which no listener answers.
    #[serde(skip)]
    pub unheard: Vec<String>,
}

/// A length that may be more is `null`.
fn without_unknowns<S: Serializer>(sources: &BTreeMap<String, Progress>, to: S) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct Known {
        durable: Option<u64>,
        ended: bool,
        gap_bytes: u64,
        lost_bytes: u64,
        trimmed: u64,
    }
    to.collect_map(sources.iter().map(
        |(name, &Progress { durable, ended, gap_bytes, lost_bytes, trimmed, is_unknown, .. })| {
            (name, Known { durable: (!is_unknown).then_some(durable), ended, gap_bytes, lost_bytes, trimmed })
        },
    ))
}

impl JournalStatus {
    /// How far each live source has come, if there are any.
    pub fn sources(&self) -> Option<&BTreeMap<String, Progress>> {
        (!self.live_sources.is_empty()).then_some(&self.live_sources)
    }

    /// When the antennas' samples begin, in Unix seconds.
    pub fn input_start(&self) -> Option<f64> {
        self.antennas_start.map(|start| start as f64)
    }

    /// How many holders don't answer, if the job reads from holders.
    pub fn holders_down(&self) -> usize {
        self.antennas_start.and(self.disks.as_ref()).map_or(0, |disks| disks.down)
    }

    /// How long the fullest disk would last, if the job reads from holders.
    pub fn disk_seconds_left(&self) -> Option<u64> {
        self.antennas_start.and(self.disks.as_ref())?.seconds_left
    }

    /// Says which holders don't answer, with the names that this sample has for antennas.
    pub fn name_trouble(&mut self, sample: &kahn_watch::Sample) {
        let job = self.binding.as_deref().map(|binding| (binding, sample));
        self.disk_trouble = self.disks.as_ref().and_then(|disks| kahn_watch::disk_trouble(disks, job));
    }

    /// A journal that cannot be read is left out with a warning, since the rest of a status may say why.
    pub async fn of(client: &Client, journal: &Journal, job: &Job) -> Self {
        let sources = &job.submission.live_sources;
        if sources.is_empty() {
            return Self::default();
        }
        let (folder, array) = (&job.submission.folder, journal.array());
        let progress = kahn_watch::input_progress(client, journal, job);
        match tokio::try_join!(progress, array.disk_status(), array.binding(folder)) {
            Ok((mut live_sources, disks, binding)) => {
                sources.iter().for_each(|(_, name)| _ = live_sources.entry(name.clone()).or_default());
                Self {
                    live_sources,
                    disk_trouble: None,
                    unheard: Option::zip(binding.as_ref(), disks.as_ref())
                        .map(|(binding, disks)| kahn_watch::unheard_sources(binding, disks))
                        .unwrap_or_default(),
                    antennas_start: binding.as_ref().map(|binding| binding.start),
                    binding,
                    expendable: array.is_expendable(folder),
                    disks: disks.map(|disks| disks.naming_job(client.ledger())),
                }
            }
            Err(error) => {
                tracing::warn!("cannot read the journal: {error:#}");
                Self::default()
            }
        }
    }
}

/// Like sources are folded into one row.
impl fmt::Display for JournalStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.live_sources.is_empty() {
            return Ok(());
        }
        let mut stages = BTreeMap::<_, Vec<_>>::new();
        self.live_sources
            .iter()
            .for_each(|source| stages.entry(stage_of(source.0)).or_default().push(source));
        let rows = stages.into_iter().map(|(stage, sources)| {
            let total = |bytes: fn(&Progress) -> u64| {
                ByteSize(sources.iter().map(|(_, progress)| bytes(progress)).sum()).to_string()
            };
            let if_known =
                |text| if sources.iter().any(|(_, it)| it.is_unknown) { "unknown".into() } else { text };
            let ended = sources.iter().filter(|(_, progress)| progress.ended).count();
            [
                if let [(name, _)] = sources[..] { name.clone() } else { stage },
                if_known(total(|progress| progress.durable)),
                total(|progress| progress.gap_bytes),
                total(|progress| progress.lost_bytes),
                if_known(total(|progress| progress.durable - progress.trimmed)),
                format!("{ended} of {}", sources.len()),
            ]
        });
        write!(formatter, "\n{}", table(["LIVE SOURCE", "DURABLE", "GAPS", "LOST", "KEPT", "ENDED"], rows))?;
        if let Some(DiskStatus { up, down, kept_bytes, free_bytes, seconds_left, kept_for, .. }) = &self.disks
        {
            let (kept, free) = (ByteSize(*kept_bytes), ByteSize(*free_bytes));
            let keeper = kept_for.as_ref().map(|job| format!(" for job `{job}`")).unwrap_or_default();
            let left = seconds_left.map(|seconds| format!(", enough for {seconds} s")).unwrap_or_default();
            writeln!(
                formatter,
                "\ndisks    {up} of {} up; {kept} kept{keeper}, {free} free{left}",
                up + down
            )?;
        }
        self.disk_trouble.iter().try_for_each(|trouble| writeln!(formatter, "         {trouble}"))?;
        self.antennas_start.and(self.disks.as_ref()).iter().flat_map(|disks| &disks.refused).try_for_each(
            |it| {
                let (packets, cause) =
                    (counted(it.packets, "packet"), it.cause.as_deref().unwrap_or_default());
                writeln!(formatter, "refused  {packets} lately; a listener {cause}")
            },
        )
    }
}
