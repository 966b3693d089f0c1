//! Joins the stages into the observation's network. No channel states a capacity.
//!
//! | for each | processes | at full size |
//! | --- | --- | --- |
//! | antenna | `antenna`, `raw_fork`, `channelizer`, `rfi_filter`, `rfi_reporter`, `weigher`, `calibrator`, `gate`, `dump` | 10,800 |
//! | `--packet-inputs` inputs | `packer` | 400 |
//! | station | `station_solutions`, `station_gains`, `station_verdicts`, `station_weights`, `weight_mask`, `station_rfi`, `weights`, `summed` | 960 |
//! | channel | `beamformer`, `correlator`, `solver`, `visibilities` | 1,024 |
//! | beam | `assembler`, `beam`, `baseline`, `beam_fork`, `dedisperser`, 48 × `boxcars`, `verifier` | 1,728 |
//! | array | 16 × `subband`, `sifter`, `verdict_fork`, `gain_table`, `block_fork`, `block_counter`, `rfi_merge`, `instrument` and seven sinks | 30 |
//!
//! With cable delays or other than 256 channels, an `aligner` follows each `antenna`. Where antennas send spectra, an
//! `unpacker` takes the place of that, `raw_fork` and `channelizer`.
//!
//! No channel states a capacity. Queues grow where the sky makes tokens wait: raw blocks wait for their
//! verdict (28 to 57 blocks), weights wait until their integration is solved, and RFI events wait for the
//! antenna that has been silent longest (up to 95 blocks).
//!
//! The design is explained in `journal/decisions/observation-graph.md`.

use kahn_kinds::{Deal, Fork, Gather, Merge, Sink};
use kahn_network::{Network, Outlet, ProcessHandle};
use kahn_process::{Element, Result};

use super::{Instrument, Plan, manifest};
use crate::antenna::aligner::{self, Aligner};
use crate::antenna::block_counter::{self, BlockCounter};
use crate::antenna::calibrator::{self, Calibrator};
use crate::antenna::channelizer::{self, Channelizer};
use crate::antenna::gate::{self, DumpGate};
use crate::antenna::packer::{self, Packer};
use crate::antenna::rfi_filter::{self, RfiFilter};
use crate::antenna::rfi_reporter::{self, RfiReporter};
use crate::antenna::unpacker::{self, Unpacker};
use crate::antenna::weigher::{self, Weigher};
use crate::antenna::weight_mask::{self, WeightMask};
use crate::channel::beamformer::{self, Beamformer};
use crate::channel::correlator::{self, Correlator};
use crate::channel::gain_table::{self, GainTable};
use crate::channel::solver::{self, Solver};
use crate::search::Grid;
use crate::search::baseline::{self, Baseline};
use crate::search::beam::{self, BeamAssembler};
use crate::search::dedisperser::{self, Dedisperser};
use crate::search::filter::{self, BoxcarFilter};
use crate::search::sifter::{self, Sifter};
use crate::search::subband::{self, SUBBAND_CHANNELS, Subband};
use crate::search::verifier::{self, Verifier};
use crate::units::{CHANNELS, STATION_ANTENNAS};
use crate::{RULES, SEEDED_RULES};

/// The network under construction, and the processes that the whole array shares.
struct Wiring<'a> {
    network: Network,
    plan: &'a Plan,
    gain_table: ProcessHandle,
    block_counter: ProcessHandle,
    rfi_merge: ProcessHandle,
    verdict_fork: ProcessHandle,
    sifter: ProcessHandle,
    subbands: Vec<ProcessHandle>,
    packers: Vec<ProcessHandle>,
}

/// The processes that a station's antennas share.
struct Station {
    gains: ProcessHandle,
    verdicts: ProcessHandle,
    weights: ProcessHandle,
    events: ProcessHandle,
}

