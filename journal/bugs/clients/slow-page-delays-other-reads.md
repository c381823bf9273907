# A slow page made other reads wait for a replica that hung

**Status:** fixed.

## How it showed

An independent test of the [fix for thin lines](thin-line-never-carries-a-page.md) read a slow page, and then a balance. That took 15 s to pass two replicas that hung. No release had this bug.

## Cause

A client remembered one grace for all of its reads, although only large answers need it.

## Fix

Both clients remember a grace for each kind of request.

## Test

`check/cases/slow_page_delays_other_reads.py`, whose balance took 12.8 s before the fix and 0.5 s after it. For Rust, `the_grace_doubles_from_the_third_loss_and_is_kept_only_if_it_was_needed`.

## Cost

On a thin line, the first large page of each kind is asked for four times.
