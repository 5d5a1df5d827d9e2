//! A committed write as a replica keeps it in memory.

use std::cell::OnceCell;
use std::sync::Arc;

use torpor_proto::txn::CommittedWrite;
use torpor_proto::write_view::{EncodedCommit, WriteView};
use torpor_proto::{KeyRange, cpu_cache};

/// Has at least one of two forms. Most replicas never need the decoded form of an encoded write.
#[derive(Clone)]
pub(crate) struct SharedWrite {
    encoded: Option<EncodedCommit>,
    decoded: OnceCell<Arc<CommittedWrite>>,
}

impl From<EncodedCommit> for SharedWrite {
    fn from(commit: EncodedCommit) -> Self {
        Self { encoded: Some(commit), decoded: OnceCell::new() }
    }
}

impl From<Arc<CommittedWrite>> for SharedWrite {
    fn from(write: Arc<CommittedWrite>) -> Self {
        Self { encoded: None, decoded: write.into() }
    }
}

impl SharedWrite {
    /// The result includes the transaction's retry record.
    pub fn get_encoded(&self) -> Option<&EncodedCommit> {
        self.encoded.as_ref()
    }

    pub fn into_encoded(self) -> Result<EncodedCommit, Arc<CommittedWrite>> {
        self.encoded.ok_or_else(|| self.decoded.into_inner().expect("the write has one form"))
    }

    pub fn get_view(&self) -> WriteView<'_> {
        match &self.encoded {
            Some(commit) => WriteView::Encoded(commit),
            None => WriteView::Decoded(self.get_decoded()),
        }
    }

    /// Keeps the decoded form for later calls.
    pub fn get_decoded(&self) -> &Arc<CommittedWrite> {
        self.decoded.get_or_init(|| self.decode_once())
    }

    /// Is [`Self::get_decoded`] for a caller that is probably the only one.
    pub fn decode_once(&self) -> Arc<CommittedWrite> {
        match (self.decoded.get(), &self.encoded) {
            (Some(write), _) => Arc::clone(write),
            (None, commit) => {
                commit.as_ref().expect("the write has one form").decode_write().into()
            }
        }
    }

    /// Returns `false` only if no written key is in `spans`. It decodes nothing.
    pub fn may_overlap(&self, spans: &[KeyRange]) -> bool {
        const MAX_SEARCHED_SPANS: usize = 16;
        let mut keys = self.get_view().list_mutations().map(|mutation| mutation.key());
        self.encoded.is_none()
            || spans.len() > MAX_SEARCHED_SPANS
            || keys.any(|key| spans.iter().any(|span| span.contains(key)))
    }

    /// Loads the reference counts and the header into the CPU's cache.
    pub fn prefetch(&self) {
        self.encoded.iter().for_each(EncodedCommit::prefetch);
        self.decoded.get().into_iter().for_each(|write| cpu_cache::prefetch(&**write));
    }

    /// Precedes the decoding of the write.
    pub fn prefetch_encoding(&self) {
        self.prefetch();
        self.encoded.iter().for_each(EncodedCommit::prefetch_content);
    }

    /// Follows [`Self::prefetch`].
    pub fn prefetch_mutations(&self) {
        self.decoded.get().into_iter().for_each(|write| cpu_cache::prefetch(&*write.mutations));
    }
}
