# Review of returns, funding and the close

**Status:** five findings are fixed, and three are open, one of them only for migrated ledgers.

**Summary:** Nothing lost or doubled money. One mistyped date could bar a day's close, a gap hid the days above it, and two named seeds no longer guard their bugs.

| What happened | Fix | Test |
|---|---|---|
| From 10:00 UTC on, `day close` took tomorrow's date. Today could then never be closed, nor yesterday settled | The command wants `--ahead-of-utc` for it. The rule is unchanged, since the ledger knows no time zone, so a program can still make the slip | `tomorrow_is_not_closed_by_a_slip` |
| A replica with a gap in its old history served no day above the gap but the last | The search goes on above a gap | `a_gap_hides_only_the_days_that_are_in_it` |
| A decided `kestrel return` printed `--client` and `--seq`, with which a repeat was invalid | It prints `--id` | `a_return_is_repeated_by_the_options_that_it_prints_and_counts_once` |
| One seed was the only test of [H14](../bugs/consensus/H14-probe-below-what-matched.md), and its course has changed | A test without a seed, which fails when the fix is taken out | `a_leader_streams_again_after_two_rejections_that_come_behind_a_later_acknowledgement` |
| The fuzzer's seeds asked for a day that they never closed | They close and settle one | `the_seeds_are_answered` |

## Open

- A ledger that passes 100,000 positions before its first close can never close. That limit has [since been enforced](../decisions/reads.md#positions) from the genesis on, so only a migrated ledger can have more.
- `long-pause` seed 35000398 pauses for 12 s, and its case needs over 15 s. At ce20f80f it paused for 5 s, so it was empty before. It guarded the simulator's own model of resets.
- Withdrawals and settlements use up a currency's 2^63 for good, as the rules say. At 10^16 minor units a day, issues and settlements would be refused after two and a half years.

## What held

On real processes with signatures and approvals: returns beyond the payment, by a stranger, and through another account or payer; a funding that is proposed twice; strangers' cursors, statements and receipts.

With bearer keys and 100,000 positions: the trial balance was the same after a rebuild, a rotated key, `recover` and `restore`, and from the archive. A payment's returns stayed bounded through all four.

By reading: the argument against overflow, the scan of offers, and that no member can supply a return's evidence. Listings are charged to their member's budget for reads.
The index of owners now has a test that fills it in many pieces. The four tests of `known_bugs.rs` pass, and name scenarios whose draws are unchanged.

The tests that the six commits to these mechanisms changed follow new fields and signatures, and are as strict.

Not examined: a close on real processes after `migrate`, the cost of listings under load, the Python client and the console.
