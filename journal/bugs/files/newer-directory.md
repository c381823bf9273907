# A newer directory paid a file again

**Status:** fixed.

## How it showed

An independent test of payment files found it. The same bytes were paid twice once the directory listed the payer.

## Cause

An id holds the account that the directory gives the payer.

## Fix

The file's [claim](../../decisions/claims-of-files.md) holds a digest of its ids, so the second run is refused. For a file of 0.2.0, each row is sought under the bank's settlement accounts, and the first rows of eight payers under 256 of the member's accounts. An unfinished file needs its old directory.

## What was tried or ruled out

Making the id from the payer as written would pay every old file again.

## Test

[`newer_directory_pays_a_file_again`](../../../check/cases/newer_directory_pays_a_file_again.py) and [`files_of_the_previous_release_are_paid_once`](../../../check/cases/files_of_the_previous_release_are_paid_once.py).
