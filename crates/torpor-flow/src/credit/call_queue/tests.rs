use torpor_proto::read::ReserveRequest;
use torpor_proto::txn::TxnIdentity;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const TIMEOUT: Duration = Duration::from_secs(60);
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// Each caller is its request's name.
#[derive(Default)]
struct TestConnection {
    calls: CallQueue<&'static str>,
    now: MonotonicTime,
    call_count: u64,
    sent_ids: Vec<u64>,
    refused_names: Vec<&'static str>,
}

impl TestConnection {
    fn with_limit(get_count: u64) -> Self {
        let mut connection = Self::default();
        let limits = [Some(Cost::of_gets(get_count)); CreditClass::COUNT];
        connection.calls.record_credit(Credit { limits, ..Credit::default() }, connection.now);
        connection
    }

    fn start_call(&mut self, name: &'static str, operation: RegionOperation) {
        let mut request = Request::Region(RegionRequest::new(RegionId(1), operation));
        request.set_timeout(TIMEOUT);
        let (id, deadline) = (self.call_count, self.now + REPLY_TIMEOUT);
        self.sent_ids
            .extend(self.calls.add_call(id, &request, name, deadline, self.now).then_some(id));
        self.call_count += 1;
        self.advance(Duration::ZERO);
    }

    fn start_get(&mut self, key: &'static str) {
        let target = ReadTarget::Keys([Key::from(key)].into());
        self.start_call(
            key,
            RegionOperation::Read(ReadRequest { target, consistency: Consistency::Fresh }),
        );
    }

    fn start_reservation(&mut self, key: &'static str, holds_other_keys: bool) {
        let owner = TxnIdentity { first_try_ms: 0, id: Default::default() };
        let request = ReserveRequest {
            owner,
            keys: [Key::from(key)].into(),
            needs_read: true,
            holds_other_keys,
            lifetime: TIMEOUT,
        };
        self.start_call(key, RegionOperation::Reserve(request.into()));
    }

    fn advance(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.calls.release_requests(self.now, |release| match release {
            Release::Send { id, .. } => self.sent_ids.push(id),
            Release::Refuse(call) => call.complete((), |name, ()| self.refused_names.push(name)),
        });
    }

    /// Returns the number of callers that get the reply.
    fn answer_call(&mut self, id: u64) -> usize {
        let mut caller_count = 0;
        self.calls.take_answered_call(id).unwrap().complete((), |_, ()| caller_count += 1);
        self.advance(Duration::ZERO);
        caller_count
    }

    fn count_expired_calls(&mut self) -> usize {
        let call_count = self.calls.take_expired_calls(self.now, |_| None).0.len();
        self.advance(Duration::ZERO);
        call_count
    }
}

#[test]
fn store_without_restrictions_gets_each_request_at_once() {
    let mut connection = TestConnection::default();
    (0..1000).for_each(|_| connection.start_get("a"));
    assert_eq!(connection.sent_ids.len(), 1000);
}

#[test]
fn get_joins_only_an_unsent_get() {
    let mut connection = TestConnection::with_limit(1);
    (0..3).for_each(|_| connection.start_get("a"));
    assert_eq!(connection.answer_call(0), 1);
    connection.start_get("a");
    assert_eq!([connection.answer_call(1), connection.answer_call(3)], [2, 1]);
}

#[test]
fn request_waits_until_shortly_before_its_deadline_and_then_has_its_whole_reply_timeout() {
    let mut connection = TestConnection::with_limit(1);
    ["a", "b", "c"].into_iter().for_each(|key| connection.start_get(key));
    connection.advance(TIMEOUT * 7 / 8);
    connection.answer_call(0);
    connection.advance(REPLY_TIMEOUT - MILLISECOND);
    assert_eq!(connection.count_expired_calls(), 0);
    connection.answer_call(1);
    assert_eq!((connection.sent_ids, connection.refused_names), (vec![0, 1], vec!["c"]));
}

#[test]
fn paced_message_waits_for_a_reply_or_for_the_send_delay() {
    let mut connection = TestConnection::default();
    let credit = Credit { max_send_delay: 100 * MILLISECOND, ..Credit::default() };
    connection.calls.record_credit(credit, connection.now);
    ["a", "b", "c"].into_iter().for_each(|key| connection.start_get(key));
    assert_eq!(connection.sent_ids, [0]);
    connection.answer_call(0);
    connection.start_get("d");
    connection.advance(99 * MILLISECOND);
    assert_eq!(connection.sent_ids, [0, 1, 2]);
    connection.advance(MILLISECOND);
    assert_eq!(connection.sent_ids, [0, 1, 2, 3]);
}

#[test]
fn holder_of_keys_overtakes_the_requests_that_may_wait_for_it() {
    let mut connection = TestConnection::with_limit(1);
    for (key, holds_other_keys) in [("a", false), ("b", false), ("c", true)] {
        connection.start_reservation(key, holds_other_keys);
    }
    assert_eq!(connection.sent_ids, [0, 2]);
}

#[test]
fn reservations_leave_other_writes_their_credit() {
    let mut connection = TestConnection::with_limit(1);
    ["a", "b"].into_iter().for_each(|key| connection.start_reservation(key, false));
    connection.start_call("put", RegionOperation::Commit(Box::default()));
    assert_eq!(connection.sent_ids, [0, 2]);
}

#[test]
fn request_returns_its_credit_only_once_the_store_has_read_it() {
    let mut connection = TestConnection::with_limit(1);
    ["a", "b"].into_iter().for_each(|key| connection.start_get(key));
    connection.advance(1000 * MILLISECOND);
    connection.count_expired_calls();
    assert_eq!(connection.sent_ids, [0]);
    connection.calls.record_ping_answer(connection.now);
    connection.count_expired_calls();
    assert_eq!(connection.sent_ids, [0, 1]);
}

#[test]
fn removed_waiting_call_is_never_sent() {
    let mut connection = TestConnection::with_limit(1);
    ["a", "b"].into_iter().for_each(|key| connection.start_get(key));
    assert_eq!(connection.calls.take_calls(|_, call| !call.is_sent()).len(), 1);
    connection.start_get("b");
    connection.answer_call(0);
    assert_eq!(connection.sent_ids, [0, 2]);
}

#[test]
fn only_a_long_queue_extends_timeouts_and_only_for_a_bounded_silence() {
    let mut connection = TestConnection::default();
    let mut measure_extension_ms = |delay_ms, silence_ms| {
        let credit = Credit { queue_delay: MILLISECOND * delay_ms, ..Credit::default() };
        connection.calls.record_credit(credit, connection.now);
        connection.start_get("a");
        connection.advance(MILLISECOND * silence_ms);
        connection.calls.get_timeout_extension(connection.now).as_millis()
    };
    assert_eq!(measure_extension_ms(40, 0), 0);
    assert!((479..=480).contains(&measure_extension_ms(200, 0)));
    assert_eq!(measure_extension_ms(200, 1200), 0);
}
