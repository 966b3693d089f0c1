//! `submit`, and `run`, which also starts the workers and sees the job to its end.
//!
//! The design is explained in `journal/decisions/run-starts-workers-for-a-mend.md`.

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use kahn_client::ledger::{Job, JobOptions};
use kahn_client::{Client, Consent, bad_input};
use kahn_ingest::Journal;
use kahn_network::{Graph, Network};
use kahn_process::Registry;

use super::live::Sources;
use super::local_cluster::LocalCluster;
use super::{NetworkFile, StoreArgument};
use crate::exit::Exit;
use crate::terminal::{confirm, state_name};

#[derive(Args)]
pub struct Switches {
    // It saved up to 18% of a small, slow job's CPU, among runs that differed by 13%. It is off since a deadlock then
    // hangs the job. Use it only in benchmarks. See journal/decisions/detector.md.
    /// Never look for deadlocks, to measure what looking costs
    #[arg(long, hide = true)]
    no_detection: bool,
    // It spares a job the cost of moves. It is off since a live night on 400 workers fell 25 s behind with it, and kept
    // up without. Use it where measured costs mislead, so that moves make a job later. See
    // journal/measurements/beside-the-release.md, and journal/measurements/real-machines.md for such a case.
    /// Never move processes to even the load
    #[arg(long)]
    no_balancing: bool,
    // It keeps a side job from filling the disks under a night. It is off since the job may then lose samples. Use it
    // for any job that matters less than another on its antennas. See journal/decisions/side-jobs.md.
    /// Overwrite the antennas' samples that this job has yet to read, and fail it, before another job loses any
    #[arg(long, conflicts_with = "mend")]
    expendable: bool,
    /// Resume the job although your own kinds have been rebuilt; their states must still mean the same
    #[arg(long)]
    accept_new_build: bool,
    /// Have the job of this name go on with this network and this build, from where it is
    #[arg(long, conflicts_with = "accept_new_build")]
    pub(super) mend: bool,
    /// With --mend: these processes, or stages, start from their first state
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "mend")]
    afresh: Vec<String>,
    /// With --mend: these keep their states, although a stream is dealt to other parts than before
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "mend")]
    keep_state: Vec<String>,
    /// With --mend: these sinks of your own start from their first state, and clear their destinations
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "mend")]
    clear: Vec<String>,
}

impl Switches {
    /// Submits the job, and has its sources read the antennas that they name.
    pub async fn start<'a>(
        &self,
        client: &'a mut Client,
        (network, graph): (&Network, &Graph),
        registry: &Registry,
        workers: Option<u32>,
    ) -> Result<&'a Job> {
        client
            .acknowledged(async |client| self.bind(client, (network, graph), registry, workers).await)
            .await?;
        client.job(&network.name)
    }

    /// The same, for a job whose antennas are bound later.
    pub async fn submit<'a>(
        &self,
        client: &'a mut Client,
        (network, graph): (&Network, &Graph),
        registry: &Registry,
        workers: Option<u32>,
    ) -> Result<&'a Job> {
        let record = async |client: &mut Client| {
            self.record(client, (network, graph), registry, workers).await.map(drop)
        };
        client.acknowledged(record).await?;
        client.job(&network.name)
    }

    async fn bind(
        &self,
        client: &mut Client,
        (network, graph): (&Network, &Graph),
        registry: &Registry,
        workers: Option<u32>,
    ) -> Result<()> {
        let Some(sources) = Sources::of(network)? else {
            ensure!(
                !self.expendable,
                bad_input("--expendable is for jobs that read antennas from the workers' disks")
            );
            return self.record(client, (network, graph), registry, workers).await.map(drop);
        };
        let journal = Journal::new(client.store().clone());
        sources.check(&journal).await?;
        let is_new = !client.ledger().jobs.contains_key(&network.name);
        if is_new {
            sources.check_start(&journal).await?;
        }
        let job = self.record(client, (network, graph), registry, workers).await?;
        if !job.state.has_stopped() {
            sources.bind(&journal, &job.submission.folder).await?;
            if !self.mend {
                journal.array().set_expendable(&job.submission.folder, self.expendable).await?;
            }
        }
        // Nothing has kept its first samples until now. But if this command was held up, the job may have used them.
        let (name, folder) = (&network.name, job.submission.folder.clone());
        if is_new
            && let Err(refusal) = sources.check_start(&journal).await
            && client.withdraw(name, &folder).await?
        {
            return Err(refusal);
        }
        Ok(())
    }

    async fn record<'a>(
        &self,
        client: &'a mut Client,
        (network, graph): (&Network, &Graph),
        registry: &Registry,
        workers: Option<u32>,
    ) -> Result<&'a Job> {
        let starts_at = Sources::of(network)?.and_then(|sources| sources.job_start());
        let mut options =
            JobOptions { workers, detect: !self.no_detection, balance: !self.no_balancing, starts_at };
        #[cfg(feature = "radio")]
        let begun = super::observe::as_begun(client, network, registry).await?;
        #[cfg(feature = "radio")]
        let (network, graph) = begun.as_ref().map_or((network, graph), |(network, graph)| (network, graph));
        if self.mend {
            options.workers = options.workers.or(client.job(&network.name)?.options.workers);
            let [afresh, keep_state, clear] = [&self.afresh, &self.keep_state, &self.clear].map(Vec::clone);
            let (name, folder) = (&network.name, client.job(&network.name)?.submission.folder.clone());
            client.mend_with(network, &Consent { afresh, keep_state, clear }, registry).await?;
            // A submission would make the job anew if it has been removed meanwhile.
            if client.job(name)?.submission.folder == folder {
                client.resubmit(name, options).await?;
            }
            let job = client.job(name)?;
            ensure!(
                job.submission.folder == folder,
                "job `{name}` has been removed, and its name is another's"
            );
            return Ok(job);
        }
        match self.accept_new_build {
            true => client.submit_with_new_build(network, graph, registry, options).await,
            false => client.submit(network, graph, registry, options).await,
        }
    }
}

#[derive(Args)]
pub struct Submit {
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    store: StoreArgument,
    /// Start once this many workers are up, and leave any more as spares [default: use all that are up]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    workers: Option<u32>,
    #[command(flatten)]
    switches: Switches,
}

impl Submit {
    pub async fn run(self, registry: &Registry) -> Result<()> {
        let (network, graph) = self.network.load(registry)?;
        let mut client = Client::open_or_create_for(&self.store.location, &network.name).await?;
        let job = self.switches.start(&mut client, (&network, &graph), registry, self.workers).await?;
        confirm(format!("job `{}` is {}", network.name, state_name(job.state)));
        Ok(())
    }
}

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    cluster: LocalCluster,
}

impl Run {
    pub async fn run(self, registry: &Registry) -> Result<Exit> {
        let (network, graph) = self.network.load(registry)?;
        Ok(self.cluster.run(&network, &graph, registry, None).await?.exit)
    }
}
