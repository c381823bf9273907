# K34: A reader of the log that named no timeline joined two ledgers

**Status:** fixed.

## How it showed

An independent test of the known bugs paged through the log across a recovery. The pages added up to more than the account had got.

## Cause

A page that named no timeline was read in the present one.

## Fix

It counts as a page of the first timeline, as a feed's cursor does. It is `recovered` unless all the blocks below it are known to have been kept. The clients name the timeline of their last page, or the present one if they have read none.

An independent test found two faults in a first fix. An empty page above the newest block was not checked, which is the very page that a follower asks for (`follower_of_the_log_joins_two_ledgers.py`). And a client never forgot a timeline that had ended (`reader_of_the_log_is_barred_after_a_second_recovery.py`).

## Test

`check/cases/log_without_a_timeline_joins_two_ledgers.py` and, for Rust, `a_reader_of_the_log_is_told_once_that_its_blocks_were_given_up`.
[`restarted_reader_of_the_log_joins_two_ledgers.py`](../../../check/cases/restarted_reader_of_the_log_joins_two_ledgers.py) showed that a reader that restarted still joined two ledgers. The clients now fill in no timeline.

## Cost

On a recovered ledger, a program that begins above the kept height must name the timeline, and the clients of 0.2.0 cannot begin there. A client's first such page takes three reads.
