//! A store's write buffer is exhausted, because a flush of its engine has not ended.

use torpor_routing::Freshness;
use torpor_sim::Fault;

use crate::fixture::*;

#[test]
fn follower_applies_no_entry_until_the_flush_ends() {
    run_script(|script| {
        let follower = script.followers[0];
        let fault = script.inject(Fault::ExhaustWriteBuffer(follower));
        script.advance(200 * MILLISECOND);
        let applied_index = script.get_status(REGION, follower).applied_index;
        assert_eq!(script.read_value(follower, Freshness::Fresh).unwrap(), "old");

        for value in ["first", "second"] {
            script.put_value(value);
        }
        assert!(script.measure_max_lag(2 * SECOND) < MAX_LAG);
        assert_eq!(script.get_status(REGION, follower).applied_index, applied_index);
        assert_eq!(script.read_value(follower, Freshness::Fresh), None);

        script.repair(fault);
        script.advance(10 * MILLISECOND);
        assert_eq!(script.get_status(REGION, follower).applied_index.0, applied_index.0 + 2);
        assert_eq!(script.read_value(follower, Freshness::Fresh).unwrap(), "second");
    });
}

#[test]
fn leader_serves_reads_but_admits_no_write_until_the_flush_ends() {
    run_script(|script| {
        let (leader, [follower, _]) = script.get_roles();
        let fault = script.inject(Fault::ExhaustWriteBuffer(leader));
        let put = script.start_put("new");
        script.advance(500 * MILLISECOND);
        for store in [leader, follower] {
            assert_eq!(script.read_value(store, Freshness::Fresh).unwrap(), "old");
        }
        script.repair(fault);
        script.wait_for_commit(put);
    });
}
