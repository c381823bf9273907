# An observer never made its damaged index of the archive again

**Status:** fixed.

## How it showed

The check of the promises cut short an index, or a file of headers, of a stopped observer's outline. The observer then logged "this build cannot read it" every 5 s, and answered no read below the floor. No answer was wrong.

## Cause

The outline is opened by the history's code, which salvages a damaged segment as if it held whole blocks. An outline's records pass their checksums and are no blocks, so they looked like another release's. The indexer deleted the outline only if it was called damaged.

## Fix

The indexer also deletes an outline that this build cannot read, since it is only a cache. So an observer that goes back to an older format makes its outline again too.

## What was tried or ruled out

Salvaging only the damaged segment would save indexing the rest again, which can take days. It needs a second kind of salvage in the store, and was [built later](../../decisions/repairing-the-outline.md).

## Test

[`damaged_outline_is_never_made_again`](../../../check/cases/damaged_outline_is_never_made_again.py).
