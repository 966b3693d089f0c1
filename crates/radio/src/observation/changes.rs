//! A user's own stages in the observation's network: in place of ours, or fed by a copy of a stream.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use kahn_kinds::{Fork, Sink};
use kahn_network::{Network, ProcessSpec, did_you_mean};
use kahn_process::Params;
use kahn_process::prelude::*;
use serde_json::Value;

use super::Instrument;
use super::earlier::disconnect_stokes;
use crate::antenna::{calibrator, channelizer, gate, rfi_filter, unpacker, weigher};
use crate::channel::{beamformer, correlator, solver};
use crate::search::{baseline, beam, sifter, verifier};

/// The streams that have names, by stage and port. Any other is tapped by its port's number.
const STREAMS: &[(&str, &str, usize)] = &[
    ("raw_fork", "raw", 0),
    ("channelizer", "voltages", channelizer::VOLTAGES.number()),
    ("unpacker", "voltages", unpacker::VOLTAGES.number()),
    ("unpacker", "sent", unpacker::SENT.number()),
    ("rfi_filter", "levels", rfi_filter::LEVELS.number()),
    ("rfi_filter", "flags", rfi_filter::FLAGS.number()),
    ("weigher", "factors", weigher::FACTORS.number()),
    ("weigher", "weights", weigher::WEIGHTS.number()),
    ("calibrator", "calibrated", calibrator::CALIBRATED.number()),
    ("gate", "dumped", gate::DUMPED.number()),
    ("beamformer", "packets", beamformer::PACKETS.number()),
    ("beamformer", "powers", beamformer::BEAMS.number()),
    ("correlator", "visibilities", correlator::VISIBILITIES.number()),
    ("solver", "solutions", solver::SOLUTIONS.number()),
    ("solver", "visibilities", solver::VISIBILITIES.number()),
    ("assembler", "powers", beam::SPECTRA.number()),
    ("baseline", "deviations", baseline::DEVIATIONS.number()),
    ("baseline", "parts", baseline::PARTS.number()),
    ("verifier", "events", verifier::EVENTS.number()),
    ("sifter", "verdicts", sifter::VERDICTS.number()),
    ("sifter", "candidates", sifter::CANDIDATES.number()),
];

/// A `kind` and its parameters.
#[derive(Clone, Debug, Deserialize)]
pub struct Stage {
    kind: String,
    #[serde(flatten)]
    params: Params,
}

/// By the name of a stage, or of one of its processes.
pub type Replacements = BTreeMap<String, Stage>;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tap {
    /// That of its sinks, to which the tapped process's number is added.
    name: String,
    /// `stage.port` or `process.port`.
    from: String,
    #[serde(default)]
    through: Vec<Stage>,
    /// False if the last stage writes nothing.
    save: Option<bool>,
}

/// Stages to replace, and streams to tap.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Changes {
    pub(super) replace: Replacements,
    pub(super) taps: Vec<Tap>,
}

impl std::str::FromStr for Changes {
    type Err = std::io::Error;

    fn from_str(json: &str) -> Result<Self, Self::Err> {
        let json = json.strip_prefix('@').map_or_else(|| Ok(json.into()), std::fs::read_to_string)?;
        Ok(serde_json::from_str(&json)?)
    }
}

/// A process's stage, and the numbers that follow that in its name.
fn split_name(name: &str) -> (&str, &str) {
    name.split_at(name.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '_').len())
}

/// The names of the processes that a stage has, or that one name.
fn select(network: &Network, wanted: &str) -> Result<Vec<String>> {
    let names = || network.processes.iter().map(|process| process.name.as_str());
    let found: Vec<_> =
        names().filter(|&name| name == wanted || split_name(name).0 == wanted).map(String::from).collect();
    let stages = || names().map(|name| split_name(name).0).collect::<BTreeSet<_>>();
    ensure!(
        !found.is_empty(),
        "the observation has no stage or process `{wanted}`; {}",
        did_you_mean(wanted, stages())
    );
    Ok(found)
}

impl Stage {
    /// A process of it. A parameter that is `"{n}"` becomes the first number of the process that it stands by.
    fn process(&self, name: String, beside: &str) -> ProcessSpec {
        fn fill(value: &mut Value, number: u64) {
            match value {
                Value::String(text) if text == "{n}" => *value = number.into(),
                Value::Array(items) => items.iter_mut().for_each(|item| fill(item, number)),
                Value::Object(table) => table.values_mut().for_each(|item| fill(item, number)),
                _ => {}
            }
        }
        let number = split_name(beside).1.split('_').find_map(|word| word.parse().ok()).unwrap_or(0);
        let mut params = self.params.clone();
        params.values_mut().for_each(|value| fill(value, number));
        ProcessSpec { name, kind: self.kind.clone(), group: None, params }
    }
}

/// A network that is being changed.
struct Editor {
    network: Network,
    /// The channel from each output.
    channels: HashMap<String, usize>,
}

