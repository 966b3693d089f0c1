//! Each kind against its definition, saved and restored at every firing.

use kahn_kinds::*;
use kahn_network::{Outcome, Trial};
use kahn_process::engine::Blocked;
use kahn_process::{FED, In, Out, SAVED};

const GOLDEN: u64 = 0x9E37_79B9_7F4A_7C15;
const NEVER: u64 = 1 << 62;
/// The published start of SplitMix64's sequence for seed 0.
const SPLITMIX: [u64; 3] = [0xE220_A839_7B1D_CDAF, 0x6E78_9E6A_A1B9_65F4, 0x06C4_5D18_8009_454F];

/// Feeds each input one-word tokens of these values.
fn fed(kind: impl kahn_process::Kind, inputs: &[&[u64]]) -> Trial {
    inputs.iter().enumerate().fold(Trial::new(kind), |trial, (port, values)| {
        trial.feed(In::<u64>::new(port, "in"), values.iter().map(|&value| [value]))
    })
}

fn values(outcome: &Outcome, port: usize) -> Vec<u64> {
    outcome.tokens(Out::<u64>::new(port, "out")).iter().map(|token| token[0]).collect()
}

fn written(trial: Trial) -> Vec<u64> {
    values(&trial.check().unwrap(), 0)
}

fn fresh(value: u64, words: u64) -> Vec<u64> {
    (0..words).map(|word| value.wrapping_add(word.wrapping_mul(GOLDEN))).collect()
}

#[test]
fn fresh_tokens_are_right_at_every_vector_length() {
    for words in (1..70).chain([512, 8192]) {
        let size = ByteSize(8 * words);
        let count = Count { tokens: Some(2), start: u64::MAX, step: 3, size, rate: Some(1e-30) };
        let tokens = Trial::new(count).check().unwrap().tokens(Count::OUT);
        assert_eq!(tokens, [fresh(u64::MAX, words), fresh(2, words)]);

        let added = Trial::new(Add { amount: 5 }).feed(Add::IN, &tokens).check().unwrap();
        assert_eq!(added.tokens(Add::OUT), [fresh(4, words), fresh(7, words)]);
        let mapped = Trial::new(Map { mul: 3, add: 4, size }).feed(Map::IN, &tokens).check().unwrap();
        assert_eq!(mapped.tokens(Map::OUT), [fresh(1, words), fresh(10, words)]);

        let token = fresh(GOLDEN, words);
        let hash = token.iter().fold(SPLITMIX[0], |sum, word| sum.wrapping_add(*word));
        assert_eq!(written(Trial::new(Zip::default()).feed(In::<u64>::new(0, "in"), [token])), [hash]);
    }
}

#[test]
fn random_is_splitmix_in_runs_and_by_weight() {
    let random = |run, weights: Vec<u64>| {
        written(Trial::new(Random { tokens: Some(3), run, weights: weights.into(), ..Random::default() }))
    };
    assert_eq!(random(1, vec![]), SPLITMIX);
    assert_eq!(random(2, vec![]), [SPLITMIX[0], SPLITMIX[0], SPLITMIX[1]]);
    // Modulo 16 they are 15, 4 and 15.
    assert_eq!(random(1, vec![4, 0, 11, 1]), [3, 2, 3]);
    assert_eq!(random(1, vec![1 << 63, u64::MAX]), [1, 0, 0]);
}

#[test]
fn a_partial_word_is_filled_with_zeros_and_keeps_its_length() {
    let bytes = In::<u8>::new(0, "in");
    let tokens = [&[255, 1, 7][..], &[0, 0, 0, 0, 0, 0, 0, 0, 255], &[]];
    let added = Trial::new(Add::default()).feed(bytes, tokens).check().unwrap();
    assert_eq!(added.tokens(SAVED), [&[0, 2, 7][..], &[1, 0, 0, 0, 0, 0, 0, 0, 0], &[]]);
    assert_eq!(written(Trial::new(Map::default()).feed(bytes, tokens)), [0x07_01_FF, 0, 0]);
    assert_eq!(written(Trial::new(Zip::default()).feed(bytes, &tokens[1..])), [255, 0]);
}

#[test]
fn zip_hashes_whole_rounds_only() {
    let zip = Zip { counts: vec![2, 1], ..Zip::default() };
    // The second token brings the sum to mix back to 0, and the third to GOLDEN.
    let second = SPLITMIX[0].wrapping_add(GOLDEN).wrapping_neg();
    let third = GOLDEN.wrapping_sub(second);
    assert_eq!(written(fed(zip, &[&[GOLDEN, second, 9, 9], &[third]])), [SPLITMIX[0].wrapping_add(third)]);
}

