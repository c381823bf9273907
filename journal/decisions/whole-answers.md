# No part of an answer passes for the whole

**Status:** current.

**Summary:** `statement.csv` streams the whole period. Later pages of all balances are rewound to the first page's height from the history.
A statement of a period that has not ended is `interim`. `kestrel hold confirm` finds its hold's reference in the feed.

Three cases showed the faults: `statement_csv_ends_early_with_a_closing_row.py`, `trial_balance_does_not_add_up.py` and `hold_confirm_drops_the_reference.py`.
Only the chosen designs were built. The times are single runs of one replica and its callers on four cores of a heavily loaded machine, in a release build without LTO.

## The statement as CSV

Collecting all pages first would give an honest status code, but its memory has no bound. So each page of 1,000 entries is an ordinary `GetStatement` call, made when the connection has room.
The HTTP/1.1 port collected every body before it sent any, so it had to learn to stream too. A failure aborts the response before its last row.

| Entries | Bytes | HTTP/1.1 | HTTP/2 |
|---|---|---|---|
| 150 | 9 kB | | 0.03 s |
| 100,150 | 6.4 MB | 0.29 s | 0.17 s |
| 1,000,150 | 64 MB | 2.4 s | 2.2 s |

Ten slow downloads of the largest added at most 2 MB to the replica.

A `limit` still gives one page. Ignoring it would turn a preview into a download of gigabytes. Keeping that page's `closing` row would leave the fault in place for `limit=1000`, so the row is `carried_forward`.

## All balances

| Option | Why not |
|---|---|
| Fail if the height has moved. | A busy ledger could never be listed. |
| Copy all balances at the first page, or pin a checkpoint. | Only that replica could go on, so a failover would end the listing. A copy would also hold up execution. |
| Rewind each page by itself. | Each of 184 pages would read every block since the first. |

Each block records the balances that it found, so an account's first record after the listing's height is its balance at that height. A replica caches those records for four listings, for a minute after their last use.
Each cache has at most one entry for each account. The cursor had to stay one number, so it holds the page, the height's low 20 bits, and a checksum over the header's hash. The checksum catches a block that a recovery replaced.

| Accounts | Load | Time | Replica's memory |
|---|---|---|---|
| 45 | none | 0.01 s | 43 to 45 MB |
| 3,000,006 | none | 4.1 s | 537 to 547 MB |
| 3,000,006 | 50,000 random transfers a second | 12.8 s | 547 to 665 MB, with the history's cache |

All three sums were exact. One Python process made the load and read the pages, which accounts for some of the last time. A page with no cache, 650,000 transfers later, took 0.39 s.

## A period that has not ended

Refusing it would break programs that ask for today's statement, which the contract allows. `interim` is ISO 20022's word for such a balance.
The field is absent unless it is true, because the OpenAPI document of 0.1.0 forbids unknown fields in answers.

## A hold's reference

If the ledger filled in the reference, a statement would show what its receipt does not prove. If statements looked it up, old ones would change. So the command puts it into the confirmation.
The hold's row has no reference, and the command searches the member's feed backwards. An empty span of the feed waits a second for news, so `ReadFeed` gained a `to_height`.
The command took 0.12 s right after the hold, and 1.6 s after a million more transfers by the same member. Keeping the reference in the hold's row would make that constant, and would also
serve a hold that is older than the retained history. It needs a new format for that row.

## Other answers

Feeds, the log and the export of history always give a cursor or heights from which the caller sees what is missing. The console pages nothing. These remain:

- A statement with no start begins at the earliest retained block, with the right opening balance, and does not name that block.
- `GetClient` gives only the highest 1,024 ranges, as its contract says.
- `ReadLog` goes on by height alone, so a reader that pages across a recovery is not told of it.
