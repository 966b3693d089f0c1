use std::ops::Range;

use kahn_dsp::beamform::POWERS;
use kahn_process::prelude::*;

use super::{Boxcar, Grid, Search};
use crate::band::Band;
use crate::elements::{Candidate, single};

/// The most seconds of sky that a verdict takes while echoes go on, its own block and the sweep included.
const LONGEST_VERDICT: f64 = 6.0;

/// The most candidates that are open at once. Beyond it, the weakest new events are dropped.
const MOST_OPEN: usize = 1024;

/// Reads each block's events from every beam, logs them as candidates, and gives a verdict on the block: 1 to dump
/// it, or 0. What several beams see of one event is one candidate, and so are a pulse and its echoes. Verdicts wait
/// while a pulse's candidate is open.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Sifter {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// What is searched for.
    pub search: Search,
    #[serde(skip)]
    pub grid: Grid,
}

pub const EVENTS: In<Boxcar> = In::new(0, "beam");
pub const VERDICTS: Out = Out::new(0, "verdicts");
pub const CANDIDATES: Out<Candidate> = Out::new(1, "candidates");

#[derive(Default, Serialize, Deserialize)]
pub struct Sifting {
    blocks_read: u64,
    verdicts_given: u64,
    open: Vec<(Open, Span)>,
    /// For each block from the next verdict's on, whether a pulse has claimed it.
    claimed: Vec<bool>,
}

/// The [`middle`] of a candidate's first event, and of its last.
type Span = [i64; 2];

