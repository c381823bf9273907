# What a proof says, and what it gives away

**Status:** current.

**Summary:** A type for each meaning, currencies in the leaves, and blinds that never repeat.

## True receipts that misled

With a link's reversing leg hidden, `kestrel verify` printed "settled, linked: 1000000 from 103 to 104". A hold that had
expired after a millisecond printed "valid: settled". No receipt named a currency. The hashes were right each time. But a receipt was
a request and an outcome, and left its reader to work out what those meant; a link with a leg hidden even had the type of a whole one.

Verifying now returns a `Fact`, with a case for each meaning, and only a whole payment is `Settled`. The vectors name the case, so the
two verifiers cannot drift apart. Looking for more of the kind, we found that a release and an operator's command were "settled" too,
that "2500" beside "EUR" reads as euros and not cents, that "final at" was the block's time, that the console listed signers without
saying that it had checked none, and that a reference could imitate a second transfer there.

The exit code stays 0 for any proof that holds. A payee's receipt of a payment with a fee is partly hidden, and must not fail.

**The currency** has to be proved, and requests do not name it.

| Option | |
|---|---|
| The sender states it, and the ledger checks it | Three more bytes in every transfer, and a new field for every caller. |
| Add a proof of the account to the receipt | It shows the balance, to a payee the payer's, and old states cannot be proved. |
| **Execution looks it up, and the leaf commits to it** | Chosen. The history keeps runs, so a block in one currency grows by 6 bytes. |

A refused request gets none. It may name any account, and the currency would tell its sender that the account exists.

## Blinds that repeated

An account's blind was a keyed hash of its row, so the same balance gave the same hash. A member paid a sibling account a cent at a
time until the hash from before that account's payment came back. `a_neighbour_cannot_count_out_the_amount_of_a_payment` recovered
37 cents of 37. We had reasoned about guessing the row from outside, and forgotten that anybody can *write* to it.

| Option | |
|---|---|
| **A revision in the row, under the blind** | Chosen. A row grows from 48 bytes to 56, and there is no further hash. |
| The height of the last change in its place | The same, but 4 or 5 bytes in a snapshot where a revision takes 1 or 2. |
| Chain each blind to the last | No field in the row, but a snapshot would have to carry 16 random bytes an account. |
| Prove a balance by a request in the log | The only option that also hides *when* siblings change, since each block has a fresh salt. But every proof would cost a round of consensus and permanent history, and could not be had from one replica. Not built. |

The obvious place to raise a revision is wherever a row is edited. That would have made things worse: a refused link credits its payee
and reverses that, so a stranger could have found any account in the tree for free and unseen. A third test holds that shut.

Going through all else that a proof shows, we found that two receipts told a payee how many requests its payer had sent in between.
The leaf now holds a hash of the client and sequence numbers, which only the sender can open. The count of requests in each header
stays: it is of all members together. [The document](../../docs/receipts.md#what-a-proof-gives-away) lists what still shows.

## The cost

Revisions and currencies were first found in two more passes over each block. Blocks of 120 did not notice (1,811 ns a transfer
before, 1,787 after). But in a block of 50,000 the rows have left the cache by then, and the passes fell on the one thread that cannot
be shared: 258 ns became 365 on eight threads. Both are now noted as each request is applied.

This is the cost of revisions, currencies and seals together, in nanoseconds a request: medians of five runs of
`kestrel-lab exec --workload uniform,zipf,linked` on a quiet machine, with 3 million accounts, at `b838fb0` and after the fix.

| Workload | Blocks of 120 | 50,000, one thread | 50,000, eight threads |
|---|---|---|---|
| uniform | 1,953 → 1,958 | 757 → 849 | 284 → 286 |
| zipf | 1,537 → 1,753 | 508 → 554 | 196 → 199 |
| linked | 2,346 → 2,379 | 1,022 → 1,078 | 278 → 315 |

Runs of one commit differ by up to a fifth, so no single cell says much. The whole run took 4% more CPU time. We did not time the
three changes apart. An account takes 8 bytes more, on top of the 107 to 115 that were measured before. That may pass the 120 that we once aimed at; a 32-bit
revision in a packed row would save 4.
