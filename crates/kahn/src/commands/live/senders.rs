//! Playing an observation's simulated sky to the workers, over UDP and in real time.

use std::net::IpAddr;
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow};
use kahn_client::{Client, bad_input};
use kahn_ingest::{Antenna, AntennaMap, Antennas, Binding, Journal};
use kahn_radio::Observation;
use kahn_recordings::Sample;

use super::blame;
use crate::checks::machine::cores;
use crate::terminal::{counted, note};

/// A thread makes the sky's shared signals once for all its antennas.
const ANTENNAS_FOR_THREAD: usize = 12;
const LOOK_FOR_JOB_EVERY: Duration = Duration::from_millis(500);

/// Starts playing the antennas that the map expects from any of these addresses.
pub fn start(
    observation: &Observation,
    (map, binding): (&AntennaMap, &Binding),
    from: &[IpAddr],
) -> Result<Vec<JoinHandle<Result<()>>>> {
    let rate = u64::from(binding.sample_rate);
    // Zeros come before the sky, so that when it starts the paths are open and each antenna has its holders.
    let lead_in = binding.start.saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
    let mut antennas = Vec::new();
    for (station, mut sky) in (0..).zip(observation.signals().map_err(bad_input)?) {
        let is_ours = |route: &&kahn_ingest::Route| route.senders.iter().any(|sender| from.contains(sender));
        let Some(route) = map.routes.get(&station).filter(is_ours) else { continue };
        let signal = move |first: u64, samples: &mut [Sample]| {
            match first.checked_sub(lead_in * rate) {
                Some(first) => sky(first, samples),
                None => samples.fill(Sample::default()),
            }
            Ok(())
        };
        let to = route.group.map_or_else(|| route.listeners.clone(), |group| vec![group]);
        antennas.push(Antenna {
            station,
            to,
            signal: Some(Box::new(signal)),
            record: Box::new(std::io::sink()),
        });
    }
    if antennas.is_empty() {
        return Err(bad_input("the cluster's map expects no antenna from that host; see `kahn map`"));
    }
    let sky_samples = binding.length.ok_or(anyhow!("the job has no end"))? / size_of::<Sample>() as u64;
    let sending = Antennas {
        start: Some(binding.start - lead_in),
        sample_rate: binding.sample_rate,
        // The last block is sealed once later frames have come.
        samples: lead_in * rate + sky_samples + rate / 2,
        ..Antennas::default()
    };
    let threads = antennas.len().div_ceil(ANTENNAS_FOR_THREAD).min(cores() as usize);
    let start = |left: usize| {
        let (sending, share) = (sending.clone(), antennas.split_off(antennas.len() - antennas.len() / left));
        Ok(thread::Builder::new()
            .name("antennas".into())
            .spawn(move || sending.send(share).map_err(blame))?)
    };
    (1..=threads).rev().map(start).collect()
}

/// Waits until the observation's job has been submitted, and plays this host's antennas to its end.
pub async fn send(client: &mut Client, observation: &Observation, from: &[IpAddr]) -> Result<()> {
    let (journal, name) = (Journal::new(client.store().clone()), &observation.name);
    note(format!("waiting for job `{name}`"));
    let binding = loop {
        if let Some(job) = client.job(name).ok().filter(|job| !job.state.has_stopped())
            && let Some(binding) = journal.array().binding(&job.submission.folder).await?
        {
            break binding;
        }
        tokio::time::sleep(LOOK_FOR_JOB_EVERY).await;
        client.refresh().await?;
    };
    let (antennas, kahn_radio::Instrument { band, .. }) = observation.heard().map_err(bad_input)?;
    if (antennas.len(), band.sample_rate) != (binding.stations.len(), binding.sample_rate.into()) {
        let count = counted(binding.stations.len() as u64, "antenna");
        return Err(bad_input(format!(
            "job `{name}` has {count} at {} Hz; give its options here too",
            binding.sample_rate
        )));
    }
    let map = journal.array().map().await?.expect("a bound job has a map");
    note("sending");
    start(observation, (&map, &binding), from)?
        .into_iter()
        .try_for_each(|thread| thread.join().expect("a panic ends the process"))
}
