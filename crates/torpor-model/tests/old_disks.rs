//! The protocol for old disks is safe, and needs each of its rules.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, Model};
use strum::IntoEnumIterator;
use torpor_model::member_replacement::{self, MemberReplacement};
use torpor_model::member_starts::MemberStarts;
use torpor_model::store_starts::StoreStarts;
use torpor_model::uncertified_stamps::{Command, Rule, UncertifiedStamps, Variant};
use torpor_model::witness_sets::WitnessSets;
use torpor_model::{Rules, explore_states};

fn assert_each_omission_has_counterexample<M, Rule>(create_model: impl Fn(Rules<Rule>) -> M)
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
    Rule: Copy + Debug + IntoEnumIterator,
{
    for rule in Rule::iter() {
        let checker = explore_states(create_model(Rules { omitted: Some(rule) }));
        let has_counterexample = checker.model().properties().iter().any(|property| {
            property.expectation == Expectation::Always
                && checker.discovery(property.name).is_some()
        });
        assert!(has_counterexample, "the model without {rule:?} has no counterexample");
    }
}

#[test]
fn no_store_serves_without_a_certified_stamp() {
    let rules = Rules { omitted: None };
    explore_states(StoreStarts { rules, max_restart_count: 2 }).assert_properties();
}

#[test]
fn store_starts_need_each_rule() {
    assert_each_omission_has_counterexample(|rules| StoreStarts { rules, max_restart_count: 2 });
}

#[test]
fn no_member_serves_without_a_certified_stamp() {
    let rules = Rules { omitted: None };
    explore_states(MemberStarts { rules, max_restart_count: 3 }).assert_properties();
}

#[test]
fn member_starts_need_each_rule() {
    assert_each_omission_has_counterexample(|rules| MemberStarts { rules, max_restart_count: 2 });
}

#[test]
fn changes_of_the_witness_set_lose_no_safe_entry_or_vote() {
    for (max_entry_count, max_restart_count, max_term) in [(4, 1, 0), (3, 2, 0), (3, 1, 1)] {
        let rules = Rules { omitted: None };
        explore_states(WitnessSets { rules, max_entry_count, max_restart_count, max_term })
            .assert_properties();
    }
}

#[test]
fn changes_of_the_witness_set_need_each_rule() {
    assert_each_omission_has_counterexample(|rules| WitnessSets {
        rules,
        max_entry_count: 3,
        max_restart_count: 1,
        max_term: 1,
    });
}

/// A write beside a replacement, and a change of the witness set beside one.
fn list_replacement_models(rules: Rules<member_replacement::Rule>) -> [MemberReplacement; 2] {
    use member_replacement::Command::*;
    let phases = &[AddLearner, EnterJointPhase, LeaveJointPhase];
    [&[Write][..], &[EnterJointEpoch, RetireSet, Write]]
        .map(|commands| MemberReplacement { rules, sequences: [phases, commands] })
}

#[test]
fn replacement_of_a_member_loses_no_safe_entry() {
    for model in list_replacement_models(Rules { omitted: None }) {
        explore_states(model).assert_properties();
    }
}

#[test]
fn replacement_of_a_member_needs_each_rule() {
    use member_replacement::Rule::*;
    assert_each_omission_has_counterexample(|rules| {
        let [write_model, change_model] = list_replacement_models(rules);
        match rules.omitted {
            Some(
                PhaseAwaitsSafeEntry
                | StartKnowsEveryMember
                | LearnerCertifiesNothing
                | ReplacedMemberCertifiesNothing,
            ) => write_model,
            _ => change_model,
        }
    });
}

/// The models for a learner, a new member, a merge, listed elections and inherited entries.
fn list_stamp_models(rules: Rules<Rule>) -> [UncertifiedStamps; 5] {
    let commands = &[Command::Replaceable, Command::Write];
    let create_model = |variant, commands, max_term, max_request_count| UncertifiedStamps {
        rules,
        commands,
        max_term,
        variant,
        max_request_count,
    };
    [
        create_model(Variant::RegionWithLearner, &commands[..1], 1, 1),
        create_model(Variant::PlacementWithLearner, &commands[..1], 1, 1),
        create_model(Variant::Region, &[Command::CommitMerge], 1, 1),
        create_model(Variant::ListedElections, commands, 1, 2),
        create_model(Variant::Region, commands, 2, 1),
    ]
}

#[test]
fn no_replica_relies_on_a_lost_stamp() {
    for model in list_stamp_models(Rules { omitted: None }) {
        explore_states(model).assert_properties();
    }
}

#[test]
fn uncertified_stamps_need_each_rule() {
    assert_each_omission_has_counterexample(|rules| {
        let [learner_model, member_model, merge_model, list_model, inheritance_model] =
            list_stamp_models(rules);
        match rules.omitted {
            Some(Rule::AppendToLearnerHasSafeCommit | Rule::OfferToLearnerIsSafe) => learner_model,
            Some(Rule::ReplacementCommitsSafeEntries) => member_model,
            Some(Rule::MergeAwaitsCertifiedReport) => merge_model,
            // Without a command, only a listed election requests a certification.
            Some(Rule::RequestKeepsStores) => UncertifiedStamps { commands: &[], ..list_model },
            Some(Rule::AnswerCoversEarlierRequests) => list_model,
            _ => inheritance_model,
        }
    });
}