#[test]
fn filter_slice_and_repeat_choose_tokens() {
    let input: &[&[u64]] = &[&[10, 11, 12, 13, 14, 15]];
    assert_eq!(written(fed(Filter { modulus: 4, low: 1, high: Some(3) }, input)), [10, 13, 14]);
    assert_eq!(written(fed(Filter { modulus: 4, low: 3, high: None }, input)), [11, 15]);
    assert_eq!(written(fed(Slice { skip: 4, take: None }, input)), [14, 15]);
    assert_eq!(written(fed(Repeat { times: 3 }, &[&[1, 2]])), [1, 1, 1, 2, 2, 2]);
    assert_eq!(written(fed(Repeat { times: 0 }, input)), [0; 0]);
    assert_eq!(written(fed(Repeat { times: NEVER }, input).most_firings(4)), [10; 4]);
}

#[test]
fn slice_ends_without_another_read() {
    for (take, expected) in [(0, &[][..]), (1, &[3])] {
        let outcome = fed(Slice { skip: 2, take: Some(take) }, &[&[1, 2, 3]]).keep_open().check().unwrap();
        assert_eq!((values(&outcome, 0), outcome.stopped), (expected.into(), Some(Blocked::Ended)));
        assert_eq!(outcome.consumed, [2 + take]);
    }
}

#[test]
fn fork_deal_and_switch_route_tokens() {
    let both = |trial: Trial| {
        trial.outputs(2).check().map(|outcome| [values(&outcome, 0), values(&outcome, 1)]).unwrap()
    };
    assert_eq!(both(fed(Fork {}, &[&[1, 2]])), [[1, 2], [1, 2]]);
    assert_eq!(both(fed(Deal { counts: vec![1, 2] }, &[&[1, 2, 3, 4, 5]])), [vec![1, 4], vec![2, 3, 5]]);
    assert_eq!(both(fed(Switch {}, &[&[5, 4, 1, 0], &[1, 2, 3]])), [vec![2], vec![1, 3]]);
}

#[test]
fn gather_and_merge_pass_over_ended_inputs_but_select_ends() {
    assert_eq!(
        written(fed(Gather { counts: vec![2, 1, 1] }, &[&[1, 2, 3], &[], &[7, 8, 9]])),
        [1, 2, 7, 3, 8, 9]
    );
    assert_eq!(written(fed(Merge {}, &[&[1, 4, 4], &[], &[2, 4, 9]])), [1, 2, 4, 4, 9]);
    assert_eq!(written(fed(Select {}, &[&[3, 0, 1, 0], &[1, 2], &[7]])), [7, 1]);
}

#[test]
fn merge_passes_the_lowest_port_on_a_tie() {
    let trial = Trial::new(Merge {}).feed(Merge::IN, [[5, 0]]).feed(Merge::IN.nth(1), [[3, 1], [5, 1]]);
    assert_eq!(trial.check().unwrap().tokens(Merge::OUT), [[3, 1], [5, 0]]);
}

#[test]
fn nothing_is_held_back_while_a_process_waits() {
    let waiting = |trial: Trial| {
        trial.keep_open().check().map(|outcome| (values(&outcome, 0), outcome.stopped)).unwrap()
    };
    let on = |port| Some(Blocked::Reading(port));
    assert_eq!(waiting(fed(Gather { counts: vec![NEVER, 1] }, &[&[1, 2], &[7]])), (vec![1, 2], on(0)));
    assert_eq!(waiting(fed(Deal { counts: vec![NEVER] }, &[&[1, 2]])), (vec![1, 2], on(0)));
    assert_eq!(waiting(fed(Merge {}, &[&[1, 5], &[2]])), (vec![1, 2], on(1)));
    assert_eq!(waiting(fed(Zip::default(), &[&[0, 0], &[0]])), (vec![0], on(1)));
}

#[test]
fn live_and_sink_pass_bytes_unchanged() {
    let tokens = [&b"12345678"[..], b"abc"];
    assert_eq!(Trial::new(Live::default()).feed(FED, tokens).check().unwrap().tokens(Live::OUT), tokens);
    assert_eq!(Trial::new(Sink {}).feed(Sink::IN, tokens).check().unwrap().tokens(SAVED), tokens);
}
