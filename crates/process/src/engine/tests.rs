use std::time::Duration;

use super::*;
use crate::prelude::*;

/// Reads as many tokens as its first one says, from either input, and writes each to either output.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Shuffle;

impl Kind for Shuffle {
    const NAME: &str = "shuffle";
    type State = ();
    type Input = Vec<Token>;

    fn declare(&self, _: &mut Declaration) -> Result<()> {
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Vec<Token>> {
        let first: Token = reads.read(In::new(0, "in"))?;
        let mut tokens = vec![first.clone()];
        for index in 0..first[0] % 4 {
            tokens.push(reads.read(In::new(usize::from(first[0] >> 2 >> index & 1), "in"))?);
        }
        Ok(tokens)
    }

    fn fire(&mut self, (): &mut (), tokens: Vec<Token>, writes: &mut Writes) -> Result<()> {
        tokens
            .into_iter()
            .for_each(|token| writes.write(Out::new(usize::from(token[0] % 3 == 0), "out"), token));
        Ok(())
    }
}

/// The second output goes to this queue.
fn shuffle(most_read: u32, second_output: usize) -> (Instance<Shuffle>, Ports, Vec<Queue>) {
    let inputs = [0, 1].map(|queue| InputPort::new(queue, most_read));
    let outputs = [2, second_output].map(|queue| OutputPort::new(queue, 4, 2000));
    let queues = (0..4).map(|_| Queue::new(TokenSizes { largest: 2000, uniform: false }));
    (Instance::new(Shuffle), Ports::new(inputs.into(), outputs.into()), queues.collect())
}

const QUANTUM: Quantum = Quantum { firings: 500, bytes: u32::MAX, elapsed: Duration::MAX };

#[test]
fn a_burst_does_what_single_firings_do() {
    for seed in 0..16 {
        let (mut random, mut len) = (fastrand::Rng::with_seed(seed), 8);
        let [(mut bursty, mut ports, mut queues), (mut plain, mut plain_ports, mut plain_queues)] =
            [(); 2].map(|()| shuffle(4, if seed % 4 == 0 { 1 } else { 3 }));
        for _ in 0..30 {
            for _ in 0..random.u32(..600) {
                if random.u32(..80) == 0 {
                    len = [1, 7, 8, 9, 17, 33, 64, 65, 1023, 2000][random.usize(..10)];
                }
                let token = Token::from_slice(&Vec::from_iter((0..len).map(|_| random.u8(..))));
                let queue = usize::from(random.u32(..3) == 0);
                [&mut queues, &mut plain_queues]
                    .into_iter()
                    .for_each(|queues| queues[queue].push(token.clone()));
            }
            let pause_above = queues[2].weight() + random.u64(..20_000);
            queues[2].pause_above = pause_above;
            let burst = bursty.run(&mut queues, &mut ports, QUANTUM).unwrap();
            for _ in 0..burst.firings {
                assert!(plain_queues[2].weight() <= pause_above);
                assert_eq!(plain.read(&mut plain_queues, &mut plain_ports, Duration::MAX), None);
                plain.fire(&mut plain_queues, &mut plain_ports).unwrap();
            }
            if burst.blocked.is_some() {
                assert_eq!(plain.read(&mut plain_queues, &mut plain_ports, Duration::MAX), burst.blocked);
            } else {
                assert!(burst.firings == QUANTUM.firings || queues[2].weight() > pause_above);
            }
            for (one, other) in queues.iter().zip(&plain_queues) {
                let counts = |queue: &Queue| (queue.head(), queue.pushed(), queue.weight(), queue.wanted());
                assert_eq!(
                    (counts(one), one.checksum(0..u64::MAX)),
                    (counts(other), other.checksum(0..u64::MAX))
                );
            }
            for pop in [Ports::pop_consumed, Ports::pop_written] {
                let [one, other] = [&mut ports, &mut plain_ports]
                    .map(|ports| std::collections::BTreeSet::from_iter(std::iter::from_fn(|| pop(ports))));
                assert_eq!(one, other);
            }
        }
    }
}

#[test]
fn a_burst_that_reads_too_much_fails_and_leaves_its_queues_whole() {
    let (mut process, mut ports, mut queues) = shuffle(2, 3);
    [1, 1, 1, 1, 2, 2, 2].into_iter().for_each(|byte| queues[0].push(Token::from_slice(&[byte; 8])));
    let error = guarded(|| process.run(&mut queues, &mut ports, QUANTUM)).unwrap_err();
    assert_eq!(error.to_string(), "panicked: read more tokens from input 0 than declared");
    assert_eq!((queues[0].len(), queues[2].runs().flat_map(Run::tokens).count()), (3, 4));
}
