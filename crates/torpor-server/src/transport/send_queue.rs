//! The bytes that wait for a socket. Large log entries, and feeds' ranges and large writes, are shared, not copied.

use std::collections::VecDeque;
use std::{io, mem, ptr};

use bytes::Bytes;

use super::stream::MAX_RETAINED_BUFFER_BYTES;

/// Copying this many bytes costs less than a socket write for each key among them.
const MAX_MERGED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct SendQueue {
    segments: VecDeque<Bytes>,
    segment_bytes: usize,
    /// Follows `segments`.
    pub tail: Vec<u8>,
    written_tail_bytes: usize,
}

impl SendQueue {
    /// Encodes `value`, and refers to `shared_fields` instead of copying them. They must be in the
    /// order of their encoding.
    pub fn encode_shared(value: &impl serde::Serialize, shared_fields: &[&Bytes]) -> Self {
        let writer = SharingWriter { queue: Self::default(), shared_fields };
        postcard::to_io(value, writer).expect("writing to memory cannot fail").queue
    }

    /// No segment is empty.
    pub fn from_segments(segments: impl IntoIterator<Item = Bytes>) -> Self {
        let mut queue = Self::default();
        segments.into_iter().for_each(|segment| queue.append_segment(segment));
        queue
    }

    pub fn count_bytes(&self) -> usize {
        self.segment_bytes + self.tail.len() - self.written_tail_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.count_bytes() == 0
    }

    pub fn list_slices(&self) -> impl Iterator<Item = &[u8]> {
        let segments = self.segments.iter().map(|segment| &segment[..]);
        segments.chain([&self.tail[self.written_tail_bytes..]])
    }

    pub fn get_first_slice(&self) -> &[u8] {
        self.segments.front().map_or(&self.tail[self.written_tail_bytes..], |segment| segment)
    }

    /// Makes one slice of the first segments, as far as they fit in `MAX_MERGED_BYTES`.
    pub fn merge_short_segments(&mut self) {
        let mut byte_count = 0;
        let is_within_limit = |segment: &&Bytes| {
            byte_count += segment.len();
            byte_count <= MAX_MERGED_BYTES
        };
        if let segment_count @ 2.. = self.segments.iter().take_while(is_within_limit).count() {
            let merged = Vec::from_iter(self.segments.drain(..segment_count)).concat();
            self.segments.push_front(merged.into());
        }
    }

    /// Removes `byte_count` bytes of the first slice.
    pub fn consume_bytes(&mut self, byte_count: usize) {
        if let Some(segment) = self.segments.front_mut() {
            bytes::Buf::advance(segment, byte_count);
            self.segment_bytes -= byte_count;
            self.segments.pop_front_if(|segment| segment.is_empty());
            return;
        }
        self.written_tail_bytes += byte_count;
        if self.is_empty() {
            self.written_tail_bytes = 0;
            self.tail.clear();
            self.tail.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        }
    }

    /// `segment` is not empty.
    pub fn prepend_segment(&mut self, segment: Bytes) {
        self.segment_bytes += segment.len();
        self.segments.push_front(segment);
    }

    /// Neither queue may have been partly consumed.
    pub fn append_queue(&mut self, other: Self) {
        other.segments.into_iter().for_each(|segment| self.append_segment(segment));
        self.tail.extend_from_slice(&other.tail);
    }

    fn append_segment(&mut self, segment: Bytes) {
        self.segment_bytes += self.tail.len() + segment.len();
        if !self.tail.is_empty() {
            self.segments.push_back(mem::take(&mut self.tail).into());
        }
        self.segments.push_back(segment);
    }
}

struct SharingWriter<'a> {
    queue: SendQueue,
    shared_fields: &'a [&'a Bytes],
}

impl io::Write for SharingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.shared_fields {
            [field, remainder @ ..] if ptr::eq(&field[..], bytes) => {
                self.queue.append_segment(Bytes::clone(field));
                self.shared_fields = remainder;
            }
            _ => self.queue.tail.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use torpor_proto::codec;

    use super::*;
    use crate::transport::frame::{append_frame, append_frame_prefix};

    #[test]
    fn shared_fields_are_not_copied_and_give_the_same_frame() {
        let fields = ["first", "copied", "last"].map(Bytes::from);
        let body = SendQueue::encode_shared(&(&fields, 9_u8), &[&fields[0], &fields[2]]);
        let mut queue = SendQueue::default();
        append_frame_prefix(&mut queue.tail, &7_u8, b"earlier", body.list_slices());
        queue.append_queue(body);
        let is_shared = |field: &Bytes| queue.list_slices().any(|it| ptr::eq(it, &field[..]));
        assert_eq!(fields.each_ref().map(is_shared), [true, false, true]);

        let (mut actual, mut expected) = (Vec::new(), Vec::new());
        while !queue.is_empty() {
            if actual.len() > 20 {
                queue.merge_short_segments();
            }
            let byte_count = queue.get_first_slice().len().min(3);
            actual.extend_from_slice(&queue.get_first_slice()[..byte_count]);
            queue.consume_bytes(byte_count);
        }
        let messages = [&b"earlier"[..], &codec::encode(&(&fields, 9_u8))].concat();
        append_frame(&mut expected, &7_u8, &messages);
        assert_eq!(actual, expected);
    }
}
