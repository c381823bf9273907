# K38: the newest parsers had no fuzz target

**Status:** fixed.

## How it showed

A comparison of the security page with `crates/fuzz` found none for the framer, ISO 20022, CSV or the connector's JSON. `Submit` and `Feed` had been taken out of the target `api` when they moved into the port.

## Cause

The target `api` calls routes without a socket, and the two streams now need one. The readers of files came after the targets.

## Fix

The targets `port`, `iso20022`, `csv` and `json`: see [fuzzing](../../decisions/fuzzing.md).

## Test

`crates/fuzz/tests/mutations.rs` runs them, and two planted bugs show that `port` can fail.

## Cost

About half a minute of the suite.
