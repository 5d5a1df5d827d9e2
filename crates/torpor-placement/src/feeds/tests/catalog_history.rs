//! The previous states that a backup reads.

use torpor_proto::catalog_change::{CatalogChanges, CatalogEntry};
use torpor_proto::version::ClusterVersion;

use super::*;
use crate::directory::DirectoryCommand;

impl Fixture {
    fn finalize_upgrade(&mut self) {
        let version = ClusterVersion::new_finalized(Version::V6);
        self.state.apply_command(Command::Directory(DirectoryCommand::RaiseVersion(version)));
    }

    fn create_and_drop_feed(&mut self, name: &str, definition: FeedDefinition) {
        let update = self.build_create(500, definition);
        self.apply_named_update(name, &update).unwrap();
        let update = FeedUpdate::Drop { request_ts: self.issue_request_ts() };
        // The second is a repetition.
        (0..2).for_each(|_| self.apply_named_update(name, &update).unwrap());
    }

    fn list_catalog_changes(&mut self) -> CatalogChanges {
        self.reload_image();
        self.state.catalog_history.list_changes(Timestamp::ZERO)
    }
}

#[test]
fn drops_of_user_feeds_are_kept_from_the_finalization_until_the_collection() {
    let mut fixture = Fixture::new();
    fixture.create_and_drop_feed("early", FeedDefinition::default());
    fixture.finalize_upgrade();
    fixture.create_and_drop_feed("torpor-hold-export-1", FeedDefinition::default());
    fixture.create_and_drop_feed(NAME, FeedDefinition::default());
    let CatalogChanges { complete_ts, changes } = fixture.list_catalog_changes();
    assert_eq!((complete_ts, changes.len()), (build_ts(1000), 1));
    assert_eq!(changes[0].received_ts, fixture.last_request_ts);
    assert!(matches!(&changes[0].previous, CatalogEntry::Feed(feed) if feed.name == NAME));

    fixture.create_feed(900, FeedDefinition::default()).unwrap();
    fixture.state.apply_command(Command::Collect(build_ts(100_000)));
    assert_eq!(fixture.list_catalog_changes().changes, changes);
    let update = FeedUpdate::Drop { request_ts: fixture.issue_request_ts() };
    fixture.apply_update(&update).unwrap();
    fixture.state.apply_command(Command::Collect(build_ts(100_000)));
    assert_eq!(fixture.list_catalog_changes().changes, []);
}

#[test]
fn history_beyond_its_size_limit_says_from_when_it_is_complete() {
    let mut fixture = Fixture::new();
    fixture.finalize_upgrade();
    (fixture.state.timestamp_bound, fixture.last_request_ts) = (build_ts(1200), build_ts(1100));
    let ranges = vec![KeyRange::from_prefix(&[1; 4000]); 4];
    for _ in 0..200 {
        let definition = FeedDefinition { ranges: ranges.clone(), ..FeedDefinition::default() };
        fixture.create_and_drop_feed(NAME, definition);
    }
    let CatalogChanges { complete_ts, changes } = fixture.list_catalog_changes();
    assert!((100..200).contains(&changes.len()), "{}", changes.len());
    // Each round takes two timestamps.
    assert_eq!(complete_ts.next(), changes[0].received_ts);
}