impl Editor {
    fn connect(&mut self, from: String, to: String) {
        self.channels.insert(from.clone(), self.network.channels.len());
        self.network.connect_named(from, to);
    }

    /// Puts a fork with this name into the channel from an output, and gives the fork's other output.
    fn copy(&mut self, output: &str, fork: String) -> Result<String> {
        let &index = self.channels.get(output).with_context(|| format!("there is no output `{output}`"))?;
        let reader = std::mem::replace(&mut self.network.channels[index].to, format!("{fork}.0"));
        self.connect(format!("{fork}.0"), reader);
        self.network.add(&fork, Fork {});
        Ok(format!("{fork}.1"))
    }

    /// Adds a process that reads an output, and gives its own.
    fn append(&mut self, output: String, process: ProcessSpec) -> String {
        let port = format!("{}.0", process.name);
        self.connect(output, port.clone());
        self.network.processes.push(process);
        port
    }

    fn replace(&mut self, wanted: &str, stage: &Stage) -> Result<()> {
        let names = BTreeSet::from_iter(select(&self.network, wanted)?);
        for index in 0..self.network.processes.len() {
            let ProcessSpec { name, kind, .. } = &self.network.processes[index];
            if !names.contains(name) {
                continue;
            }
            ensure!(
                ![Sink::NAME, Instrument::NAME].contains(&&**kind),
                "the products need it; tap the stream instead"
            );
            let name = name.clone();
            match split_name(&name) {
                // Ours stays to apply the flags, and to see to masks, gaps and saturation.
                ("rfi_filter", number) => {
                    let [unpacked, made] = ["unpacker", "channelizer"].map(|it| format!("{it}{number}.0"));
                    let output = if self.channels.contains_key(&unpacked) { unpacked } else { made };
                    let voltages = self.copy(&output, format!("voltage_fork{number}"))?;
                    let flags = self.append(voltages, stage.process(format!("flagger{number}"), &name));
                    self.connect(flags, format!("{name}.{}", rfi_filter::GIVEN.number()));
                }
                _ => self.network.processes[index] = stage.process(name.clone(), &name),
            }
        }
        Ok(())
    }

    fn tap(&mut self, Tap { name, from, through, save }: &Tap) -> Result<()> {
        let (wanted, port) = from.split_once('.').unwrap_or((from, "0"));
        let (processes, stage) = (select(&self.network, wanted)?, split_name(wanted).0);
        let streams = STREAMS.iter().filter(|stream| stream.0 == stage);
        let named = streams.clone().find(|stream| stream.1 == port).map(|stream| stream.2);
        let port = named.or(port.parse().ok()).with_context(|| {
            format!(
                "`{stage}` has no stream `{port}`; give a port's number{}",
                streams.map(|stream| format!(", or `{}`", stream.1)).collect::<String>()
            )
        })?;
        ensure!(*save != Some(false) || !through.is_empty(), "it has neither stages nor a sink");
        for process in processes {
            let numbers = split_name(&process).1;
            let mut output = self.copy(&format!("{process}.{port}"), format!("{name}_fork{numbers}"))?;
            for (stage, step) in through.iter().zip(1..) {
                output = self.append(output, stage.process(format!("{name}_step_{step}{numbers}"), &process));
            }
            if *save != Some(false) {
                let sink = Stage { kind: Sink::NAME.into(), params: Params::new() };
                self.append(output, sink.process(format!("{name}{numbers}"), &process));
            }
        }
        Ok(())
    }
}

impl Changes {
    /// Adds others, whose replacements take the place of these.
    pub(super) fn extend(&mut self, others: Self) {
        self.replace.extend(others.replace);
        self.taps.extend(others.taps);
    }

    /// Makes each stage's `file` and `path` start from a directory.
    pub(super) fn with_paths_from(mut self, directory: &Path) -> Self {
        for stage in self.replace.values_mut().chain(self.taps.iter_mut().flat_map(|tap| &mut tap.through)) {
            for key in ["file", "path"] {
                if let Some(Value::String(path)) = stage.params.get_mut(key) {
                    *path = directory.join(&path).to_string_lossy().into();
                }
            }
        }
        self
    }

    pub(super) fn apply(&self, network: Network) -> Result<Network> {
        if self.replace.is_empty() && self.taps.is_empty() {
            return Ok(network);
        }
        let channels = network.channels.iter().map(|channel| channel.from.clone()).zip(0..).collect();
        let mut editor = Editor { network, channels };
        for (wanted, stage) in &self.replace {
            editor.replace(wanted, stage).with_context(|| format!("cannot replace `{wanted}`"))?;
        }
        // Only our own baseline reads Q, U and V.
        let replaced = editor.network.processes.iter().filter(|it| it.kind != baseline::Baseline::NAME);
        let replaced = BTreeSet::from_iter(replaced.map(|process| process.name.clone()));
        for tap in &self.taps {
            editor.tap(tap).with_context(|| format!("the tap `{}`", tap.name))?;
        }
        disconnect_stokes(&mut editor.network, |name| replaced.contains(name));
        Ok(editor.network)
    }
}