pub fn network(name: &str, plan: &Plan) -> Result<Network> {
    let (antennas, integration) = (plan.inputs.len(), plan.instrument.integration);
    let band = plan.instrument.band;
    let mut network = Network::new(name);
    network.lockstep = true;
    let mut wiring = Wiring {
        plan,
        gain_table: network.add("gain_table", GainTable { band, antennas, integration, rules: SEEDED_RULES }),
        block_counter: network.add("block_counter", BlockCounter { band, integration }),
        rfi_merge: network.add("rfi_merge", Merge {}),
        verdict_fork: network.add("verdict_fork", Fork {}),
        sifter: network.add("sifter", Sifter { band, search: plan.instrument.search, grid: Grid::default() }),
        subbands: (0..band.channels.div_ceil(SUBBAND_CHANNELS))
            .map(|n| network.add(format!("subband_{n}"), Subband { band }))
            .collect(),
        packers: (0..antennas.div_ceil(plan.packet_inputs.get()))
            .map(|n| network.add(format!("packer_{n}"), Packer { band }))
            .collect(),
        network,
    };
    let stations: Vec<_> =
        (0..antennas.div_ceil(STATION_ANTENNAS)).map(|number| wiring.station(number)).collect();
    (0..antennas).for_each(|number| wiring.antenna(number, &stations[number / STATION_ANTENNAS]));
    (0..band.channels).for_each(|number| wiring.channel(number));
    let groups = plan.instrument.search.grid(band)?.groups();
    (0..plan.instrument.field.beams()).for_each(|number| wiring.beam(number, groups));
    Ok(wiring.finish())
}

