use super::*;

fn split(batch: &Batch) -> Vec<Vec<u8>> {
    let tokens = |run: Run| {
        let (len, count) = run.shape();
        (0..count).map(|index| run.bytes()[index * len..][..len].to_vec()).collect::<Vec<_>>()
    };
    batch.runs().flat_map(tokens).collect()
}

#[test]
fn behaves_like_a_plain_deque() {
    let mut seed = 1u64;
    let mut draw = |below: u64| {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (seed >> 33) % below
    };
    let mut queue = Queue::new(TokenSizes { largest: 5000, uniform: false });
    let (mut model, mut len) = (VecDeque::<Vec<u8>>::new(), 8);
    for step in 0..100_000u64 {
        if draw(4) == 0 {
            len = [0, 1, 8, 64, 65, 1023, 1024, 5000][draw(8) as usize];
        }
        let token = vec![step as u8; len];
        let some = draw(6).min(model.len() as u64);
        match draw(8) {
            0..3 => {
                queue.push(Token::from_slice(&token));
                model.push_back(token);
            }
            3 => {
                let mut batch = Batch::default();
                (0..4).for_each(|_| batch.push_bytes(&token));
                queue.append(batch.runs());
                model.extend(split(&batch));
            }
            4 => {
                (0..some as usize).for_each(|index| assert_eq!(*queue.take(), model[index]));
                queue.rewind();
                let copied = queue.copy(queue.head() + some / 2, queue.head() + some, 0, u64::MAX);
                queue.relocate();
                assert!(split(&copied).iter().eq(model.range(some as usize / 2..some as usize)));
            }
            5 => {
                queue.drop_below(queue.head() + some);
                model.drain(..some as usize);
            }
            6 => {
                let mut to = Queue::new(TokenSizes { largest: 5000, uniform: false });
                queue.pass_on(&mut to, 1 + some, |_| {});
                assert!(
                    split(&to.copy(0, u64::MAX, 0, u64::MAX))
                        .into_iter()
                        .eq(model.drain(..to.len() as usize))
                );
            }
            _ => {
                model.drain(..some as usize).for_each(|expected| assert_eq!(*queue.take(), expected));
                queue.consume();
            }
        }
        assert_eq!(queue.len(), model.len() as u64);
        assert_eq!(queue.weight(), model.iter().map(|token| token.len().max(8) as u64).sum::<u64>());
    }
}

#[test]
fn passes_short_tokens_on_edited_and_in_order() {
    let sizes = TokenSizes { largest: 64, uniform: false };
    let (mut from, mut to, mut passed) = (Queue::new(sizes), Queue::new(sizes), vec![]);
    let token = |index: usize| vec![index as u8; if index % 700 < 650 { 64 } else { 9 }];
    for round in 0..40 {
        (round * 300..(round + 1) * 300).for_each(|index| from.push(Token::from_slice(&token(index))));
        while from.pass_on(&mut to, [1000, 7][round % 2], |bytes| bytes[0] ^= 1).is_some() {
            let first = to.head();
            passed.extend(split(&to.copy(first, u64::MAX, 0, u64::MAX)));
            to.drop_below(to.pushed());
        }
        assert_eq!((from.weight(), to.weight(), from.consumed_weight()), (0, 0, to.consumed_weight()));
    }
    passed.iter_mut().for_each(|bytes| bytes[0] ^= 1);
    assert!(passed.into_iter().eq((0..12_000).map(token)));
}

#[test]
fn drops_replayed_tokens_by_index() {
    let mut queue = Queue::new(TokenSizes { largest: 8, uniform: true });
    queue.drop_below(3);
    (0..5u64).for_each(|value| queue.push(Token::from_slice(&value.to_le_bytes())));
    assert_eq!((queue.len(), queue.take().cast::<u64>()[0]), (2, 3));
}

/// A checkpoint saves part of a backlog, the reader passes some on, and the next checkpoint saves the rest.
#[test]
fn a_copy_goes_on_from_the_right_place_after_tokens_are_passed_on() {
    for len in [8, 1000] {
        let sizes = TokenSizes { largest: len as u32, uniform: true };
        let (mut from, mut to) = (Queue::new(sizes), Queue::new(sizes));
        let token = |index: u64| index.to_le_bytes().repeat(len / 8);
        (0..30_000).for_each(|index| from.push(Token::from_slice(&token(index))));
        from.copy(0, 20_000, 1, u64::MAX);
        while from.head() < 10_000 {
            from.pass_on(&mut to, 4096, |_| {}).unwrap();
            to.drop_below(to.pushed());
        }
        assert!(split(&from.copy(20_000, 20_010, 1, u64::MAX)).into_iter().eq((20_000..20_010).map(token)));
    }
}

#[test]
fn it_can_be_closed_in_the_middle_of_a_read_phase() {
    let mut queue = Queue::new(TokenSizes { largest: 8, uniform: true });
    (0..3).for_each(|_| queue.push(Token::zeroed(8)));
    queue.take();
    queue.drop_below(u64::MAX);
    assert_eq!((queue.len(), queue.weight(), queue.consumed_weight()), (0, 0, 24));
}

#[test]
fn tokens_come_back_from_a_hole_in_order() {
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let lengths = [&[8][..], &[0, 3, 8, 700], &[8, 2000], &[2000]][seed as usize % 4];
        let mut queue = Queue::new(TokenSizes { largest: 2000, uniform: false });
        let (mut tokens, mut away) = (VecDeque::new(), VecDeque::new());
        for _ in 0..300 {
            match random.u32(..5) {
                0 => {
                    for _ in 0..random.u32(..60) {
                        let token = vec![queue.pushed() as u8; lengths[random.usize(..lengths.len())]];
                        queue.push(Token::from_slice(&token));
                        tokens.push_back(token);
                    }
                }
                1 => {
                    for _ in 0..random.u64(..=queue.readable().min(40)) {
                        assert_eq!(queue.take()[..], tokens.pop_front().unwrap());
                    }
                    queue.consume();
                }
                2 => {
                    let opening = queue.index_after(random.u64(..3000)).max(queue.head() + 1);
                    let first = if away.is_empty() { opening } else { queue.hole().end };
                    if first < queue.pushed() {
                        let (batch, weight) = queue.take_out(first, random.u64(..6000));
                        queue.discount(weight);
                        away.push_back(batch);
                    }
                }
                3 if !away.is_empty() && queue.readable() > 1 => {
                    let first = queue.head() + random.u64(1..queue.readable());
                    for (batch, weight) in queue.widen_hole(first, random.u64(..6000)).into_iter().rev() {
                        queue.discount(weight);
                        away.push_front(batch);
                    }
                }
                _ => away.pop_front().iter().for_each(|batch| queue.put_back(batch)),
            }
            let here = tokens.iter().zip(queue.head()..).filter(|(_, index)| !queue.hole().contains(index));
            assert_eq!(queue.weight(), here.map(|(token, _)| queue.weigh(token.len())).sum::<u64>());
            let front = queue.copy(queue.head(), u64::MAX, 0, u64::MAX);
            assert!(front.tokens().eq(tokens.iter().take(queue.readable() as usize)));
        }
    }
}
