# F3: A machine that joins a closed cluster serves before it has closed itself

**Status:** fixed.

## How it showed

Of seven real replicas, three were closed and three were down, and an old machine with an empty disk waited for a fourth. When that one started, a key whose revocation was lost paid through the old machine,
in three of four attempts. Then the machine closed itself.

## Cause

The fix for [D1](D1-old-machine-is-not-closed.md) relies on each peer sending its report first on a new link. But a replica accepts links before it has made its first report. It then sends an empty frame,
and the next one half a second later. The joiner is trusted sooner than that. A report that is older than 1.5 seconds is left out in the same way.

## Fix

A replica makes its first report before it accepts links. While it is closed, it sends its last report whatever its age.

## Test

`check/cases/joiner_serves_before_it_is_closed.py`.
