# One large batch unseated every leader on thin links

**Status:** fixed where `tuning.link_mbit` is set.

## How it showed

An independent stress test gave seven idle replicas 5 Mbit/s each, and sent one legal batch of 1.2 MB. It had no answer after 120 s, in which 19 to 34 terms began.

## Cause

The link was paced between messages, but each message left whole. Heartbeats then queued behind it for two seconds, and the leader was replaced before a majority had the block.
By the code, three more timers were shorter than the sending: the leader's judgement of its own fitness, the gateway's wait for an acknowledgement, and the timeout of a catch-up's first pull.

## Fix

A message that would take the configured link for 100 ms or more leaves in slices, at the pace of the bulk lanes, so heartbeats pass it.
While it leaves, the gateway does not count as stalled, and the leader is not at fault unless the followers have far better links or executors. A pull allows for a megabyte at the configured rate.

## Test

[`one_large_batch_unseats_every_leader.py`](../../../check/cases/one_large_batch_unseats_every_leader.py) holds. In its first three runs, on a busy machine, the answer took 16 to 22 s, and one new term began in all.

## Cost

Such a message gets half of the link, and shares that with snapshots and history. The votes behind it wait as long. From 100 Mbit/s up, no batch is that large.
A catch-up passes over a silent peer later: after 3.2 s at 15 Mbit/s, where it was 1 s.
