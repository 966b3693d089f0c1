//! Stand-ins for the heavy radio stages. Each has its kind's declaration, and reads and writes as many tokens.
//!
//! The others are real. They are given zeros, so the search finds no pulse and nothing is dumped.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use kahn::Registry;
use kahn::prelude::*;
use kahn::process::engine::Process;
use kahn::process::{KindEntry, Params, PortCounts};
use kahn::radio::units::SOLUTION_DELAY;

use crate::machine;

static REAL: LazyLock<Registry> = LazyLock::new(kahn::registry);

/// Samples cost what they would, but only their lengths cross the real sockets.
const TO_NOTHING: &[Codec] = &[Codec {
    outputs: 0..usize::MAX,
    pack: |token, _| machine::charge_samples(token.len()),
    unpack: |_, _| (),
}];

/// The built-in kinds, with the heavy ones hollow.
pub fn registry() -> Registry {
    let mut registry = REAL.clone();
    macro_rules! replace {
        ($($kind:literal),*) => {$({
            let real = *REAL.get($kind).expect("it is built in");
            let codecs = if real.codecs.is_empty() { real.codecs } else { TO_NOTHING };
            registry.add_entry(KindEntry { instantiate: |params| instantiate($kind, params), codecs, ..real });
        })*};
    }
    replace!("generator", "channelizer", "rfi_filter", "calibrator", "packer", "beamformer", "correlator");
    registry.mark_built_in();
    registry
}

fn instantiate(kind: &str, params: &Params) -> Result<Box<dyn Process>> {
    let real = REAL.get(kind).expect("it is built in");
    let mut own = params.clone();
    own.insert("kind".into(), kind.into());
    own.insert("step".into(), (real.instantiate)(params)?.step().into());
    own.insert("params".into(), params.clone().into());
    (Registry::default().add::<Hollow>().get(Hollow::NAME).expect("it was added").instantiate)(&own)
}

#[derive(Serialize, Deserialize, JsonSchema)]
struct Hollow {
    kind: String,
    step: Option<f64>,
    /// The real kind's. The next few are among them, if it has them.
    params: Params,
    blocks: Option<u64>,
    integration: Option<u64>,
    pace: Option<f64>,
    antennas: Option<usize>,
    #[serde(default)]
    band: kahn::radio::Band,
    #[serde(skip)]
    declaration: OnceCell<Declaration>,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    block: u64,
    /// As large as a correlator's, which floors and checkpoints must carry.
    sums: Token,
}

/// All of a thread's tokens of one length are the same memory.
fn zeros(bytes: usize) -> Token {
    thread_local!(static ZEROS: RefCell<BTreeMap<usize, Token>> = RefCell::default());
    ZEROS.with_borrow_mut(|all| all.entry(bytes).or_insert_with(|| Token::zeroed(bytes)).clone())
}

impl Hollow {
    fn declaration(&self, inputs: usize) -> &Declaration {
        let declare = REAL.get(&self.kind).expect("it is built in").declare;
        let connected = PortCounts { inputs, outputs: 0 };
        self.declaration.get_or_init(|| declare(&self.params, connected).expect("it was submitted"))
    }

    fn begins_integration(&self, block: u64) -> bool {
        self.integration.is_some_and(|blocks| block.is_multiple_of(blocks))
    }
}

impl Kind for Hollow {
    const NAME: &str = "hollow";
    type State = Progress;
    type Input = Vec<Token>;

    fn declare(&self, _: &mut Declaration) -> Result<()> {
        unreachable!("the real kind declares")
    }

    fn read(&self, &Progress { block, ref sums }: &Progress, reads: &mut Reads) -> Read<Vec<Token>> {
        let (first, count) = (In::<u8>::new(0, "in"), reads.input_count());
        let declaration = self.declaration(count);
        match &*self.kind {
            "generator" if Some(block) == self.blocks => reads.end(),
            "beamformer" => {
                let packets = reads.read_row(first.nth(1), count - 1)?;
                if self.begins_integration(block) && Some(block / SOLUTION_DELAY) >= self.integration {
                    reads.read(first)?;
                }
                Ok(packets)
            }
            "correlator" => match reads.read_or_none(first)? {
                Some(packet) => {
                    (1..declaration.inputs[0].tokens).try_for_each(|_| reads.read(first).map(drop))?;
                    Ok(vec![packet])
                }
                None if sums.is_empty() => reads.end(),
                None => Ok(vec![]),
            },
            _ => reads.read_row(first, count),
        }
    }

    fn fire(&mut self, state: &mut Progress, input: Vec<Token>, writes: &mut Writes) -> Result<()> {
        let declaration = self.declaration.get().expect("it has read");
        machine::charge_stage(declaration.cost.unwrap_or(0.0) * self.band.block_seconds());
        state.block += 1;
        let (mut outputs, port) = (&declaration.outputs[..], |number| Out::<u8>::new(number, "out"));
        match &*self.kind {
            "beamformer" => {
                machine::charge_samples(input.iter().map(|packet| packet.len()).sum());
                input.into_iter().for_each(|packet| writes.write(port(0), packet));
                outputs = &outputs[1..];
            }
            "correlator" if input.is_empty() || self.begins_integration(state.block) => state.sums = zeros(0),
            "correlator" => {
                state.sums =
                    zeros(size_of::<i32>() * kahn_dsp::correlate::sums_len(self.antennas.unwrap_or(0)));
                outputs = &[];
            }
            _ => {}
        }
        for output in outputs {
            let (Size::Exactly(bytes) | Size::AtMost(bytes)) = output.size else { bail!("it has no size") };
            // A filter that has been given zeros writes no flags.
            let token = zeros(if output.name == "flags" { 0 } else { bytes });
            (0..output.row.unwrap_or(1))
                .for_each(|nth| writes.write(port(output.first + nth), token.clone()));
        }
        Ok(())
    }

    fn due(&self, state: &Progress) -> Option<Duration> {
        Some(Duration::from_secs_f64((state.block + 1) as f64 * self.step? / self.pace?))
    }

    fn step(&self) -> Option<f64> {
        self.step
    }

    fn is_cheap_to_save(&self, state: &Progress) -> bool {
        state.sums.is_empty() && (self.kind != "generator" || self.begins_integration(state.block))
    }
}
