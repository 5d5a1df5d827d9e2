# Readiness, and stopping behind a load balancer

## Problem

A store that was cut off from every other node answered `/readyz` with 200 for as long as it ran, while each call failed. On
SIGTERM a node failed its health checks and exited about 2 s later, before an ordinary load balancer has counted three
failures, and with its calls in progress. systemd restarted a removed node every 2 s.

## What is ready

| Rule | Result |
| --- | --- |
| Unready without timestamps | Rejected. An outage of the placement service would take every store out, although gets still work |
| Unready if cut off from running stores of two zones, or if a worker has stalled for 3 s | Chosen. Feeds already use that test to move their consumers, and it sends nothing while the neighbors answer |
| Unready while drained | Rejected. An empty store forwards every call, and the answer should say whether calls work |

## How long a stop waits

A fixed delay is either too short for some load balancer, or slows every stop of a cluster that has none. So the node notes
who calls its health checks, and serves for four intervals of the slowest caller that keeps calling. It then sends GOAWAY, and
waits up to 3 s for the connections to close. It does not wait for the Rust client's streams, whose requests are resent.

The first estimate of the interval was the longer of the last two gaps. A script that polled during the start and asked once
more 12 s later then counted as a load balancer, and `blocked_log_pipe.py` failed. The second longest of four gaps needs two
long ones.

`stop_behind_load_balancer.py` sends calls without retries through a TCP proxy that checks every second. A stop, and a drain
with a removal, failed 0 of about 5,900 pairs of calls. With `--stop-delay 0s` the removal failed calls.

A check that only opens a TCP connection is not seen, and cannot fail before the listener closes.
