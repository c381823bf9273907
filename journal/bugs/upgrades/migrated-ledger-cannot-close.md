# K49: A migrated ledger of over 100,000 positions cannot close a day

**Status:** partly fixed. Under rules 5 the bound is on the size of the day's figures, which allows several times as many positions.

## How it showed

A review of stalls and pacing found it by reading.

## Cause

A close records every position with its block, which must fit the 16 MiB in which it is sent to a backup or an archive. Release 0.1.0 had no bound on positions. The bound of 100,000 assumed that every figure was as long as it can be.

## Fix

A close of more positions now encodes them, and passes if they take at most 11 MB. The rest of its block can still make figures longer, so each of its transfers and other requests counts 320 bytes. A close that is refused for that can be sent again.
No format has changed. In the test, 400,000 positions with a net debit of ten digits close, and 500,000 do not.

## What was tried or ruled out

| Option | Result |
|---|---|
| No bound, and a larger limit on `ExportHistory` | Not built. Replicas copy a stored block to each other in one envelope, and one over 32 MiB stops its sender. Each read of the closing block also decodes the whole record. |
| Leave out the positions that are empty and idle | Not built. It helps only a ledger that has such positions, and a member's statements would lose a currency. |
| A close that spans blocks | Not built. It alone has no bound. It needs a frozen copy of every book in the state, and a new form of a day in the history, its index, the feeds, the archive and the export. |

## Test

`a_migrated_ledger_closes_a_day_whose_figures_fit_its_block` holds. `a_migrated_ledger_of_any_size_can_close_a_day` is expected to fail, now with 500,000 positions.
