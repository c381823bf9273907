# Clients used replicas of an epoch that they knew to have ended

**Status:** fixed.

## How it showed

It followed from [the fork after a growth](../consensus/old-disks-undo-a-growth.md), where the clients' profile held the handover that the old disks lacked.

## Cause

A replica that reported an earlier epoch was passed over only if it had not voted in that epoch.

## Fix

The Rust and Python clients treat any such replica as not serving. The exception is a replica of a later timeline than the handover's, since a recovery may have given the handover up.

## Test

[`client_uses_an_epoch_that_has_ended.py`](../../../check/cases/client_uses_an_epoch_that_has_ended.py) fails on 0.2.0, and holds now.

## Cost

A replica that hears of a change after its client is not used for that moment.
