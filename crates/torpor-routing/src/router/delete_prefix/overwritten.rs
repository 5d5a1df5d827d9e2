//! The keys that are written during a deletion. An overwritten one is deleted, and a created one remains.

use torpor_proto::read::{Consistency, ReadTarget, Row};
use torpor_proto::txn::{Condition, Expected, Outcome, ReadSet};
use torpor_proto::{Error, Key, KeyRange, Timestamp};

use super::Deletion;
use crate::Network;
use crate::router::read::{PrefixRead, get_read_ts};
use crate::router::reserved_writer::{MAX_GROUP_KEYS, ReservedWriter};

/// Ascending keys that have existed from the start of the deletion until `checked_ts`.
struct Candidates {
    keys: Vec<Key>,
    checked_ts: Timestamp,
}

impl<N: Network> Deletion<N> {
    /// Deletes those of the ascending `keys` that have existed ever since the start, and counts them.
    pub(super) async fn delete_unless_created(&self, keys: Vec<Key>) -> Result<u64, Error> {
        let mut candidates = Candidates { keys, checked_ts: self.start_ts };
        self.retain_existing(&mut candidates).await?;
        let Candidates { keys, checked_ts } = &candidates;
        if keys.is_empty() {
            return Ok(0);
        }
        self.router.confirm_caller(self.router.compute_deadline(self.timeout)).await?;
        let spans = keys.iter().map(|key| KeyRange::from_key(key)).collect();
        if self.try_delete(keys, ReadSet { read_ts: *checked_ts, spans }).await? {
            return Ok(keys.len() as u64);
        }
        let (mut writer, mut deleted_count) = (ReservedWriter::new(&self.router, self.timeout), 0);
        for keys in keys.chunks(MAX_GROUP_KEYS) {
            let candidates = Candidates { keys: keys.to_vec(), checked_ts: *checked_ts };
            deleted_count += self.delete_with_reservations(&mut writer, candidates).await?;
        }
        Ok(deleted_count)
    }

    /// The leader examines the history since `checked_ts`, and refuses a commit if that is too long.
    async fn delete_with_reservations(
        &self,
        writer: &mut ReservedWriter<N>,
        mut candidates: Candidates,
    ) -> Result<u64, Error> {
        let (mut deleted_count, mut refusal_count) = (0, 0);
        while let Some(first_key) = candidates.keys.first() {
            let deletes = self.build_request(&candidates.keys).mutations;
            let reservation = match writer.reserve_group(&deletes).await {
                Err(Error::Conflict) => {
                    self.kept_key.get_or_init(|| first_key.clone());
                    break;
                }
                result => result?,
            };
            // The writers add too much history in one round trip. They add none while they wait.
            if refusal_count >= 2 {
                self.retain_existing(&mut candidates).await?;
            }
            let last_key = deletes[reservation.key_count - 1].key();
            let group = &candidates.keys[..candidates.keys.partition_point(|key| key <= last_key)];
            if group.is_empty() {
                writer.release_group(reservation).await;
                continue;
            }
            let expected = Expected::History { exists_since: candidates.checked_ts };
            let build_condition =
                |key: &Key| Condition { key: key.clone(), expected: expected.clone() };
            let (mut request, key_count) = (self.build_request(group), group.len());
            request.conditions.extend(group.iter().map(build_condition));
            match writer.commit_group(reservation, request).await? {
                Some(Outcome::Committed(_)) => {
                    candidates.keys.drain(..key_count);
                    (deleted_count, refusal_count) = (deleted_count + key_count as u64, 0);
                }
                Some(_) => {
                    refusal_count += 1;
                    self.retain_existing(&mut candidates).await?;
                }
                None => {}
            }
        }
        Ok(deleted_count)
    }

    /// Advances `candidates` to a fresh timestamp. A replica reads their history, and returns no value.
    async fn retain_existing(&self, candidates: &mut Candidates) -> Result<(), Error> {
        let (keys, since_ts) = (std::mem::take(&mut candidates.keys), candidates.checked_ts);
        let (mut unread_keys, mut consistency) = (&keys[..], Consistency::FreshSnapshot);
        while !unread_keys.is_empty() {
            let (_, mut page, rest) = self.read_history(unread_keys, since_ts, consistency).await?;
            candidates.checked_ts = get_read_ts(&page)?;
            (unread_keys, consistency) = (rest, Consistency::At(candidates.checked_ts));
            if let Some(last_row) = page.rows.pop() {
                page.rows.extend(self.complete_history(last_row, since_ts).await?);
            }
            for Row { key, commit_ts, .. } in page.rows {
                match commit_ts <= since_ts {
                    true => candidates.keys.push(key),
                    false => _ = self.kept_key.set(key),
                }
            }
        }
        Ok(())
    }

    /// Reads the pages that continue the history of `row`.
    async fn complete_history(
        &self,
        mut row: Row,
        since_ts: Timestamp,
    ) -> Result<Option<Row>, Error> {
        let keys = [row.key.clone()];
        while row.commit_ts > since_ts {
            let consistency = Consistency::At(row.commit_ts.previous());
            let page = match self.read_history(&keys, since_ts, consistency).await {
                Err(Error::TooOld(_)) => break,
                result => result?.1,
            };
            let Some(older_row) = page.rows.first() else { return Ok(None) };
            row.commit_ts = older_row.commit_ts;
        }
        Ok(Some(row))
    }

    async fn read_history<'a>(
        &self,
        keys: &'a [Key],
        since_ts: Timestamp,
        consistency: Consistency,
    ) -> Result<PrefixRead<'a>, Error> {
        let build_target = move |keys: &[Key]| ReadTarget::History { keys: keys.into(), since_ts };
        let deadline = self.router.compute_deadline(self.timeout);
        self.router.read_key_prefix(keys, build_target, consistency, None, deadline).await
    }
}
