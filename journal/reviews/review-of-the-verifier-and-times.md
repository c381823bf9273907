# A review of the verifier, the client's signer and the bounds on block times

**Summary:** The verifier, the signer and restarts held. Four wrong clocks can stall the ledger after they are corrected. That is now a stated limit with a way out, and one promise in SECURITY.md is corrected.

## Findings

| Finding | State |
|---|---|
| All clocks step an hour ahead, and are corrected before the leader's next block reaches a majority. With two or three replicas down, the others refuse that block and nothing settles. All seven together got past it in six trials. | [Stated](../../docs/known-issues.md#what-follows-from-the-design). To accept it after a timeout would let a thief's block in too. |
| The replicas that had copied that block withheld their votes even while no clocks agreed, against the manual. | Fixed. The runbook now uses this, and `honest_clocks.rs` follows it. |
| A stolen leader can stop the elapsed time without losing the lead, or run it 1% fast. | SECURITY.md now says so. |

## What held

**The limbs,** by hand.

| Step | Bound |
|---|---|
| An IFMA product | A column is below 15 · 2^52, and a folded one below 300 · 2^52, which is under 2^61. |
| An FMA product | It is below 2^103, so the high half stays in one binade. The remainder is under 2^51 in any rounding mode, so the low half does too, and is exact. No value is subnormal. |
| Its sum | The low halves weigh at most 77 and the high ones 95, so 2^8 p keeps a limb positive, and it is under 2^61. |
| A difference, and its carry | Each limb of 2^11 p exceeds a term's, the sum is below 2^63, and 19 · 2^13 is below 2^18. |

**The rest of the verifier.** `s` is below the order. Only a canonical key of prime order gets a table, so adding the order in `Signs::new` is harmless. `R` is compared with a canonical encoding, of which only the neutral
one has small order, and that is left to the library. Points on the curve never have a zero `z`, so the shared inversion cannot spoil a neighbour. The cache goes by all 32 bytes.

**A separate differential test** put 6,057,323 signatures through each of the three engines, with no disagreement. 3,265,877 were strictly valid, and 167,997 passed only by ZIP 215. It used torsion in keys and in `R`,
wrapped encodings, sparse and edge scalars, multiples of the order, batches of 1 to 40, a cache that was too small, and every rounding and flushing mode. Shorter runs agreed on an emulated Arm, Haswell and plain x86-64.

**The signer.** Its check of features covers Graviola's. The command line settled signed transfers on an emulated plain x86-64, Haswell and Broadwell. `.ci/audit` passes, without advisories. The verifier, the client and the command line pass `cargo check` for Arm.

**Restarts.** A header commits to each request's effect, denials included. A presumed run is kept only if it gives the logged header, which a certificate must confirm. This was read, not run.

**Times.** Seven replicas in one process settled again after each of 80 random histories of stopped processes, lost appends, gaps of hours and up to three wrong clocks, and after 41 with up to seven.
Restore, recovery, migration and changes of voters were only reasoned about.

## Changed tests

- [Hearsay about time](changed-tests/hearsay-about-time.md): in both, only the altered message can bring the hour. But the second no longer covered a woken leader whose old readings agree.
  `a_leader_whose_readings_contradict_a_gateway_dates_nothing_until_they_have_expired` now does.
- [Smaller snapshots](changed-tests/smaller-snapshots.md): as strict. Only the number of accounts changed, and the test still demands that the seal is asked for again.
