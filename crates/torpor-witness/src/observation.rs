//! What one witness tells another about a third node.

use serde::{Deserialize, Serialize};
use torpor_proto::NodeId;

use crate::Stamp;

/// States that `node` has served with `stamp`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Observation {
    pub node: NodeId,
    pub stamp: Stamp,
    /// Where some of the incarnations before that of `stamp` ended, according to its log.
    pub ends: Vec<Stamp>,
}

impl Observation {
    /// Returns whether the node has served from a log that lacks its stamp `remembered`. That
    /// proves that it ran from an old disk, since an intact log covers every earlier stamp.
    pub fn contradicts_stamp(&self, remembered: Stamp) -> bool {
        let Stamp { incarnation, .. } = self.stamp;
        let counter = remembered.incarnation.counter;
        let lacks_stamp = match self.ends.iter().find(|end| end.incarnation.counter == counter) {
            Some(end) => !remembered.is_covered_by(*end),
            None => incarnation.counter == counter && incarnation != remembered.incarnation,
        };
        self.stamp.is_serving() && lacks_stamp
    }
}
