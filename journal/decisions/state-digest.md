# The state digest, and how the final state is read beneath speculation

**Status:** partly replaced by [keyed sums](keyed-sums.md).

**Summary:** Dense tables under Merkle trees of arity 4 with derived blinds, changed in place and undone from records.

**The problem.** Every block's header commits to all that execution reads. Trials had shown the digest to cost several
times the execution. It must also give a proof of one balance that shows nothing of another, be undone with a block, cost
little for a block of 120, and fit with the accounts in 120 bytes each.

Figures marked * were measured on a machine that other work kept fully busy; they are pessimistic. The other options on
this page were compared by arithmetic, and only the chosen one was built.

## One kind of table

Accounts, members, keys, positions, supplies, holds and ranges of used numbers are all dense arrays of rows, each under
the same tree of arity 4. Undo, checkpoints and final reads are written once.

The natural row for deduplication is a client with its list of ranges. But a client with 100,000 gaps would then rehash
1.6 MB for each request. With a row for each *range*, any request changes at most three, and clients and gaps share one
bound. That bound has an assured part for each member, because a single global one would let one member shut out the rest.

The price of dense arrays is that a row's position depends on history. Two clusters with the same balances need not have
the same digest; replicas of one log always do.

## Blinding

| | Cost | |
|---|---|---|
| No blind | | a neighbour's balance falls to a few million guesses |
| A stored blind for each account | 16 bytes an account | over the memory target |
| **A blind derived from the row and a cluster secret** | one more compression for each changed account, of about ten | chosen |
| A fresh blind in every block | rehashing everything | |

With one account to a leaf and leaves stored, an account takes 48 bytes, the tree 43 and the index 16. At 100 million
accounts a restored ledger added **107 bytes an account** to the process. Not storing leaves would save 32 bytes and cost
six more compressions for each changed account.

Two proofs of one balance still showed whether its neighbours had changed in between, until [proofs got a tree of their own](../bugs/security/S6-admitted-exposures.md#proofs).

A link commits to each transfer separately, under its own blind. Otherwise the receipt of the payee of a payment would
show the fee, or another payee. That makes links dearer to hash than single transfers, and the table in
[executors.md](executors.md) shows it.

## Hashing many at once

BLAKE3's SIMD code is reached only through `platform::hash_many`, which the crate hides from its documentation. It hashes
whole 64-byte blocks. So every row is one block, every node two, and a request is padded to 128 bytes. The results are
those of the ordinary `keyed_hash`: a test compares them, the model recomputes every digest with the ordinary function,
and so does the Python client for every test vector. If the crate withdraws that entry point, we lose speed and no format.

## The final state

Tables and trees are changed in place, and each speculative block keeps the rows and nodes that it overwrote. The first
design kept only rows and rehashed after a rollback. But a balance proof needs the *final* tree's nodes, and finding them
would have meant rehashing some 14,000 accounts on the execution thread for each proof. Keeping nodes costs one 32-byte swap
in a cache line that is being written anyway.

| With 3 million accounts and 60 speculative blocks of 120 | |
|---|---|
| Reading a final account | 0.9 µs* |
| Proving it | 25 µs* |
| Undoing 100 blocks of 300 transfers | 3.7 to 6.1 ms (11.3 ms once*) |
| A ledger of 20 accounts, from nothing | 13 µs* |

## Checkpoints

Copy-on-write pages are the usual answer, and wrong here: transfers fall all over the table, so a snapshot that takes
twenty seconds would copy nearly every page. A checkpoint instead keeps the old value of each row that changes while it
lives, taken from the undo records. Its reader locks the state to copy 16,384 rows, and patches and encodes them unlocked.
A chunk is a subtree, so it is checked alone against the certified digest. The accounts of our trials took 14 bytes each.

Checking and restoring chunks that are in memory, on 8 threads, takes about 0.3 s for 3 million accounts and 10 s* for
100 million (18 s* when chunks were taken one at a time). With 100 million accounts and 60,000 clients, a block of 120
transfers drawn evenly takes 0.41 ms*, against 0.20 ms* with 3 million.

## Wrong guesses

- Taking a checkpoint looked free. At 100 million accounts it stopped execution for 50 ms*, searching 60 blocks' records
  for each of 6,100 chunk roots. It now copies the level and patches it. Two runs gave 6 and 43 ms*;
  we have not found out whether the second was the busy machine or fresh pages for its 12 MB set of saved rows. A page of balances had the same flaw.
- A read of a client's used numbers returned them all. A member may have two million ranges, and could have stopped
  its replica's execution with one call. It now returns the highest 1,024.
- Restoring 100 million accounts took 34 s*, of which 12 went on one thread touching fresh pages and 8 on indexing. Both
  are now shared among threads.

## Could the tests fail?

Nine bugs were planted one at a time, and each was caught: a checkpoint that forgets later blocks; a final read that sees
speculation; an undo that leaves an index behind; a tree that shrinks wrongly; a cap that ignores holds; a refused link
that leaves its openings; a key that outlives its revocation within a batch; expiry off by one; and threads that hash the
wrong requests. The model found no bug in the ledger as first written.
