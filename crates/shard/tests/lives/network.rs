//! Random networks whose processes follow scripts.
//!
//! The scripts are cut from one random execution, which also gives the right output. So there are loops, backlogs, unread
//! tokens, readers that end first, readers that read to the end, and processes that nobody needs.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;
use kahn_network::placement::Slot;
use kahn_process::engine::{TokenSizes, checksum};
use kahn_process::{Codec, Declaration, In, Kind, Out, Read, Reads, Result, Size, Token, Writes};
use kahn_protocol::lives::Life;
use kahn_protocol::plan::{Beyond, EndPlan, Footprint, Place, ProcessPlan, ShardPlan};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const LARGEST: usize = 3000;

#[derive(Clone, Copy, Serialize, Deserialize, JsonSchema)]
enum Step {
    Read(usize),
    Write(usize),
}

#[derive(Clone, Default, Serialize, Deserialize, JsonSchema)]
pub struct Script<const RUNS_OTHER_CODE: bool = true> {
    /// Each with the millisecond at which it is due.
    steps: Vec<(u64, Step)>,
    is_sink: bool,
    /// It changes every token that is written.
    pub salt: u64,
}

fn token(state: u64) -> Vec<u8> {
    let mut random = Rng::with_seed(state);
    let mut bytes = vec![0; if random.bool() { 9 } else { random.usize(9..=LARGEST) }];
    let zeros = random.usize(..2);
    random.fill(&mut bytes[zeros..]);
    bytes
}

impl<const RUNS_OTHER_CODE: bool> Kind for Script<RUNS_OTHER_CODE> {
    const NAME: &str = if RUNS_OTHER_CODE { "script" } else { "plain-script" };
    const RUNS_OTHER_CODE: bool = RUNS_OTHER_CODE;
    const CODECS: &[Codec] = &[Codec {
        outputs: 1..3,
        pack: |token, packed| packed.extend(token.strip_prefix(&[0]).unwrap_or(token)),
        unpack: |packed, token| token[1..].copy_from_slice(packed),
    }];
    /// The next step, and a checksum of all before it.
    type State = (usize, u64);
    type Input = Option<Token>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input_row(In::<u8>::new(0, "in"), declare.connected.inputs);
        match self.is_sink {
            true => declare.sink(Size::AtMost(LARGEST)),
            false => {
                declare.output_row(Out::<u8>::new(0, "out"), declare.connected.outputs, Size::AtMost(LARGEST))
            }
        };
        Ok(())
    }

    fn due(&self, &(next, _): &(usize, u64)) -> Option<Duration> {
        self.steps.get(next).map(|&(due, _)| Duration::from_millis(due))
    }

    fn read(&self, &(next, _): &(usize, u64), reads: &mut Reads) -> Read<Option<Token>> {
        match self.steps.get(next) {
            Some(&(_, Step::Read(port))) => reads.read_or_none(In::new(port, "in")),
            Some(_) => Ok(None),
            None => reads.end(),
        }
    }

    fn fire(
        &mut self,
        (next, state): &mut (usize, u64),
        input: Option<Token>,
        writes: &mut Writes,
    ) -> Result<()> {
        *state = checksum(*state, input.as_deref().unwrap_or_default());
        if let (_, Step::Write(port)) = self.steps[*next] {
            writes.write(Out::new(port, "out"), Token::from_slice(&token(*state ^ self.salt)));
        }
        *next += 1;
        Ok(())
    }
}

#[derive(Clone, Default)]
pub struct Process {
    pub seat: u32,
    pub script: Script,
    /// For a sink, all that it should save.
    pub output: Option<Vec<u8>>,
    inputs: Vec<usize>,
    outputs: Vec<usize>,
    state: u64,
}

struct Channel {
    writer: usize,
    reader: usize,
    share: u64,
    tokens: VecDeque<Vec<u8>>,
}

pub struct Network {
    pub seats: u32,
    pub processes: Vec<Process>,
    channels: Vec<Channel>,
    pub milliseconds: u64,
    /// The sinks with lower numbers are known to write only to the store.
    pub first_own_sink: u32,
}

impl Network {
    pub fn draw(random: &mut Rng) -> Self {
        let seats = random.u32(2..=5);
        let (stages, sinks) = (seats as usize + random.usize(..4), random.usize(1..=3));
        let seat = |index| if index < seats { index } else { random.u32(..seats) };
        let processes =
            (0..(stages + sinks) as u32).map(seat).map(|seat| Process { seat, ..Process::default() });
        let mut network = Self {
            seats,
            processes: processes.collect(),
            channels: vec![],
            milliseconds: 0,
            first_own_sink: 0,
        };
        for sink in stages..stages + sinks {
            (network.processes[sink].output, network.processes[sink].script.is_sink) = (Some(vec![]), true);
            network.connect(random.usize(..stages), sink, random);
        }
        let has_loops = random.bool();
        for writer in (0..stages).cycle().take(stages + random.usize(..5)) {
            let reader = match has_loops {
                true => (writer + random.usize(1..stages)) % stages,
                false => random.usize(writer + 1..stages + sinks),
            };
            network.connect(writer, reader, random);
        }
        let mut open = Vec::from_iter(0..stages + sinks);
        random.shuffle(&mut open);
        while !open.is_empty() {
            for _ in 0..random.usize(..if open.len() == stages + sinks { 150 } else { 20 }) {
                network.make_burst(&open, random);
            }
            open.pop();
        }
        network
    }

