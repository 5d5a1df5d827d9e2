# Health checks and `Direct` messages were not charged

**Found by** a model's independent test of roles and limits.

**How it showed.** One `monitor` connection sent 400 unfinished health checks of 4 MB, and a store with `--memory 512MiB` reached 3,106 MiB.

**Cause.** Bodies were charged in the router's fallback, which serves only the public services. The codec of the health, reflection and `Direct`
services buffered a whole message for each of 1,280 streams.

**Fix.** The charge is now the router's innermost layer, `admit_call`. It treats an unknown path as a call with one message, so a new route is charged
without any code of its own. The streams of `Direct` and reflection assemble each message only after charging its length, and wait up to 10 s for that.
A reflection request has at most 4 KiB. Each call that stays open is also charged 16 KiB, and gets `overloaded` if that does not fit.

`Direct` messages have a budget of their own. In that of the unary calls, clients that do not read would have held up the Rust client's large commits, and
every request behind them. Refusing at once would have ended the stream with all of its requests. The script then peaked at 103 MiB.

**Cost.** A store accepts about 8,000 open streams for each GiB of `--memory`, at least 5,000, and eight more for each connection. The budgets are separate, so
a small store whose clients fill all of them at once can still exceed its `--memory`.

**Test.** `limits/every_route_is_charged`, and the unit tests of `message_reader.rs`.
