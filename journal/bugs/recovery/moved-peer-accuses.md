# A peer that has moved to another host accuses a sound replica

**Status:** open.

## How it showed

An independent test of the fixes to time moved peers to hosts with longer uptimes. A stopped replica then gave up its trust, and four replicas that reached only a moved one ignored it.

## Cause

[An uptime counts as evidence](restores-that-no-peer-can-tell.md) of lost time, and another host's proves nothing.

## Fix

None. The evidence stays, since a stall is less bad than the loss that it prevents.

## What was tried or ruled out

A few bits of the machine's id in the clock's series could tell a move from a reboot. That has not been tried.

## Test

`check/cases/moved_peer_restarts_a_stopped_replica.py` and `moved_hub_is_ignored_for_good.py` are expected to fail.

## Cost

None.
