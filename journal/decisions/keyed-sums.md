# A state digest without trees

**Status:** current.

**Summary:** Every header holds a keyed XOR of all rows, a background sweep seals the state, and a later header certifies the seal. A balance is proven only when a query in the log asks for it.

**The problem.** Two Merkle trees took 1,660 of the 2,680 ns that a uniform transfer cost, and 85 bytes of each account. The second tree, which hid from a member when its
neighbours' accounts changed, had cut the ceiling from 1.3 to 0.5 million transfers a second. The trees needed 50 BLAKE3 compressions a transfer, which is 535 ns before any
memory is touched, so no tuning could reach 300. [Execution's roofline](execution-roofline.md) has the times since.

## The digest

These are whole stages of a [prototype](../../experiments/digests), in nanoseconds a transfer, with 3 million accounts and one thread. Z is Zipf and U is uniform, and the number is the block's size.

| Option | Z 120 | U 2,000 | U 20,000 | Bytes an account | |
|---|--:|--:|--:|--:|---|
| Two trees | 2,623 | 1,423 | 1,002 | 165 | |
| One tree | 1,805 | 880 | 675 | 123 | Proofs show when neighbours change |
| One tree of arity 16 | 2,024 | 1,101 | 752 | 114 | |
| LtHash | 3,722 | 2,540 | 1,890 | 80 | Needs no secret |
| Twigs, as in QMDB | 858 | 564 | 473 | 84 | Without compaction; its bits show which accounts changed |
| **Keyed sum** | 482 | 335 | 351 | 80 | Needs a seal |
| A chain of changes | 444 | 265 | 293 | 80 | Cannot be checked against a state |

The keyed sum is Clarke's MSet-XOR-Hash. Whoever has the key finds a collision by Gaussian elimination, and
`a_chunk_that_is_forged_with_the_secret_passes_the_sums_and_fails_the_seal` does so in milliseconds. Hence the seal.

## How execution gets the seal

The options in this section and the next were compared by reasoning, and only the chosen ones were built.

| Option | Against it |
|---|---|
| The snapshot worker sweeps the *final* state, and a block 1,024 heights later takes the result. This was the first design. | Inherited blocks become final only through a descendant, which might wait for the sweep, so only a bound elsewhere prevents a deadlock. Replay, audit, the archiver and the simulator each need code to sweep. A quiet ledger needs 1,024 blocks. |
| The leader says in a block that its sweep is done. | A slower follower stalls, and the block gains a field. |
| **The ledger pins the state as the block is applied, and the seal is due by elapsed time.** | A rollback must cancel a sweep. A forced seal takes its whole allowance, which is 50 s for 250 million rows, though the sweep needs a tenth of that. |

- A sweep that is starved would stall one block for seconds. So in the second half of the allowance each block makes up for the delay, which also paces a replay.
- A schedule by time alone would make the audit of a quiet ledger sweep for every other block. So it also waits for as many requests as there are rows, or for an hour.
- A checkpoint between a seal's two blocks no longer shows the sealed state, so its manifest carries the digest. No header covers that field. A wrong one makes the replica diverge and stop.
- A sweep that finds a corrupt row stops the process at once. Leaving it to the differing seal would do on seven replicas, but one alone would certify the corruption.

## How a proof is asked for

An operation without a sequence number would have had a leaf, an outcome, a place in the feeds and in `ReadLog`, and an exemption from signatures. Programs that count or parse the log would have met it.
A *query* in the annex of an empty batch has none of those, and still passes admission, the fair queue and failover as any batch does.

The gateway checks that the caller owns the account *before* it sends the query. Checking only afterwards would save a look at the state. But a member could then ask for its own account and a stranger's
in one block, and learn from its own path whether the other exists.

## Other processors

One ledger of 20,000 accounts executed 14,664 of the model's requests, with proofs and seals. It gave the same header with AVX-512, with AVX2, with BLAKE3's portable code, and with NEON under QEMU.
A unit test compares every instruction set that its machine has.

## What went wrong

- The first step reserved four bytes of each leaf for the slot, and was merged after linting alone. A member's leaf filled all 64, so no ledger opened until that was fixed.
- Replay first ignored the logged digest of a block that began a seal, and made no proofs. Two existing tests caught both.
- The model's traffic first drew its queries from the generator of its requests, which changed every test's requests.
- The trees had a side effect that nobody had written down: a release that hashed Merkle nodes wrongly could load no snapshot, and so changed no file. The runbooks' drill found that loss.
  Loading a state now runs a known-answer test.
