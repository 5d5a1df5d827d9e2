# Verifying replicas

## Problem

Two operator mistakes with disks left replicas different for good, and nothing reported it. The fault suite's history
shows only the keys and replicas that a client reads. A comparison has to run on a live cluster of millions of regions,
and must not wake them.

## Options

Only the last one was built. The others were rejected by argument, so they have no numbers.

| Option | Verdict |
| --- | --- |
| A checksum entry in each region's log | It wakes every region and costs three log syncs for each |
| Scan every replica through the read path, and compare at the client | It sends all data three times, and a read above the resolved timestamp costs messages between stores |
| One request for many regions of a store | Fewer requests, but a store would have to divide it among workers and merge partial failures. The `Direct` stream already batches requests |
| One request for each replica and chunk, served only at or below its resolved timestamp | Chosen. The rows at such a timestamp are final, so locks and region changes need no rule of their own |

## Details that decided correctness

- Engines collect deletions at different times. Deletions are therefore not hashed, but they must count toward a chunk's
  limit, or a deleted range would make one request unbounded. Equal replicas can then stop at different keys, so the client
  asks again up to the lowest end.
- One timestamp cannot serve a run that outlasts the retention. Holding history back would fill disks for the sake of a
  check, so the run takes a new timestamp when a replica answers `too_old`.
- A store that is down would cost one timeout for every 256 regions: 22 hours at 2,000,000. After its first unchecked replica,
  a store's requests are not repeated, and a silent store gets only one probe a second.
- The first version left the wait for the rate limit out of a replica's timeout. Retries wait for that limit too, so at a
  low rate an isolated store took more than two timeouts. A script found it. The timeout now runs from the first request.

## Measurement

One run each, on 2,000,000 empty regions and three stores. All six nodes and the command shared four cores with one other
busy process.

| Command | Result |
| --- | --- |
| `verify --rate 1GB` | 49 s, limited by CPU: 27 s in each store and 28 s in the command. No wake-up and no region message |
| `verify --prefix bench/00001` | 100,001 regions in 5.3 s, where the default rate allows 5.0 s |

At the default rate the whole cluster therefore takes about 100 s, so requests for many regions were not worth building.
The scan rate on large regions has not been measured.

## A missed deletion

By reading, a store that has kept a deleted row has a count of 0 missing rows, and the right stores have 1. Checksums omit deletions, since each engine collects
them at its own time. After the collection no replica can tell such a row from one that the others have lost, so the manual now says to check the listed keys.
