//! Random scenarios with fixed seeds.

use std::sync::OnceLock;

use torpor_sim::{Coverage, RunOptions, RunReport, TraceFilter, Violation, run_seed};

const SEED_COUNT: usize = 53;

/// Runs each seed once for all tests of this process.
fn get_result(seed: usize) -> &'static (Vec<Violation>, Coverage) {
    static RESULTS: [OnceLock<(Vec<Violation>, Coverage)>; SEED_COUNT] =
        [const { OnceLock::new() }; SEED_COUNT];
    RESULTS[seed].get_or_init(|| {
        let RunReport { violations, coverage, .. } = run_seed(seed as u64, &RunOptions::default());
        (violations, coverage)
    })
}

macro_rules! define_seed_tests {
    ($($name:ident)*) => {
        const _: () = assert!([$(stringify!($name)),*].len() == SEED_COUNT);
        $(
            #[test]
            fn $name() {
                let seed = stringify!($name).trim_start_matches("seed_").parse().unwrap();
                let (violations, _) = get_result(seed);
                assert!(violations.is_empty(), "torpor-sim replay --seed {seed}: {violations:#?}");
            }
        )*
    };
}

define_seed_tests! {
    seed_0 seed_1 seed_2 seed_3 seed_4 seed_5 seed_6 seed_7 seed_8 seed_9
    seed_10 seed_11 seed_12 seed_13 seed_14 seed_15 seed_16 seed_17 seed_18 seed_19
    seed_20 seed_21 seed_22 seed_23 seed_24 seed_25 seed_26 seed_27 seed_28 seed_29
    seed_30 seed_31 seed_32 seed_33 seed_34 seed_35 seed_36 seed_37 seed_38 seed_39
    seed_40 seed_41 seed_42 seed_43 seed_44 seed_45 seed_46 seed_47 seed_48 seed_49
    seed_50 seed_51 seed_52
}

/// An election request is accepted more often, because leadership is often due to return.
#[test]
fn silence_checker_rejects_made_up_messages() {
    let sum_counts = |branch| {
        (0..SEED_COUNT).map(|seed| get_result(seed).1.get_count("silence", branch)).sum::<u64>()
    };
    let probe_count = sum_counts("probes");
    assert!(probe_count >= 2000, "only {probe_count} probes");
    for (branch, max_percent) in [("accepted_append_probes", 8), ("accepted_election_probes", 25)] {
        let count = sum_counts(branch);
        println!("{branch}: {count} of {probe_count}");
        assert!(100 * count <= max_percent * probe_count, "{branch} exceeds {max_percent}%");
    }
}

#[test]
fn seed_replays_exactly_with_and_without_trace() {
    let options = RunOptions { needs_digest: true, ..RunOptions::default() };
    let traced_options =
        RunOptions { trace_filter: Some(TraceFilter::default()), ..options.clone() };
    let mut digests = Vec::new();
    for seed in 0..4 {
        let untraced = run_seed(seed, &options);
        let [first, second] = [(); 2].map(|()| run_seed(seed, &traced_options));
        assert_eq!((first.digest, &first.coverage), (untraced.digest, &untraced.coverage));
        assert!(
            first.trace.to_string() == second.trace.to_string(),
            "traces of seed {seed} differ"
        );
        assert!(!digests.contains(&first.digest), "seed {seed} repeats the run of another seed");
        digests.push(first.digest);
    }
}
