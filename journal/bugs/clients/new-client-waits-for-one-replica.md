# A new client waits 1.5 s for one silent replica

**Status:** fixed.

## How it showed

An independent test of the client port found it. With two of five replicas paused, two in five commands took 1.52 s, or failed with a deadline of 1 s. Those of release 0.3.0 took 20 ms.

## Cause

A new Rust client dials one replica first, and only a queued request hurries it. `Client::pick` waits for a channel before it says that a read needs one. `ask_observers` waits likewise.

## Fix

Both now call `Client::hurry` before they wait, which has the client dial every replica.

## Test

[`new_client_waits_for_one_silent_replica`](../../../check/cases/new_client_waits_for_one_silent_replica.py) holds. It does not cover observers.
