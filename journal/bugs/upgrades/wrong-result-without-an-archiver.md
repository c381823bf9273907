# A cluster with a wrong result was called healthy

**Status:** fixed. The result stays final, as every certified one does.

## How it showed

A review of the known issues found it. Four replicas share a faulty release, and a snapshot passes its wrong block before they are rolled back. With no archiver, nothing executes that block again.

## Cause

A replica trusts its certified snapshot, and did not know that another build had made it.

## Fix

Each replica records its builds in `builds`, beside its settings. A start is a rollback if its build has run before another, or has a lower release. If its snapshot lies above the height at which the undone build began, it writes those blocks to `rolled-back`. `status` calls the cluster degraded while a majority has that file, and says how to audit them. At first an archiver's mark excused that, but the mark outlasts the archiver, as `archiver_that_is_gone_hides_a_rollback.py` showed.

Executing those blocks again at the start [was built once and replaced](../../reviews/changed-tests/wrong-results-move-to-the-archiver.md): it needs a second state in memory, and retention may have taken the blocks.

## What it does not see

A faulty release that a later one replaces looks like any upgrade. Release 0.4.0 keeps no such record, so a rollback to it goes unmarked. An archiver or an audit finds both.

## Test

`wrong_results_go_unnoticed_without_an_archiver.py`, and `only_a_rollback_past_a_snapshot_leaves_blocks_unchecked`.

## Cost

The first start of each program file reads that file once. The operator deletes a file on each replica after the audit.
