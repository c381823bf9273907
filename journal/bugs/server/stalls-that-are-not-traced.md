# Stalls under load and at scale that have no test

**Status:** open.

## How it showed

A review of the known issues collected these from the journal.

1. With half the cores that it needed, a cluster [fell to 25 operations a second](../../measurements/half-an-hour-with-an-archiver.md#latency) after its leader's pause, and had not recovered a minute later. In another run, three starts stalled the other four for 20 s.
2. A cut-off gateway [reports its peers as down](../clients/overloads-that-drain-too-slowly.md), which moves members. Feeds wait 1.3 s for a hung history, and offers expire unread behind a busy feed.
3. A year's segments [took 12 to 75 s to open](../../decisions/restarts-at-any-age.md#numbers) on a busy machine. A replica with 250 million accounts reached its memory limit, and a quota on inodes stops a replica.

## Cause

The slow start [was the machine's page faults](../../decisions/restarts-at-any-age.md#numbers), and the quota [is fixed](../storage/quota-on-inodes.md). The first was not traced. In the first, members kept moving between gateways, which may feed the overload.

## Fix

None yet. Each needs a run that shows it reliably.

## Test

None. Most depend on the machines' speed.
