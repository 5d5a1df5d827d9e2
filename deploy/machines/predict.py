#!/usr/bin/env python3
"""Predicts the median store's packets and CPU time for the Remora mix, without a fault.

The constants come from the run with 75 stores, and from idle stores. They hold only for machines
whose network runs on their own cores. journal/three-hundred-stores.md compares the predictions.
"""

import argparse
from math import exp

TICK_S = 0.004
# Of a store's messages to its neighbors: four links to its homes, and ten others.
LINK_SHARES = [2 / 9] * 4 + [1 / 90] * 10
NEIGHBOR_MESSAGES_PER_OPERATION = 3.1
COORDINATOR_WRITES_PER_OPERATION = 0.32
CLIENT_WRITES_PER_OPERATION = 1.17
# A consumer polls every store of one zone.
FEED_WRITES_PER_CONSUMER = 16.7 / 3
# Checks, timestamps and reports.
FIXED_WRITES = 220
# The rest are bare acknowledgements.
PACKETS_PER_WRITE = 1.3
IDLE_CORES = 0.2
CORES_PER_PACKET = 170e-6


def compute_link_writes(message_rate: float) -> float:
    """A link is written at most once in a tick."""
    return 1 / (TICK_S + exp(-message_rate * TICK_S) / message_rate)


def predict_packets(operation_rate: float, consumer_count: int) -> float:
    message_rate = NEIGHBOR_MESSAGES_PER_OPERATION * operation_rate
    return PACKETS_PER_WRITE * (
        sum(compute_link_writes(share * message_rate) for share in LINK_SHARES)
        + (COORDINATOR_WRITES_PER_OPERATION + CLIENT_WRITES_PER_OPERATION) * operation_rate
        + FEED_WRITES_PER_CONSUMER * consumer_count
        + FIXED_WRITES
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stores", type=int)
    parser.add_argument("rate", type=float, help="operations per second of the cluster")
    parser.add_argument("consumers", type=int, help="feed consumers")
    options = parser.parse_args()
    packet_rate = predict_packets(options.rate / options.stores, options.consumers)
    print(f"{packet_rate:.0f} packets/s, {IDLE_CORES + CORES_PER_PACKET * packet_rate:.2f} cores")


if __name__ == "__main__":
    main()
