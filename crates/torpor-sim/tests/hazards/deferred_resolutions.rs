//! Resolutions that wait for the next entry of a busy region.

use torpor_sim::get_key;

use crate::fixture::*;

const TXN_COUNT: u64 = 100;

/// Commits transactions in two regions, one after the other, and returns the rise of each counter.
fn count_events<const N: usize>(
    script: &mut Script,
    get_key_index: fn(u64) -> usize,
    counters: [&'static str; N],
) -> [u64; N] {
    let initial_counts = counters.map(|counter| script.get_count(counter));
    for txn_index in 0..TXN_COUNT {
        let keys = [REGION, NEXT_REGION].map(|region| get_key(region, get_key_index(txn_index)));
        let commit = script.start_commit(&keys, "value");
        script.wait_for_commit(commit);
        script.advance(5 * MILLISECOND);
    }
    std::array::from_fn(|index| script.get_count(counters[index]) - initial_counts[index])
}

#[test]
fn resolutions_in_busy_regions_share_the_messages_of_later_locks() {
    run_script(|script| {
        let counters = ["region_messages", "lock_pushes"];
        let [message_count, push_count] = count_events(script, |index| index as usize, counters);
        // Two locks take 8 messages, and separate resolutions 8 more.
        assert!(message_count <= 13 * TXN_COUNT, "{message_count} messages");
        assert_eq!(push_count, 0);
        // The last resolution leaves with the next round, before the leader would query its lock.
        script.wait_until(130 * MILLISECOND, |it| it.get_status(REGION, it.leader).lock_count == 0);
    });
}

#[test]
fn deferred_resolution_makes_no_transaction_wait() {
    run_script(|script| {
        let counters = ["deferred_resolutions", "lock_waits"];
        let [deferred_count, wait_count] = count_events(script, |_| 1, counters);
        assert!(deferred_count >= TXN_COUNT, "{deferred_count} deferred resolutions");
        assert_eq!(wait_count, 0);
    });
}
