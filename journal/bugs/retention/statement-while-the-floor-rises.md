# A statement with no start was too old while the floor rose

**Status:** fixed.

[The last check of release 0.4.0](../../reviews/last-check-of-release-0-4.md) found this. A statement with no start begins at the floor. If the floor rose between that choice and the read, the answer was `too_old`, although the period's end was retained.

The gateway now chooses the period again, and repeats the read if the start has risen. That start never passes the period's end, so the repeats end. A start that the caller named does not rise, and is still too old below the floor.

The test is `statement_with_no_start_is_too_old_while_the_floor_rises.py`. It checks each page's entries, balances and `truncated_before`. It needs a race, so it often misses the bug.

| Build | Runs at once, on three cores | Failed runs | Wrong reads | Rises |
|---|--:|--:|--:|--:|
| Without the fix | 4 | 2 of 12 | 3 of 28,190 | 799 |
| With it | 4 | 0 of 12 | 0 of 26,651 | 700 |
| With it | 20 | 0 of 20 | 0 of 17,074 | 243 |

So few failures do not prove the fix by themselves, and it was also checked by reading.

By reading, one narrower race is left. A period with no end stops at the newest block that the call saw. If the floor passes even that block during the call, the answer is still `too_old`, and the next call gets the page.
