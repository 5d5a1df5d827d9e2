//! Random scenarios with fixed seeds.

use torpor_sim::{RunOptions, RunReport, TraceFilter, run_seed};

#[test]
fn fixed_seeds_keep_every_property() {
    let reports = Vec::from_iter((0..53).map(|seed| run_seed(seed, &RunOptions::default())));
    for (seed, RunReport { violations, .. }) in reports.iter().enumerate() {
        assert!(violations.is_empty(), "torpor-sim replay --seed {seed}: {violations:#?}");
    }
    assert_silence_checker_rejects_made_up_messages(&reports);
}

/// An election request is accepted more often, because leadership is often due to return.
fn assert_silence_checker_rejects_made_up_messages(reports: &[RunReport]) {
    let sum_counts =
        |branch| reports.iter().map(|it| it.coverage.get_count("silence", branch)).sum::<u64>();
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
