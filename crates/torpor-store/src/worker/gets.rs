//! Starts the gets that a driver passes in borrowed form.

use std::time::Duration;

use torpor_flow::{Cost, WorkClass};
use torpor_proto::MonotonicTime;
use torpor_proto::cpu_cache::BATCH_LENGTH;
use torpor_proto::get::Get;
use torpor_proto::request::ClientId;

use super::{PrefetchDepth, Worker};
use crate::io::{Token, WorkerInput};

#[derive(Clone, Copy, Debug)]
pub struct ReceivedGet<'a> {
    pub token: Token,
    pub client: ClientId,
    pub get: Get<'a>,
}

impl Worker {
    /// Equals a [`WorkerInput::Request`] for each of `gets`. Only a get that must wait for a leader or for
    /// admission, or is refused, takes that form.
    pub fn handle_gets(&mut self, now: MonotonicTime, gets: &[ReceivedGet<'_>]) {
        self.context.env.now = now;
        let is_redirecting = self.context.env.liveness.should_redirect_reads();
        for group in gets.chunks(BATCH_LENGTH) {
            self.prefetch_replicas(group.iter().map(|it| (it.get.region, PrefetchDepth::State)));
            for &ReceivedGet { token, client, get } in group {
                let context = &mut self.context;
                let deadline = now + Duration::from_millis(get.timeout_ms.into());
                if !(get.has_alternative && is_redirecting)
                    && let Some(replica) = self.replicas.get(&get.region)
                    && !replica.await_leader_change(context)
                    && let Some(work) = context.output.admission.try_admit_get(client, deadline)
                {
                    context.output.speed_meter.add_cost(Cost::of_gets(1));
                    self.region_costs.record_request(get.region, WorkClass::Read, Cost::of_gets(1));
                    context.borrow_reader().start_get(replica, token, get.key, work);
                } else {
                    let request = get.create_request(client);
                    self.handle_input(now, WorkerInput::Request { token, request });
                }
            }
        }
    }
}