/// Twice the time at the middle of the band, where a fit errs least.
fn middle(boxcar: Boxcar) -> i64 {
    boxcar.start + boxcar.end() + i64::from(boxcar.sweep)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Open {
    strongest: Boxcar,
    beam: u16,
    first_block: u64,
    last_block: u64,
    /// Its verdict could wait no longer. It stays open to take in the rest of its echoes.
    is_logged: bool,
}

/// How far a dump reaches beyond a boxcar of this width, for the pulse's wings and the error of its fit.
fn margin(width: i32) -> i64 {
    i64::from(width / 4 + 4)
}

/// How many blocks before its own an event may claim, and how many later another beam may report it.
fn slack_blocks(grid: &Grid) -> u64 {
    (margin(grid.widest()) as u64).div_ceil(POWERS as u64)
}

/// The blocks of sky that a verdict takes when no candidate is open.
fn shortest_verdict(grid: &Grid) -> u64 {
    (grid.baseline_reach() + grid.sweep_blocks()) as u64 + slack_blocks(grid) + 1
}

impl Sifter {
    pub(crate) fn longest_verdict(&self, grid: &Grid) -> u64 {
        let blocks = (LONGEST_VERDICT / self.band.block_seconds()) as u64;
        blocks.min(4096).max(shortest_verdict(grid) + slack_blocks(grid))
    }

    /// Whether an event is a candidate's own: seen in another beam, or an echo, or more of the same interference.
    fn takes(&self, (open, [first, last]): &(Open, Span), event: Boxcar, beam: u16) -> bool {
        let known = open.strongest;
        let reach = i64::from(known.width + event.width) + 4;
        let gap = (2.0 * self.search.echo_gap / self.band.power_seconds()) as i64;
        let is_echo = self.search.echo_gap > 0.0
            && (first.saturating_sub(gap)..=last.saturating_add(gap)).contains(&middle(event));
        let is_simultaneous = (middle(known) - middle(event)).abs() <= reach;
        match (known.is_pulse(), event.is_pulse()) {
            _ if open.is_logged && event.snr > known.snr => false,
            (true, true) => {
                i64::from(known.sweep - event.sweep).abs() <= 2 * reach
                    && (is_echo || is_simultaneous && beam != open.beam)
            }
            (false, false) => is_simultaneous,
            _ => false,
        }
    }

    /// Has a candidate span all of its echoes, since a weak one may be the link to a stronger.
    fn stretch(&self, open: &mut (Open, Span), events: &[(u16, Boxcar)]) {
        let mut before = None;
        while self.search.echo_gap > 0.0 && before.replace(open.1) != Some(open.1) {
            for &(beam, event) in events {
                if self.takes(open, event, beam) {
                    open.1 = [middle(event).min(open.1[0]), middle(event).max(open.1[1])];
                }
            }
        }
    }

    fn take_in(&self, state: &mut Sifting, beams: &[Token<Boxcar>]) {
        let of_beam =
            |(beam, events): (u16, &Token<Boxcar>)| events.iter().map(|&event| (beam, event)).collect();
        let mut events = (0..).zip(beams).map(of_beam).collect::<Vec<Vec<_>>>().concat();
        events.sort_by(|(_, one), (_, other)| other.snr.total_cmp(&one.snr));
        let block = state.blocks_read;
        state.open.iter_mut().for_each(|open| self.stretch(open, &events));
        for &(beam, event) in &events {
            if let Some((open, _)) = state.open.iter_mut().find(|open| self.takes(open, event, beam)) {
                open.last_block = block;
                if event.snr > open.strongest.snr {
                    (open.strongest, open.beam) = (event, beam);
                }
            } else if state.open.len() < MOST_OPEN {
                let (first_block, last_block) = (block, block);
                let open = Open { strongest: event, beam, first_block, last_block, is_logged: false };
                let mut open = (open, [middle(event); 2]);
                self.stretch(&mut open, &events);
                state.open.push(open);
            }
        }
        state.blocks_read += 1;
    }

    fn sift(&self, state: &mut Sifting, beams: <Self as Kind>::Input, writes: &mut Writes) {
        beams.iter().for_each(|beams| self.take_in(state, beams));
        let Sifting { blocks_read, verdicts_given, open, claimed } = state;
        let slack = slack_blocks(&self.grid);
        let quiet = slack.max((self.search.echo_gap / self.band.block_seconds()).ceil() as u64);
        let is_over = |open: &Open| beams.is_none() || *blocks_read - open.last_block > quiet;

        open.sort_by_key(|(open, _)| open.strongest.start);
        for open in open.iter_mut().map(|(open, _)| open).filter(|open| !open.is_logged) {
            let taken = shortest_verdict(&self.grid) + *blocks_read - 1 - open.first_block;
            if is_over(open) || taken >= self.longest_verdict(&self.grid) {
                open.is_logged = true;
                writes.write(CANDIDATES, single(self.candidate(open, taken)));
                let dump = if open.strongest.is_pulse() { self.dump(open.strongest) } else { 0..0 };
                let [first, end] =
                    [dump.start, dump.end].map(|block| block.saturating_sub(*verdicts_given) as usize);
                claimed.resize(claimed.len().max(end), false);
                claimed[first..end].fill(true);
            }
        }
        open.retain(|(open, _)| !is_over(open));

        let undecided =
            open.iter().map(|(open, _)| open).filter(|open| open.strongest.is_pulse() && !open.is_logged);
        let earliest = undecided.map(|open| open.first_block).fold(*blocks_read, u64::min);
        let decided = if beams.is_some() { earliest.saturating_sub(slack) } else { *blocks_read };
        let count = decided.saturating_sub(*verdicts_given) as usize;
        claimed.resize(claimed.len().max(count), false);
        claimed.drain(..count).for_each(|is_dumped| writes.write(VERDICTS, single(u8::from(is_dumped))));
        *verdicts_given += count as u64;
    }

    fn candidate(&self, open: &Open, verdict_blocks: u64) -> Candidate {
        let event = open.strongest;
        Candidate {
            time: (event.start + event.end()) as f64 / 2.0 * self.band.power_seconds(),
            measure: self.grid.measure(event.sweep) as f32,
            snr: event.snr as f32,
            peak_block: block_of(event.start) as u32,
            first_block: open.first_block as u32,
            verdict_blocks: verdict_blocks as u16,
            beam: open.beam,
            width: event.width as u16,
            confirmed: match event.is_pulse() {
                false => Candidate::INTERFERENCE,
                true if event.is_doubtful() => Candidate::DOUBTFUL,
                true => Candidate::PULSE,
            },
        }
    }

    fn dump(&self, pulse: Boxcar) -> Range<u64> {
        // It takes a channel's share of its sweep to cross the lowest channel.
        let last = pulse.end()
            + i64::from(pulse.sweep + pulse.sweep / self.band.channels as i32)
            + margin(pulse.width);
        match self.search.dump_blocks {
            Some(blocks) => block_of(pulse.start)..block_of(pulse.start) + u64::from(blocks),
            None => block_of(pulse.start - margin(pulse.width))..block_of(last) + 1,
        }
    }
}

fn block_of(time: i64) -> u64 {
    time.max(0) as u64 / POWERS as u64
}

impl Kind for Sifter {
    const NAME: &str = "sifter";
    const KEEPS_TIME: bool = true;
    const VERSION: u32 = 4;
    type State = Sifting;
    /// `None` once the inputs have ended, which closes every candidate.
    type Input = Option<Vec<Token<Boxcar>>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let verdicts = self.longest_verdict(&self.search.grid(self.band)?) as u32;
        declare.input_row(EVENTS, declare.connected.inputs.max(1));
        declare.output(VERDICTS, Size::Exactly(1)).tokens(verdicts).traffic(self.band.per_second(1));
        declare
            .output(CANDIDATES, Size::Exactly(size_of::<Candidate>()))
            .tokens(MOST_OPEN as u32)
            .traffic(2.0);
        declare.state_bytes = 2 * MOST_OPEN * size_of::<Open>();
        declare.cost = self.band.cost(20.0);
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.grid = self.search.grid(self.band)?;
        Ok(())
    }

    fn read(&self, state: &Sifting, reads: &mut Reads) -> Read<Self::Input> {
        match reads.read_or_none(EVENTS)? {
            None if state.verdicts_given == state.blocks_read => reads.end(),
            None => Ok(None),
            Some(first) => {
                Ok(Some([vec![first], reads.read_row(EVENTS.nth(1), reads.input_count() - 1)?].concat()))
            }
        }
    }

    fn fire(&mut self, state: &mut Sifting, beams: Self::Input, writes: &mut Writes) -> Result<()> {
        self.sift(state, beams, writes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kahn_network::Trial;

    use super::*;
    use crate::search::SearchRequest;

    /// Sifts 80 blocks of two beams with these events (block, beam, strength, sweep). Gives the dumped blocks and
    /// the candidates.
    fn sift(request: SearchRequest, events: &[(i64, usize, f64, i32)]) -> (Vec<usize>, Vec<Candidate>) {
        let of_beam = |beam| {
            (0..80).map(move |block| {
                let found = events.iter().filter(|event| (event.0, event.1) == (block, beam));
                let boxcar =
                    |event: &(_, _, _, _)| Boxcar::across_band(256, block * 64 + 30, 2, event.3, event.2);
                found.map(boxcar).collect::<Vec<_>>()
            })
        };
        let band = Band::SEEDED;
        let sifter = Sifter { band, search: request.settle(band).unwrap(), grid: Grid::default() };
        let outcome =
            Trial::new(sifter).feed(EVENTS, of_beam(0)).feed(EVENTS.nth(1), of_beam(1)).check().unwrap();
        let verdicts = outcome.tokens(VERDICTS).concat();
        assert_eq!(verdicts.len(), 80);
        ((0..80).filter(|&block| verdicts[block] == 1).collect(), outcome.tokens(CANDIDATES).concat())
    }

    #[test]
    fn interference_is_logged_and_hides_no_pulse() {
        let (dumped, candidates) = sift(SearchRequest::SEEDED, &[(5, 0, 9.0, 200), (6, 0, 30.0, 0)]);
        assert_eq!(
            (dumped, candidates.iter().map(|found| found.confirmed).collect()),
            (vec![5, 6], vec![1, 0])
        );
    }

    #[test]
    fn beams_share_a_candidate_only_for_the_same_pulse() {
        let events = [(5, 0, 9.0, 200), (5, 1, 30.0, 201), (5, 0, 12.0, 100), (6, 1, 30.0, 200)];
        let (dumped, candidates) = sift(SearchRequest::default(), &events);
        let found: Vec<_> =
            candidates.iter().map(|found| (found.peak_block, found.beam, found.snr)).collect();
        assert_eq!((dumped, found), ((5..=9).collect(), vec![(5, 1, 30.0), (5, 0, 12.0), (6, 1, 30.0)]));
    }

    #[test]
    fn echoes_hold_a_verdict_for_six_seconds_and_no_longer() {
        let train: Vec<_> = (0..15).map(|echo| (3 + 4 * echo, 0, 40.0 - echo as f64, 200)).collect();
        let (dumped, candidates) = sift(SearchRequest::SEEDED, &train);
        assert_eq!((dumped, candidates.len(), candidates[0].verdict_blocks), (vec![3, 4], 1, 57));
    }

    #[test]
    fn the_end_closes_a_candidate() {
        assert_eq!(sift(SearchRequest::SEEDED, &[(77, 1, 9.0, 200)]).0, [77, 78]);
    }
}
