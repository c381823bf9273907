# A copy of an earlier release's file was paid under a new name

**Status:** partly fixed. The connector can still pay a copy, under new ids, of what a command from before 0.4.0 has yet to pay.

## How it showed

An independent test of [the guard against copies](../../decisions/copies-of-files.md) had 0.4.0 pay CSV with no ids, and this release then paid it under another name.

## Cause

The guard looked for a claim of the rows' digest, which no earlier release makes.

## Fix

A file that has only its name is compared with the last 20 hours of 0.4.0's payments. It is a copy if each row has an equal one there. If the original was paid only in part, its claim of the same parties and references and one equal row are enough.
A gateway skips the blocks that have none of that release's client. The payments of earlier releases are noted by the search that reads them anyway, and count only from the file's date on. Counting older ones refused the new files of two existing cases. Neither reads below a lost block, which would cost a deadline more.

The old claim alone was not enough: its digest of the amounts includes the ids, which are made from the unknown name.

[A test of this fix](../../reviews/check-of-the-search-for-rivals.md) found three faults, which are fixed:

- Another customer's equal amount behind a settlement account was called a copy. There, only the old claim and an equal row now count.
- A file that mixes rows with and without ids was not compared, nor was a dated one after 20 hours.
- Each small pain.001 fetched all of those payments. The index of references now rules most out by their first `EndToEndId`. For 20,000 payments that was 1.9 MB, and is under 0.5.

## Cost

Such a file's first run takes a few more reads. CSV, or a message with no `EndToEndId`, fetches all that 0.4.0 has sent for the member in those hours. With 300,000 payments that took 4.3 s, in one run on a busy machine. One whose rows are all among those that an earlier release has just paid needs `--again`.

## What is left

A command from before 0.4.0 registers a message with ids too late, or not at all. If a connector's copy under new ids comes first, nothing stops that command. The gateway could call its rows conflicts by their [likeness](../../decisions/aliases.md#without-claims) to the connector's, but it would need a mark for every payment of this release, and would refuse each instalment that the old command sends, which has no way to say that it is meant.

## Test

[`copy_of_a_file_of_0_4_is_paid_under_a_new_name`](../../../check/cases/copy_of_a_file_of_0_4_is_paid_under_a_new_name.py) holds, as do `another_customers_file_is_called_a_copy_of_0_4s.py`, `copy_of_a_file_of_0_4_escapes_the_comparison.py` and `small_file_reads_a_day_of_0_4s_payments.py`. [`connector_pays_a_copy_of_what_an_old_command_is_paying`](../../../check/cases/connector_pays_a_copy_of_what_an_old_command_is_paying.py) is expected to fail.
