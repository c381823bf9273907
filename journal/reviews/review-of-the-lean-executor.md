# A review of the verifier's lanes, the lean executor, the export and the deep pipeline

**Summary:** One rebuilding replica could make a file pass over an earlier payment, a brief queue could starve a member, and the export could advise deleting sound rows. All are fixed. Nothing was found that gives two replicas different verdicts or hashes.

A reader who had written none of it read the changes from `d2957aed` to `29e62d32`.

## Findings

| | What happened | Now |
|---|---|---|
| 1 | `Client::sent_under` took the last replica's error as its verdict. If one was rebuilding and the holders were out of reach, a file counted the block as lost and could go on to pay. | Fixed. Every voter that answered must lack it, and they must be a majority. Observers do not count. The test is `a_block_counts_as_lost_only_if_most_voters_lack_it`. |
| 2 | A batch that was served in order got the virtual time as its stamp, and that never advanced. So all such batches passed one that had come while the queue was longer, until the queue was empty or long again. In a unit test, a million transfers passed one batch. It was not measured under load. | Fixed. Such a batch follows all others. |
| 3 | After a second recovery, an export with the old profile advised deleting the rows above the *first* recovery's height. A running `--follow` always has the old profile. Those rows may be past retention. It was reproduced on three replicas. | Fixed. It names a height only from a profile of the present timeline. |
| 4 | `load_postgres.py` added `--cursor` beside `--from-height`, which conflict. With that argument it failed at each restart. It was found by reading. | Fixed. |

What is left of the first: a block counts as lost if a majority are rebuilding while all its holders are silent. And the search above a lost block gives each page half a second, so it takes a slow page for a lost one. It runs only for blocks from before the file was made, as [the known issues](../../docs/known-issues.md) say.

## What held

| Part | What was checked |
|---|---|
| The AVX2 product | It sums the same 25 high and 25 low halves as before, in another order, so the offsets and bounds stand. A wrapped column is multiplied by 1 + 2 + 16, modulo 2^64. `gather` puts each lane where `swap` and `unpack` expect it. |
| The IFMA product | A column is below 15 · 2^52, so rotating it by four is a shift. |
| The comb | 24 rows of 11 columns are the same 264 signs. Lanes are shared only when there is one group. A stale entry reaches only an idle lane. Whatever the tables do not accept, the library decides. |
| SHA-2 | The padding at 55, 56, 63 and 64 bytes, and at 111 and 112. An idle lane's result is never read. Without AVX-512F and BW the library hashes. |
| The memo | It compares the whole key, message and signature, and holds only what is strictly valid, which ZIP 215 also accepts. So it cannot matter which gateway admitted a batch. |
| The direct decoder | An overlong variant or an odd wrapper falls to the general decoder with no byte taken. The fast annex refuses a height of zero, as the general one does. |
| Guessed slots | Each is checked against its row. An offer's payer owns its paying account, and no owner changes. So the random seed of the index bears on no result. |
| Pins and dirty slots | A row is saved if its last undo record is below the pin's first, and a rollback restores that number. `Hasher::sums` takes in every final block before a checkpoint takes the dirty slots. |
| The export's rows | Each block is chained to the cursor, from replicas and from the archive. A replica skips no gap. A reference is the only free text, and takes one line. |
| Flow | Each new divisor has a floor, and each new factor is clamped, so no `Duration` comes from a NaN or a negative. |
| Hung workers | A replica counts as hung only while its median peer is prompt. If all are backlogged at once, their reported lags pass 30 ms within four heartbeats. So by arithmetic all could decline for 120 ms and a trip at most, and not for good. |

## What was run

- The 13 tests of `kestrel-ed25519` pass on a processor with IFMA, where they compare all three engines. No processor that lacks AVX-512 or AVX2 was at hand, and nothing was fuzzed.
- Release 0.3.0 founded a ledger of one replica. This build made 1,500 offers and 30,000 transfers with ids on it, and wrote a snapshot in layers. Release 0.3.0 then started from that snapshot, had the same balances, gave 3,000 repeats their first places, and settled the 600 open offers.

Not read: `genesis/aged.rs`, the examples, and most of `stages/forecast.rs`.