impl Wiring<'_> {
    fn save<T: Element>(&mut self, name: impl Into<String>, tokens: Outlet<T>) {
        let sink = self.network.add(name, Sink {});
        self.network.connect(tokens, sink.input(Sink::IN));
    }

    fn fork<T: Element>(&mut self, name: String, tokens: Outlet<T>) -> impl Fn(usize) -> Outlet + use<T> {
        let fork = self.network.add(name, Fork {});
        self.network.connect(tokens, fork.input(Fork::IN));
        move |copy| fork.output(Fork::OUT.nth(copy))
    }

    fn station(&mut self, number: usize) -> Station {
        let solutions = self.fork(
            format!("station_solutions_{number}"),
            self.gain_table.output(gain_table::STATIONS.nth(number)),
        );
        let network = &mut self.network;
        let station = Station {
            gains: network.add(format!("station_gains_{number}"), Deal::default()),
            verdicts: network.add(format!("station_verdicts_{number}"), Fork {}),
            weights: network.add(format!("station_weights_{number}"), Gather::default()),
            events: network.add(format!("station_rfi_{number}"), Merge {}),
        };
        network.connect(solutions(0), station.gains.input(Deal::IN));
        network
            .connect(self.verdict_fork.output(Fork::OUT.nth(1 + number)), station.verdicts.input(Fork::IN));
        network.connect(station.events.output(Merge::OUT), self.rfi_merge.input(Merge::IN.nth(number)));

        let (all, Instrument { band, integration, .. }) = (self.plan.inputs.len(), &self.plan.instrument);
        let antennas = STATION_ANTENNAS.min(all - number * STATION_ANTENNAS);
        let has_given = self.plan.instrument.given.is_some();
        let calibrates = has_given || !self.plan.instrument.field.catalogue().sources.is_empty();
        let mask = WeightMask { band: *band, integration: *integration, antennas, calibrates, has_given };
        let mask = network.add(format!("weight_mask_{number}"), mask);
        network.connect(solutions(1), mask.input(weight_mask::SOLUTIONS));
        network.connect(station.weights.output(Gather::OUT), mask.input(weight_mask::UNMASKED));
        let blocks = self.block_counter.output(block_counter::STATIONS.nth(number));
        network.connect(blocks, mask.input(weight_mask::BLOCKS));
        self.save(format!("weights_{number}"), mask.output(weight_mask::WEIGHTS));
        self.save(format!("summed_{number}"), mask.output(weight_mask::SUMMED));
        station
    }

    fn antenna(&mut self, number: usize, station: &Station) {
        let band = self.plan.instrument.band;
        let (member, integration) = (number % STATION_ANTENNAS, self.plan.instrument.integration);
        let (shift, phasing) = self.plan.instrument.phasing(number, self.plan.simulated[number].position);
        let mut source = self.plan.inputs[number].add_to(&mut self.network, self.plan, number);
        if !band.channelized && (shift > 0 || band.channels != CHANNELS) {
            let aligner = self.network.add(format!("aligner_{number}"), Aligner { band, shift });
            self.network.connect(source.output_at(0), aligner.input(aligner::SOURCE));
            source = aligner;
        }
        let channelizer = match self.plan.instrument.spectra.clone() {
            Some(spectra) => self.network.add(format!("unpacker_{number}"), Unpacker { band, spectra }),
            None => self.network.add(format!("channelizer_{number}"), Channelizer { band }),
        };
        let filter = self.network.add(
            format!("rfi_filter_{number}"),
            RfiFilter {
                band,
                flagging: self.plan.instrument.flagging.clone(),
                within_blocks: false,
                masks: Default::default(),
            },
        );
        let reporter =
            self.network.add(format!("rfi_reporter_{number}"), RfiReporter { band, antenna: number as u16 });
        let calibrator = self.network.add(format!("calibrator_{number}"), Calibrator { band });
        let flagged = self.plan.instrument.labels.flagged.contains(&number);
        let given = self.plan.instrument.given.as_ref().map(|given| given.of_input(number, band.channels));
        let weigher = self
            .network
            .add(format!("weigher_{number}"), Weigher { band, integration, phasing, flagged, given });
        let gate = self.network.add(format!("gate_{number}"), DumpGate { band });
        let raw = (!band.channelized).then(|| self.fork(format!("raw_fork_{number}"), source.output_at(0)));

        let (network, packed) = (&mut self.network, self.plan.packet_inputs.get());
        let voltages = if let Some(raw) = &raw {
            network.connect(raw(0), channelizer.input(channelizer::RAW));
            channelizer::VOLTAGES
        } else {
            network.connect(source.output_at(0), channelizer.input(unpacker::STREAM));
            unpacker::VOLTAGES
        };
        network.connect(channelizer.output(voltages), filter.input(rfi_filter::VOLTAGES));
        network.connect(filter.output(rfi_filter::PASSED), calibrator.input(calibrator::VOLTAGES));
        network.connect(filter.output(rfi_filter::LEVELS), weigher.input(weigher::LEVELS));
        network.connect(weigher.output(weigher::FACTORS), calibrator.input(calibrator::FACTORS));
        network.connect(station.gains.output(Deal::OUT.nth(member)), weigher.input(weigher::SOLUTIONS));
        network.connect(
            calibrator.output(calibrator::CALIBRATED),
            self.packers[number / packed].input(packer::ANTENNAS.nth(number % packed)),
        );

        network.connect(weigher.output(weigher::WEIGHTS), station.weights.input(Gather::IN.nth(member)));
        network.connect(filter.output(rfi_filter::FLAGS), reporter.input(rfi_reporter::FLAGS));
        network.connect(reporter.output(rfi_reporter::EVENTS), station.events.input(Merge::IN.nth(member)));

        match raw {
            Some(raw) => _ = network.connect(raw(1), gate.input(gate::RAW)),
            None => _ = network.connect(channelizer.output(unpacker::SENT), gate.input(gate::RAW)),
        }
        network.connect(station.verdicts.output(Fork::OUT.nth(member)), gate.input(gate::VERDICTS));
        self.save(format!("dump_{number}"), gate.output(gate::DUMPED));
    }

    fn channel(&mut self, channel: usize) {
        let Instrument { band, ref layout, ref field, integration, ref given, .. } = self.plan.instrument;
        let (layout, field) = (layout.clone(), field.clone());
        let given = given.as_ref().map(|given| given.of_channel(channel, band.channels));
        let (network, packet_inputs) = (&mut self.network, self.plan.packet_inputs);
        let correlator = Correlator { band, antennas: self.plan.inputs.len(), integration, packet_inputs };
        let lacking = given.iter().filter(|given| given.has_any(self.plan.inputs.len()));
        let lacking = lacking.flat_map(|given| given.lacking.clone()).collect();
        let solver = Solver {
            band,
            channel,
            layout: layout.clone(),
            field: field.clone(),
            integration,
            given,
            rules: if field.catalogue().wideband { RULES } else { SEEDED_RULES },
            held: None,
        };
        let beamformer = Beamformer {
            band,
            channel,
            layout,
            field,
            integration,
            packet_inputs,
            lacking,
            pointings: Default::default(),
            steered: None,
        };
        let beamformer = network.add(format!("beamformer_{channel}"), beamformer);
        let correlator = network.add(format!("correlator_{channel}"), correlator);
        let solver = network.add(format!("solver_{channel}"), solver);

        for (number, packer) in self.packers.iter().enumerate() {
            let packets = packer.output(packer::PACKETS.nth(channel));
            network.connect(packets, beamformer.input(beamformer::PACKERS.nth(number)));
        }
        let (subband, member) = (self.subbands[channel / SUBBAND_CHANNELS], channel % SUBBAND_CHANNELS);
        network.connect(beamformer.output(beamformer::BEAMS), subband.input(subband::CHANNELS.nth(member)));
        network.connect(beamformer.output(beamformer::PACKETS), correlator.input(correlator::PACKETS));
        network.connect(correlator.output(correlator::VISIBILITIES), solver.input(solver::MEASURED));
        network.connect(correlator.output(correlator::PRESENCE), solver.input(solver::PRESENCE));
        network.connect(
            solver.output(solver::SOLUTIONS),
            self.gain_table.input(gain_table::SOLUTIONS.nth(channel)),
        );
        network.connect(solver.output(solver::BEAM_WEIGHTS), beamformer.input(beamformer::WEIGHTS));
        self.save(format!("visibilities_{channel}"), solver.output(solver::VISIBILITIES));
    }

    /// Joins and saves row `row` of what the beamformers write.
    fn assembler(&mut self, name: String, sink: String, row: usize) -> ProcessHandle {
        let band = self.plan.instrument.band;
        let assembler = self.network.add(name, BeamAssembler { band });
        self.save(sink, assembler.output(beam::SPECTRA));
        for (index, subband) in self.subbands.iter().enumerate() {
            self.network
                .connect(subband.output(subband::BEAMS.nth(row)), assembler.input(beam::SUBBANDS.nth(index)));
        }
        assembler
    }

    fn beam(&mut self, number: usize, groups: usize) {
        let Instrument { band, search, ref field, .. } = self.plan.instrument;
        let assembler = self.assembler(format!("assembler_{number}"), format!("beam_{number}"), number);
        let parameters = (1..band.polarisations.pow(2)).zip(["q", "u", "v"]);
        let stokes = Vec::from_iter(parameters.map(|(index, parameter)| {
            self.assembler(
                format!("{parameter}_assembler_{number}"),
                format!("stokes_{parameter}_{number}"),
                index * field.beams() + number,
            )
        }));
        let baseline = self.network.add(format!("baseline_{number}"), Baseline { band, search, reach: 0 });
        let (powers, reader) = (assembler.output(beam::SERIES), baseline.input(baseline::POWERS_IN));
        if number == 0 {
            let powers = self.fork("block_fork".into(), powers);
            self.network.connect(powers(0), reader);
            self.network.connect(powers(1), self.block_counter.input(block_counter::BLOCKS));
        } else {
            self.network.connect(powers, reader);
        }
        for (index, assembler) in stokes.into_iter().enumerate() {
            self.network.connect(assembler.output(beam::SERIES), baseline.input(baseline::STOKES.nth(index)));
        }
        let deviations = self.fork(format!("beam_fork_{number}"), baseline.output(baseline::DEVIATIONS));

        let network = &mut self.network;
        let dedisperser = Dedisperser { band, search, tree: Default::default() };
        let dedisperser = network.add(format!("dedisperser_{number}"), dedisperser);
        let verifier =
            network.add(format!("verifier_{number}"), Verifier { band, search, grid: Grid::default() });
        network.connect(deviations(0), dedisperser.input(dedisperser::DEVIATIONS));
        network.connect(deviations(1), verifier.input(verifier::DEVIATIONS));
        network.connect(baseline.output(baseline::PARTS), verifier.input(verifier::PARTS));
        for group in 0..groups {
            let filter = BoxcarFilter { band, search, trials: group, tables: Default::default() };
            let filter = network.add(format!("boxcars_{number}_{group}"), filter);
            network.connect(dedisperser.output(dedisperser::SERIES.nth(group)), filter.input(filter::SERIES));
            network.connect(filter.output(filter::HITS), verifier.input(verifier::HITS.nth(group)));
        }
        network.connect(verifier.output(verifier::EVENTS), self.sifter.input(sifter::EVENTS.nth(number)));
    }

    /// Adds the sinks of the shared processes.
    fn finish(mut self) -> Network {
        let (sifter, instrument) =
            (self.sifter, self.network.add("instrument", self.plan.instrument.clone()));
        self.network.connect(sifter.output(sifter::VERDICTS), self.verdict_fork.input(Fork::IN));
        self.save("verdicts", self.verdict_fork.output(Fork::OUT));
        self.save("candidates", sifter.output(sifter::CANDIDATES));
        self.save("gains", self.gain_table.output(gain_table::GAINS));
        self.save("gain_quality", self.gain_table.output(gain_table::QUALITIES));
        self.save("gain_bounds", self.gain_table.output(gain_table::BOUNDS));
        self.save("rfi_log", self.rfi_merge.output(Merge::OUT));
        self.save("manifest", instrument.output(manifest::TEXT));
        self.network
    }
}
