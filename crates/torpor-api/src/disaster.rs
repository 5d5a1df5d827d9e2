//! Conversions of the messages about disaster recovery.

use torpor_admin::{LostRegion, RecoveryReport};
use torpor_proto::disaster::Gap;

use crate::v1;

impl From<Gap> for v1::Gap {
    fn from(gap: Gap) -> Self {
        let (from_ts, to_ts) = (gap.get_from_ts().0, gap.to_ts.0);
        let spans = (gap.spans.into_iter())
            .map(|span| v1::GapSpan { range: Some(span.range.into()), from_ts: span.from_ts.0 });
        Self { spans: spans.collect(), from_ts, to_ts, accepted: false }
    }
}

impl From<LostRegion> for v1::LostRegion {
    fn from(region: LostRegion) -> Self {
        Self {
            region_id: region.id.0,
            range: Some(region.range.into()),
            complete_ts: region.survivor.as_ref().map_or(0, |survivor| survivor.complete_ts.0),
            refusal: region.survivor.err().unwrap_or_default(),
        }
    }
}

impl From<(Vec<Gap>, Vec<LostRegion>)> for v1::RecoverRegionsResponse {
    fn from((gaps, regions): (Vec<Gap>, Vec<LostRegion>)) -> Self {
        let gaps = gaps.into_iter().map(Into::into).collect();
        Self { regions: regions.into_iter().map(Into::into).collect(), gaps, ..Self::default() }
    }
}

impl From<RecoveryReport> for v1::RecoverRegionsResponse {
    fn from(report: RecoveryReport) -> Self {
        (report.gaps, report.refused_regions).into()
    }
}
