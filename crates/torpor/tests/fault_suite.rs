//! The short form of the fault suite: safety only, with no limit on speed.

use torpor_faults::suite::{Form, Scenario, SuiteOptions, run_scenario};

async fn run_short_form(scenario: Scenario) {
    let options = SuiteOptions {
        binary: env!("CARGO_BIN_EXE_torpor").into(),
        output_directory: env!("CARGO_TARGET_TMPDIR").into(),
        form: Form::Short,
        seed: 1,
    };
    run_scenario(scenario, &options).await.unwrap();
}

macro_rules! define_scenario_tests {
    ($($name:ident: $scenario:ident,)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() {
            run_short_form(Scenario::$scenario).await;
        }
    )*};
}

define_scenario_tests! {
    promises_hold_under_crashes_and_pauses: Crashes,
    promises_hold_under_partitions: Partitions,
    promises_hold_under_combined_faults: Mixed,
    promises_hold_while_regions_split_merge_and_move: RegionChanges,
    promises_hold_under_overload: Overloads,
    removed_store_is_rebuilt_elsewhere: StoreRemoval,
    torn_log_recovers_and_flipped_bit_stops_the_store: DamagedData,
    store_with_an_old_disk_serves_nothing: OldStoreDisk,
    store_with_an_empty_disk_serves_nothing: EmptyStoreDisk,
    placement_member_with_an_old_disk_serves_nothing: OldPlacementDisk,
    placement_member_with_an_empty_disk_serves_nothing: EmptyPlacementDisk,
    every_node_serves_again_after_an_operator_mistake: OperatorMistakes,
    bulk_commands_are_exact_after_kills: BulkData,
    placement_recovery_loses_only_what_it_reports: Disasters,
}
