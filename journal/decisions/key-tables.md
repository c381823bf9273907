# Verifying from a table for each key

**Status:** partly replaced by [executing the national load](lean-execution.md), which changed the tables' shape and their costs.

**Summary:** Each signature is checked by itself from a comb table of its key, eight at a time with AVX-512 IFMA. The library decides whatever the tables do not accept.

## The problem

With [sums on the library](signed-batches.md), `kestrel-lab bench --signed` took 2.4 cores on a follower, against 0.78 unsigned, and 500,000 a second were not carried.
The target is to add at most 3 cores at a million a second. Ten thousand members then send 204,000 to 335,000 batches a second, by how long they wait between two. At 11 to 16 µs each, and 33 to 48 more at the gateway, that is 3.5 to 8 cores.

## The roofline

A key signs millions of times, so its multiples can be computed once. With a signed multi-comb of 12 rows and 22 columns, a signature takes 66 additions and 21 doublings, or 630 multiplications in the field.
One of those is 50 IFMA instructions for eight lanes, at two a cycle. That is 2,000 cycles a signature, or about 0.6 µs. The carries and shuffles make it 0.8, and SHA-512 with the scalars adds 0.4.
So the limit of this shape is about 1.2 µs. The best that we saw was 1.5 with 16 keys, and 2.0 with 10,000, whose 80 MB of tables come from memory.

| Shape, by counting | KiB a key | Point operations |
|---|--:|--:|
| The prototype's windows of 4 bits | 8 | 124 |
| **Two blocks of 6 rows, sharing the base point's doublings** | 8 | 87 |
| Four blocks of 6 rows | 16 | 76 |
| Three blocks of 8 rows | 48 | 65 |

## What each change gave

`cargo run --release --example verify` prints these, in µs for a signature with 10,240 keys. They are from the test profile on a busy Zen 5 machine, where equal runs differ by up to 1.5 times, and a few by more.

| | In groups of 256 | Alone, at a gateway | Building a table |
|---|--:|--:|--:|
| The library: IFMA; AVX2 | 11; 16 | 27 to 33; 48 | |
| Tables on fiat-crypto's scalar field | 11.6 to 15 | 16 to 20 | 74 to 105 |
| Four AVX2 lanes, ten integer halves ([kept](../../experiments/signing/avx2-integers/avx2.rs)) | 8.2 to 10.5 | 21 to 27 | 153 |
| **Four AVX2 lanes, five doubles** | 6.4 to 7.2 | 20 | 109 |
| Eight IFMA lanes | 2.0 to 2.6 | 17 to 20 | 45 to 68 |
| **The same, with a lone signature's three blocks in three lanes** | 2.3 to 3.2 | 12 to 15 | |

- **The client** signs in 9.0 µs with Graviola, against 27.8 with ed25519-dalek, 21.6 with ring and 9.3 with aws-lc, [in one run](../../experiments/signing/client-signers/src/main.rs). aws-lc would have added a large C build. We wrote no code that handles a secret.
- **Hashing** what is signed takes 0.25 µs a transfer. It ran on the thread that prepares the block, and now runs in the shared pieces. A piece is a third of a millisecond of work, so a block of the peak wakes no thread. Neither was timed by itself.
- **A restart** presumes that the members' signatures in its own certified log are valid. The replica computed those headers itself, and they commit to every verdict and every signature. If a header does not come out, the run is undone and verified.
  So a forgery in the log costs one run twice, and the log needs no new record. That was not timed either.

## The cores that it adds

These are computed from the table above, with a seventh of the batches at each gateway. They leave out waking threads and carrying the 72 bytes.

| Load | Batches a second | IFMA | AVX2 | Neither | Target |
|---|--:|--:|--:|--:|--:|
| 60,000/s | 46,000 | 0.2 | 0.5 | 0.8 | 0.7 |
| 1,000,000/s, 30 ms between a member's batches | 204,000 | 1.2 | 2.3 | 3.6 | 3 |
| The same with under 10 ms | 335,000 | 1.8 | 3.6 | 5.7 | 3 |

The only runs of whole clusters on a quiet machine are of `1a75edc2`, without AVX-512 and with the integer halves. They missed the targets.
At 60,000/s, three runs took 2.16 to 2.20 cores on a follower, with a p99 of 149, 150 and 338 ms. One unsigned run took 0.81 cores and 126 ms. So signatures added 1.4 cores where this way of computing gives 0.8.
Offered 500,000/s, the cluster carried 442,000 on under 3 cores. That commit had neither the doubles nor the later changes to flow control and to the ledger's threads, which we suspect of the rest.

The pieces of a block's signatures were sized for IFMA, so without it one thread verified a whole block of the peak. They are now sized by the engine's cost. We expected 1.5 ms less latency, and **saw none**.
In one run each of `05f27628` on a quiet machine without IFMA, the p99 was 129.5 ms before and 129.7 after, and the busiest follower took 1.54 cores before and 1.34 after. That fall is not explained, and may be noise.
Both had near gateways ask for fewer batches. Where the other 4.5 ms of the p99 go is not known, and no cluster has been timed with IFMA on a quiet machine.

## What was not built

| Option | Why not |
|---|---|
| Skipping signatures in a catch-up | It would be safe against three stolen replicas. But with four, the others would follow and no longer stop. Verifying is now about as dear as executing, and takes every thread. |
| Telling execution what the gateway has checked | It saves a seventh of 2.3 µs. |
| Checking a sweep of streams together at the gateway | It could save 9 µs of 12, less another poll of each connection: about 0.3 cores at a million a second. It is the next step. |
| The runner-up, in which only the gateway verifies and the others check a MAC | A member and one stolen replica could split the vote. It would now save under a core. |
| Longer waits between a signing client's batches | At the peak, 5 ms in place of 1 saves 29% of the signatures, and the target has only 4 ms to spare. |
| SHA-256 in sixteen lanes | About 0.2 cores at a million a second, for more cryptography of our own. |

## Why our own arithmetic is acceptable

The tables only ever say "valid", so a false rejection costs time and nothing else. They accept only if `s B - h A` encodes to the very bytes of `R`, with no randomness, and only a key of prime order gets a table.
The group law is written once, and two types for each field make the compiler check every carry. The portable field is fiat-crypto's, which is formally verified.

Every engine is held to Wycheproof's vectors, the 196 of ZIP 215, every flipped bit, and scalars at each power of two. The vector fields are held to fiat-crypto on 9.8 million pairs of extreme limbs.
The fuzz target makes signatures as a member with a private key could, and demands that the tables by themselves give the library's strict verdict.
libFuzzer ran it 89,000 times before the change to doubles and 27,000 times after, with up to 20 signatures each, and found nothing.

## Wrong guesses

- We took IFMA for granted, and treated AVX2 as an afterthought. Then the first quiet machine had no AVX-512. There the integer halves took 14.1 µs against 15.2 for scalar code, and a follower still needed 2.2 cores at the peak.
  Ten halves need ten vectors for an element, and AVX2 has sixteen registers. Inlining their multiplication made it slower still.
- The scalar tables were expected to take 8 µs, and are only as fast as the library's sums. They win at the gateway alone.
- A log record was to name the blocks that hold forgeries. Undoing the run turned out to be five lines.
