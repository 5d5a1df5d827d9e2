//! Random scenarios with fixed seeds.

use torpor_sim::{RunOptions, TraceFilter, run_seed};

#[test]
fn fixed_seeds_keep_every_property() {
    for seed in 0..40 {
        let violations = run_seed(seed, &RunOptions::default()).violations;
        assert!(violations.is_empty(), "torpor-sim replay --seed {seed}: {violations:#?}");
    }
}

#[test]
fn seed_replays_exactly_with_and_without_trace() {
    let traced_options =
        RunOptions { trace_filter: Some(TraceFilter::default()), ..RunOptions::default() };
    let mut digests = Vec::new();
    for seed in 0..4 {
        let untraced = run_seed(seed, &RunOptions::default());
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