    fn connect(&mut self, writer: usize, reader: usize, random: &mut Rng) {
        self.processes[writer].outputs.push(self.channels.len());
        self.processes[reader].inputs.push(self.channels.len());
        let share = [1, 4000, 30_000][random.usize(..3)];
        self.channels.push(Channel { writer, reader, share, tokens: VecDeque::new() });
    }

    fn make_burst(&mut self, open: &[usize], random: &mut Rng) {
        let (index, reads) = (random.usize(..self.channels.len()), random.u32(..5) < 3);
        let channel = &mut self.channels[index];
        let port = |ports: &[usize]| ports.iter().position(|&port| port == index).unwrap();
        self.milliseconds += random.u64(..400);
        for _ in 0..[1, 1, 2, 8][random.usize(..4)] {
            let has_ended = !open.contains(&channel.writer);
            if reads && open.contains(&channel.reader) && (has_ended || !channel.tokens.is_empty()) {
                let reader = &mut self.processes[channel.reader];
                reader.script.steps.push((self.milliseconds, Step::Read(port(&reader.inputs))));
                reader.state = checksum(reader.state, &channel.tokens.pop_front().unwrap_or_default());
                if let Some(output) = &mut reader.output {
                    reader.script.steps.push((self.milliseconds, Step::Write(0)));
                    reader.state = checksum(reader.state, &[]);
                    output.extend(token(reader.state));
                }
            } else if !reads && !has_ended {
                let writer = &mut self.processes[channel.writer];
                writer.script.steps.push((self.milliseconds, Step::Write(port(&writer.outputs))));
                writer.state = checksum(writer.state, &[]);
                channel.tokens.push_back(token(writer.state));
            }
        }
    }

    /// The channels that have an end in a seat, in the order of those ends.
    fn ends(&self, seat: u32) -> Vec<usize> {
        let is_here = |process: usize| self.processes[process].seat == seat;
        let has_end =
            |&index: &usize| is_here(self.channels[index].writer) || is_here(self.channels[index].reader);
        (0..self.channels.len()).filter(has_end).collect()
    }

    fn place(&self, seat: u32, channel: usize) -> Place {
        Place {
            slot: Slot { worker: seat, thread: 0 },
            index: self.ends(seat).binary_search(&channel).unwrap() as u32,
        }
    }

    /// `store` says what a sink has saved.
    pub fn plan(&self, seat: u32, life: u32, copy: Option<Life>, store: impl Fn(u32) -> Beyond) -> ShardPlan {
        let sizes = TokenSizes { largest: LARGEST as u32, uniform: false };
        let end = |channel: usize, share, beyond: Beyond| EndPlan {
            channel: channel as u32,
            footprint: Footprint {
                sizes,
                read_tokens: matches!(beyond, Beyond::Nothing | Beyond::Writer { .. }).into(),
                write_tokens: (!matches!(beyond, Beyond::Writer { .. })).into(),
            },
            feedback: self.channels.get(channel).is_some_and(|channel| channel.reader < channel.writer),
            on_cycle: channel < self.channels.len(),
            beyond,
            share,
            stated: 0,
            initial: vec![],
            initial_beyond: 0,
            restored_chunk: 0,
            is_live: false,
            class: 0,
            alike: 1,
            stages: (0, 0),
        };
        let mut ends = Vec::from_iter(self.ends(seat).into_iter().map(|index| {
            let Channel { writer, reader, share, .. } = self.channels[index];
            let beyond = match [writer, reader].map(|process| self.processes[process].seat) {
                [writer, reader] if writer == reader => Beyond::Nothing,
                [writer, reader] if writer == seat => Beyond::Reader(self.place(reader, index)),
                [writer, _] => Beyond::Writer { end: self.place(writer, index), window: LARGEST as u64 },
            };
            end(index, share, beyond)
        }));
        let mut processes = vec![];
        for (id, process) in (0..).zip(&self.processes).filter(|(_, process)| process.seat == seat) {
            let [inputs, mut outputs] = [&process.inputs, &process.outputs].map(|channels| {
                Vec::from_iter(channels.iter().map(|&channel| self.place(seat, channel).index))
            });
            if process.script.is_sink {
                outputs.push(ends.len() as u32);
                ends.push(end(self.channels.len(), 1, store(id)));
            }
            let is_plain = process.script.is_sink && id < self.first_own_sink;
            let kind = if is_plain { Script::<false>::NAME } else { Script::<true>::NAME };
            let (kind, params) = (kind.into(), serde_json::to_string(&process.script).unwrap());
            processes.push(ProcessPlan {
                counts_all_inputs: true,
                is_apart: false,
                id,
                kind,
                stage: 0,
                params,
                changes: vec![],
                state_bytes: 1024,
                heap_bytes: 1 << 20,
                may_wait: id % 3 == 2,
                inputs,
                outputs,
            });
        }
        ShardPlan {
            folder: String::new(),
            slot: Slot { worker: seat, thread: 0 },
            life,
            copy,
            processes,
            ends,
            reserved: 16 << 20,
            restored: 4 << 20,
            windows: 0,
            detect: true,
            audit: false,
            grows_largest: false,
            is_live: false,
            keeps: true,
            pace: None,
        }
    }
}
