# A command that lost its terminal deleted its record, and its repeat paid again

**Status:** fixed. No release had the record.

## How it showed

In an independent test of the clients, the terminal of a waiting transfer hung up. The payment settled unseen, and the same command paid again.

## Cause

The command ignored the hangup, failed to write its outcome, and deleted its record all the same.

## Fix

It deletes the record only if it has written the outcome, to either output, and no hangup has come.

## Test

[`command_that_loses_its_terminal_pays_again.py`](../../../check/cases/command_that_loses_its_terminal_pays_again.py).

## Cost

After a hangup, an equal command is refused until the first is finished, even if the outcome went to a file.
