//! How long ago the stored collection point was computed. The monotonic clock of any node that has run
//! through an outage proves its length, so a new leader does not take it for a step of the clocks.

use std::time::Duration;

use torpor_proto::MonotonicTime;
use torpor_proto::placement::{CollectionPoint, PointAge};

use crate::state::MAX_COLLECTION_STEP;

#[derive(Clone, Copy)]
struct PointObservation {
    point_age: PointAge,
    time: MonotonicTime,
}

impl PointObservation {
    /// The observer may have missed the last points before the outage.
    fn get_age(self, point: CollectionPoint, now: MonotonicTime) -> Duration {
        let PointAge { point: observed, age } = self.point_age;
        let history_ms =
            point.history_ts.physical_ms().saturating_sub(observed.history_ts.physical_ms());
        let retry_ms = point.first_try_ms.saturating_sub(observed.first_try_ms);
        match Duration::from_millis(history_ms.max(retry_ms)) {
            advance if advance > MAX_COLLECTION_STEP => Duration::ZERO,
            advance => age.saturating_add(now - self.time).saturating_sub(advance),
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct PointObservations {
    own: Option<PointObservation>,
    /// That of another member or of a store, whichever has shown the highest age.
    reported: Option<PointObservation>,
}

impl PointObservations {
    pub fn record_stored_point(&mut self, now: MonotonicTime, point: CollectionPoint) {
        if self.own.is_none_or(|it| it.point_age.point != point) {
            let point_age = PointAge { point, age: Duration::ZERO };
            self.own = Some(PointObservation { point_age, time: now });
        }
    }

    pub fn record_report(&mut self, now: MonotonicTime, point_age: Option<PointAge>) {
        let Some((point_age, own)) = point_age.zip(self.own) else { return };
        let observations =
            self.reported.into_iter().chain([PointObservation { point_age, time: now }]);
        self.reported = observations.max_by_key(|it| it.get_age(own.point_age.point, now));
    }

    /// Only this is passed on, so that the errors of the clocks' rates do not add up.
    pub fn find_own_age(&self, now: MonotonicTime) -> Option<PointAge> {
        self.own.map(|own| PointAge { age: now - own.time, ..own.point_age })
    }

    /// Returns a lower bound.
    pub fn get_age(&self, point: CollectionPoint, now: MonotonicTime) -> Duration {
        let observations = self.own.into_iter().chain(self.reported);
        observations.map(|it| it.get_age(point, now)).max().unwrap_or_default()
    }
}
