//! Runs every fuzz target on valid inputs, on their prefixes and on mutations of them.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use torpor_fuzz::{DecodeResult, Target, list_targets};
use torpor_proto::codec;

const GENERATION_COUNT: usize = 1000;
const MUTATIONS_PER_INPUT: usize = 30;
const MAX_GENERATION_STEPS: usize = 600;

fn check_input(target: &Target, input: &[u8]) -> DecodeResult {
    catch_unwind(AssertUnwindSafe(|| target.check_input(input)))
        .unwrap_or_else(|_| panic!("{} failed on b\"{}\"", target.name, input.escape_ascii()))
}

/// Most bytes are small, because those are the valid variant tags and the short lengths.
fn draw_byte(random: &mut SmallRng) -> u8 {
    let max_byte = [1, 1, 2, 2, 3, 3, 20, u8::MAX][random.random_range(0..8)];
    random.random_range(0..=max_byte)
}

/// Appends bytes until the decoder accepts, and takes back each one that it rejects. So it reaches the
/// variants of any type without a description of that type.
fn generate_valid_input(target: &Target, random: &mut SmallRng) -> Option<Vec<u8>> {
    if !target.sample.is_empty() {
        return Some(target.sample.to_vec())
            .filter(|it| check_input(target, it) == DecodeResult::Accepted);
    }
    let mut input = Vec::new();
    for _ in 0..MAX_GENERATION_STEPS {
        input.push(draw_byte(random));
        match check_input(target, &input) {
            DecodeResult::Accepted => return Some(input),
            DecodeResult::Incomplete => {}
            DecodeResult::Rejected => drop(input.pop()),
        }
    }
    None
}

fn mutate_input(input: &[u8], random: &mut SmallRng) -> Vec<u8> {
    let start = random.random_range(0..input.len());
    let end = input.len().min(start + random.random_range(1..=4));
    let (replacement, end) = match random.random_range(0..100) {
        // A length or a number near a power of two.
        0..40 => (codec::encode(&(u64::MAX >> random.random_range(0..64))), start + 1),
        40..70 => (vec![draw_byte(random)], start + 1),
        70..85 => (vec![draw_byte(random)], start),
        85..99 => (Vec::new(), end),
        // A long sequence, or deep nesting.
        _ => (input[start..end].repeat(20_000), end),
    };
    [&input[..start], &replacement, &input[end..]].concat()
}

#[test]
fn no_input_makes_a_decoder_panic_or_allocate_out_of_proportion() {
    let seed = std::env::var("TORPOR_FUZZ_SEED")
        .map_or(0, |seed| seed.parse().expect("the seed is an integer"));
    for target in list_targets() {
        let (mut random, mut valid_count) = (SmallRng::seed_from_u64(seed), 0);
        for _ in 0..GENERATION_COUNT {
            let Some(input) = generate_valid_input(&target, &mut random) else { continue };
            valid_count += 1;
            for _ in 0..MUTATIONS_PER_INPUT {
                check_input(&target, &mutate_input(&input, &mut random));
            }
        }
        assert!(
            valid_count >= GENERATION_COUNT / 10,
            "{} accepted only {valid_count} inputs",
            target.name
        );
    }
}
