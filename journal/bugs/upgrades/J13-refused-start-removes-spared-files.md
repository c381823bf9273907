# J13: A start removes the spared files before it refuses another's manifest

**Status:** fixed.

## How it showed

On a simulated disk that was short of room or at its quota, `history-manifest` was replaced by another replica's. The start refused it with "Nothing was changed", but the files `builds-blocks-*` were gone.
No kept history is lost, and a start that succeeded would have removed them too.

## Cause

Since [J11](J11-start-needs-space-before-it-frees-spared-blocks.md), a start made room before it opened the history, and only that opening checked whose manifest it is.

## Fix

The start checks the manifest first, which takes only reads.

## Test

`a_start_that_refuses_anothers_manifest_leaves_the_spared_files` in `crates/node/tests/workers/builds.rs`.
