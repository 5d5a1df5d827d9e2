# Priorities, long scans and client identities

## The problem

One batch job with 48 scanning connections raised the dashboards' p99 from 20 to about 300 ms, and cut ingestion by 85%. Eight
workers that polled a queue behind 300,000 deleted rows slowed the scans of another region from 3 to 148 ms. There were three causes:

- All scans shared one window and four threads, in batches of eight. A request does not show how many keys its scan will visit.
- A window was shared by connection, so 48 connections got 48 shares.
- A window acts only when it is full. A store whose cores are busy with admitted work is slow for everyone.

## Long scans

| Option | Verdict |
| --- | --- |
| Charge more for deleted rows | It was tried earlier, and only reduced the refusals. A short scan still waits for a thread behind a long one |
| Classify by `row_limit` | Wrong in both directions: a poller has the limit 1, and a dashboard often has none |
| Classify by the client's recent scans | A client with both kinds would have all of them delayed |
| End every page after a few thousand keys | A distant client then needs 25 times the round trips, and short scans still wait behind full pages |
| **Run each scan briefly first** | Chosen |

A scan first runs for up to 512 keys or 128 KiB. If that is not enough, it waits for a second window, where it costs what its client's
recent scans have visited, and starts again on separate threads with a lower priority. It keeps its read index and its snapshot. The
first attempt is discarded, so that a waiting scan holds no rows. A client whose scans are usually long skips it while a thread is free.

## Identities

A window is now fair in two levels: among identities, and among the connections of each. An identity is the name in the certificate, or else
the IP address. With one level, all clients behind one proxy, or on one test machine, would share a single queue. Weighting each connection
by its identity's connection count gives the same shares, but serves 48 requests of one identity in a row.

## Background work

A lower place in the queue is not enough, since the damage is done by work that is already admitted: on the cores, in the event loops that send
its pages, and at the followers that apply its writes. So background work is limited by rate.

| A worker sees | Share of its time, for reads and for writes |
| --- | --- |
| No foreground request for 2 s, at its store or a neighbor | No limit |
| Foreground requests | For reads 15% of the time that the machine is idle, and for writes 6%. Each gets at least 3% |
| Waiting foreground requests, or congestion | 3% |

- Stores report foreground work as the lowest level of congestion in their checks, so it costs no message.
- A limited scan returns 1,000 keys or 256 KiB at a time, and bulk commands write 250 keys at a time. The cost of a request above that counts four times, and each
  request also costs 200 µs.
- A background request that holds keys does not wait, since foreground writers may be waiting for those keys. Later requests pay for it. So a
  transaction across regions waits at its coordinator, before it takes a lock.
- Its wait counts in no latency histogram, slow log or overload alert, and a router does not take it for a slow store.

A controller that follows the foreground's p99 was rejected without a trial: a store cannot know what that p99 would be without the job.

## Measurements

`tests/processes/measure_priorities.py` runs the Remora mix at 1,000 operations/s for 10 s, alone and then beside a job. Three stores
with one worker each, the members and the mix share two cores, and the job has a third. Compilers ran on those cores too, so the p99
alone varied from 1.6 to 8 ms for reads, and from 6 to 58 ms for transactions. The old version is 69b4a36e. Old and new alternated, three times each.

| Job | Version | Read p99 in ms: alone, and beside the job | Transaction p99 beside it | The job's speed |
| --- | --- | --- | --- | --- |
| 48 scanning connections | Old | 4.6 → 58, 4.3 → 69, 1.6 → 76 | 125, 106, 124 | 290 to 370 MB/s |
| | Background | 4.8 → 5.0, 3.8 → 4.7, 2.6 → 3.1 | 15, 14, 10 | 10 to 21 MB/s |
| | New, foreground (one run) | 4.3 → 54 | 95 | 230 MB/s |
| Backups of 107 MB | Old | 4.3 → 18, 1.7 → 13, 3.2 → 14 | 37, 86, 30 | 0.8 to 1.5 s each |
| | Background | 5.3 → 5.3, 5.0 → 5.1, 2.4 → 3.0 | 15, 12, 7.6 | 9.3 s once, else over 11 s |
| An import of those rows | Old | 5.1 → 311, 3.7 → 222, 2.3 → 201 | 498, 397, 406 | 5.3 to 7.0 s |
| | Background | 5.9 → 9.0, 4.7 → 6.2, 2.0 → 6.0 | 45, 17, 16 | Over 11 s |

These ran only in the background priority, once or twice. The gRPC jobs have 48 connections.

| Job | Read p99 in ms | The job's speed |
| --- | --- | --- |
| Gets | 5.0 → 6.1, 5.1 → 5.6 | 400/s |
| Puts | 5.0 → 4.9, 4.6 → 5.8 | 130/s |
| Transactions of 1,000 keys | 7.2 → 7.0 | 1 a second. Most calls fail at their deadline |
| Transactions of 100 keys in two regions | 1.9 → 4.0 | 32/s |
| A restore of one prefix | 4.3 → 2.6 | Over 11 s |
| Transactions of 4 MB | 1.9 → 20, 3.8 → 10 | 0.3 to 0.5 a second |

Without other traffic, the import took 3.9 to 4.6 s before, and 4.1 to 5.4 s with the smaller batches. Beside eight queue pollers, the
median of another region's scan is now 1.4 to 1.5 ms, and 1.5 to 1.6 ms without them. In `bench scenario overload --case queue-head`,
25 of the light client's 1,992 requests failed before, and none after.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| A refusal is cheap | An import resent 2,000 batches of 64 KiB a second, and the read p99 was 11 to 53 ms. A background job now sheds them in its client, and backs off for up to 1 s: about 100 refusals a second. For gRPC callers, the store delays the refusal by 3 s |
| A read can pay its estimate in advance | After one large page, each of 48 clients kept its high estimate, and the scans got about a seventh of their share |
| A get costs 25 µs | That holds in a batch. 3,800 unary gets a second fitted in the share, and raised the p99 from 1.9 to 12 ms. Hence the cost of each call |
| Every read can pay the average of all clients, in case its client is new | With four clusters on three cores, the light client's own scans then filled the window, and 9 of 12 `queue-head` runs had refusals. Only new clients pay it now, and 3 of 12 have. With one cluster, none of 7 had |
| 1% is enough as a minimum | Any other program on the machine then nearly stopped an import |

## What remains

- The goal, at most twice the p99, is missed for requests of megabytes: a store receives each before it can refuse it, and runs it in one step.
  One of three imports and the transactions across regions also exceeded it, from a p99 of 2 ms.
- A job that stays in the foreground still saturates the cores. Its identity limits only its share of a full window.
- A background job of a single region gets one worker's share.
