# The wall clock as the witness of a lone monotonic clock

**Status:** current.

**Summary:** With fewer than two peers in touch, a replica takes off its elapsed time whatever its monotonic clock has gained on its own wall clock. That can only make a hold late.

## The problem

It takes two peers to outvote a [monotonic clock that gains](../bugs/consensus/fast-clock-ends-holds-early.md). A cluster of one never has them, and one of three loses them when a replica is down. Holds then ended early without a bound.

## The rule

Once the wall clock has fallen half a second behind, beyond 500 parts in a million, the whole difference comes off the count since the last block. Earlier blocks may have had the rest, so that becomes a debt of up to 5 s on the next ones.
A wall clock that is set back looks the same. It makes holds late by the step, and by at most 5 s and the time since the last block.

| Option | Outcome |
|---|---|
| Compare with `CLOCK_MONOTONIC`, which never steps | Not built. It would pass the case, which moves only the raw clock. But a real counter drives both, and a time service that steps corrects only the wall clock. |
| Count the lesser of the two clocks at each reading, with no debt | Not built. A step would cost almost nothing. But such a service's steps would go unused, and each preemption between the two readings would be lost for good. |
| Take the difference off, with a debt | **Chosen.** With one peer, a clock that gains 5% to 100% is at most 0.55 s ahead. |

## Why the first attempt was undone

In some seeds a block counted no time where the oracle demanded microseconds. We suspected the debt. The replica was right, and the oracle was wrong in its units.

- A debt is paid in counted time, which leaves out 200 parts in a million. So one of 5 s lasts a millisecond longer than that.
- An excuse is measured on the machine's clock, and the oracle's demand in true time. On a slow clock, 12 ms that are wholly excused left 0.4 µs to count.

## What cannot be ended

A gain of under half a second cannot be told from a live migration. A counter that drives the wall clock too shows nothing until a time service corrects that clock, and only 5 s of each correction reach back into earlier blocks.
