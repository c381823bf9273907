# Headers carry no accumulator

**Status:** current.

**Summary:** The chain of headers up to the next certificate, and no accumulator.

**The problem.** A block of an old term never gets a certificate of its own, and a replica that lags may not keep one for
each block. A receipt must still prove such a block. The starting design put an accumulator of all earlier headers into
each header, so that any later certificate proves any earlier block.

**Options**, by arithmetic; only the second was built.

| | Accumulator | Chain of headers to the next certificate |
|---|---|---|
| State that must be hashed, rolled back and put in snapshots | up to 64 peaks | none |
| History, for each block | about 64 bytes of inner nodes | a certificate, about 300 bytes |
| At 120 transfers a block | 0.5 bytes a transfer | 2.5 bytes a transfer |
| A usual receipt | one header, four signatures | the same |
| A receipt for an inherited block | a second header and up to 35 hashes | the headers up to the new leader's first block: some tens at 160 bytes each, a window's worth (1,024) at worst |
| A replica that starts from a snapshot | cannot prove old blocks against new certificates until it has all inner nodes | proves whatever history it holds |
| To verify in another language | a second tree format | one loop |

The accumulator's gain is a shorter receipt for the few blocks around a change of leader. It costs one more structure that
rollback, snapshots, backfill and every verifier must get right. We keep each certificate with its block, and
`Finality` is the chain from a header to the next certified one.

**What we gave up.** If signing keys are ever replaced, old receipts still need the old public keys. With an accumulator
they could be proven again under the new ones.
