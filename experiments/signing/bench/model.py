#!/usr/bin/env python3
"""Models the batches a second of each load, and the wait that each way of verifying adds."""

import itertools
import math

DELAYS = [
    [0, 20, 33, 46, 63, 42, 80],
    [20, 0, 21, 29, 49, 27, 63],
    [33, 21, 0, 24, 34, 37, 54],
    [46, 29, 24, 0, 27, 26, 37],
    [63, 49, 34, 27, 0, 50, 29],
    [42, 27, 37, 26, 50, 0, 53],
    [80, 63, 54, 37, 29, 53, 0],
]
SITES = range(7)


def zipf(members, rate):
    return [rate * math.log(1 + 1 / rank) / math.log(members + 1) for rank in range(1, members + 1)]


def batches(rate, interval):
    """A Poisson sender that sends at once, but leaves `interval` between its messages."""
    return 1 / (interval + math.exp(-rate * interval) / rate)


print("load\tinterval_ms\tbatches_per_s\tbusiest_gateway\tleader_mbit_for_69_bytes")
for name, rates in [
    ("15,000/s, 900 Zipf", zipf(900, 15e3)),
    ("60,000/s, 900 Zipf", zipf(900, 6e4)),
    ("1,000,000/s, 10,000 Zipf", zipf(10_000, 1e6)),
    ("1,000,000/s, 10,000 even", [100] * 10_000),
]:
    for ms in [0, 0.5, 1, 2, 3, 5, 10, 30]:
        each = [batches(rate, ms / 1e3) for rate in rates]
        print(f"{name}\t{ms}\t{sum(each):.0f}\t{sum(each[::7]):.0f}\t{sum(each) * 69 * 8 * 6 / 1e6:.0f}")


def wait(gateway, leader, verifiers=()):
    """No replica votes before it has the block and each verifier's word, which the gateway asks for directly."""
    d = DELAYS
    ready = [max([d[gateway][leader] + d[leader][r]] + [d[gateway][v] + d[v][r] for v in verifiers]) for r in SITES]
    return sorted(ready[r] + d[r][gateway] for r in SITES)[3]


leader = min(SITES, key=lambda leader: max(wait(g, leader) for g in SITES))
print(f"\nWaits in ms by site on the reference network, with replica {leader} leading")
print("three hops", [wait(g, leader) for g in SITES])
for more in [1, 2, 3]:

    def choices(g):
        return itertools.combinations([r for r in SITES if r != g], more)  # noqa: B023

    print(f"gateway and the best {more} more", [min(wait(g, leader, c) for c in choices(g)) for g in SITES])
    print(f"gateway and the worst {more} more", [max(wait(g, leader, c) for c in choices(g)) for g in SITES])
for cost in [1, 5]:
    d = DELAYS
    overlapped = [sorted(max(d[g][r] + cost, d[g][leader] + d[leader][r]) + d[r][g] for r in SITES)[3] for g in SITES]
    print(f"gateways send to all, and verifying takes {cost} ms", overlapped)
