# T18: the storm's judge rejected true errors after a recovery

**Status:** fixed.

## How it showed

`check/run --storm --seconds 150 --seed 5600 --rate 1500 --workers 1 --disasters 0.4` failed, since 21 reads were told "no replica has reached that height". Every other rule held.

## Cause

The judge was wrong. A recovery had kept height 1,221 and given up the blocks to 1,283. Just after the cluster was opened, the check's clients went on naming heights 1,281 to 1,283.
[The runbook](../../../docs/runbooks.md#a-majority-of-disks-is-lost) says that those are void, so the error was true. The judge knew that of cursors, but not of tokens or of a receipt's place.

Three of the reads were the Python client's, with its session's own token. The check records each attempt inside that client. As [U8](../clients/U8-void-token.md) has it, the client then lowered its token and read again,
so the application got a true answer and no error.

## Fix

The judge accepts that error if the height lies above what the last recovery kept, and above all that anybody had been told of when the call began. The seed was not run again. The same record was judged again, and held.

## Test

Five doctored records in `check/tests/test_storm.py` must still fail: that error with no recovery, of a height that a recovery kept, of one that only the second of two recoveries kept, of one that had been told since, and under another status code.

## Cost

None.
