# Signed batches

**Status:** partly replaced by [key tables](key-tables.md), which changed the verifier and its costs.

**Summary:** A member signs each batch with Ed25519, and every replica verifies it as a rule of execution.

## The problem

A gateway checked a bearer key, and the ledger believed the gateway. So whoever took over one replica could debit any member and issue money, and the receipts verified
([S6](../bugs/security/S6-admitted-exposures.md)). [The manual](../../docs/signing.md) describes the result.

## Who verifies

Only the first row was built. The others are modelled, in [`experiments/signing`](../../experiments/signing), with the fastest verifier of the next table.

| Design | Cores at 60,000/s; at a million | What one stolen replica can do | Other faults |
|---|---|---|---|
| **Every replica verifies everything** | 0.29; 1.45 | forge nothing, and nor can three | |
| The gateway, the leader and one more | 0.13; 0.8 | forge as leader | adds up to 28 ms |
| Four attest each parcel | 0.19; 1.05 | nothing | adds up to 33 ms, and up to 75 with replicas down |
| MAC vectors, and a signed chain each second | 0.06; 0.56 | nothing | any member can split the vote, or pay and never sign |
| The gateway verifies, and the others check a MAC | 0.09; 0.65 | with a member, settle with no evidence or split the vote | the runner-up; 117 bytes a batch, and seven session keys for each client |

Verification as a rule of execution changes nothing in ordering or voting. An audit, the archiver and a replica that catches up all check signatures with no code of their own.

## Which verifier

| From the experiment, µs a signature | AVX2 | IFMA | |
|---|---|---|---|
| `verify_strict` with a cached key | 56 | 34 | the gateway's check |
| dalek's `verify_batch` of 96 | 24 | 12 | It accepted 121 of 1,000 crafted signatures that fail alone, so replicas could disagree. |
| **ZIP-215 batches of 96, with cached keys** | 17 | 13 | execution's check |
| Our own tables, in eight IFMA lanes | | 5.0 | Curve arithmetic of our own. It stayed an experiment until it had Wycheproof's vectors and [a review](../reviews/review-of-the-verifier-and-times.md). |

ZIP 215 accepts signatures that Go, Java, Node and Python reject, and a payee must be able to check a receipt with those. So the gateway admits only strict ones.
That check cannot be batched cheaply: a random sum misses an `R` with torsion half of the time, so a bound of 2^-64 takes 64 sums.

## What it costs

`cargo run --release --example signatures` prints this. These figures are from the test profile, on a Zen 5 machine that was busy. Each is the best of 60 rounds on one thread, in µs for each batch, and each batch has another key.
The replica's figure is the time to execute a signed block, less that of the same block with bearer keys.

| Batches in a block × transfers | Client | Gateway: AVX2; IFMA | Each replica: AVX2; IFMA |
|---|---|---|---|
| 1 × 1 | 23 | 48; 31 | 43; 27 |
| 16 × 1 | 23 | 48; 31 | 20; 13 |
| 64 × 1 | 24 | 48; 37 | 23; 17 |
| 184 × 1 | 24 | 47; 33 | 16; 11 |
| 320 × 3 | 20 | 47; 33 | 16; 12 |
| 1,284 × 3 | 21 | 47; 34 | 14; 14 |
| 4 × 1,024 | 288 | 319; 333 | 294; 323 |

By itself, batching takes a replica from 43 µs to 16, and IFMA takes it from 16 to 12. Hashing takes 0.27 µs for each transfer with a reference.
IFMA needs `--cfg curve25519_dalek_backend="avx512"` when building, and is then chosen at run time.

The experiment's bare sums of 512 took 14 and 9 µs a signature, which is the limit of this library. Only our own arithmetic goes much below that.

| Cores added to a replica, computed | Batches a second | AVX2 | IFMA | Target |
|---|---|---|---|---|
| 60,000/s | 46,000 | 0.73 + 0.31 at the gateway = 1.04 | 0.52 + 0.22 = 0.74 | 0.7 |
| 1,000,000/s, with 30 ms between a member's messages | 204,000 | 3.4 + 1.4 = 4.8 | 2.5 + 1.0 = 3.5 | 3 |

A signature adds 72 bytes to a batch in a block, and so between replicas, in the log and in the history. It adds 74 on a client's stream.
In `kestrel-lab bench --rate 5000 --members 200`, the history took 94 bytes a transfer with `--signed` and 56 without. That machine was overloaded, so the batches were larger than usual, and its latencies mean nothing.

A gateway could tell execution which signatures it has already checked, which would save a seventh of the first term. That is not built.
Nor is skipping the signatures of certified blocks, so under signed load a restart replays its log only as fast as it can verify.

## Choices along the way

- **A verdict remembers its key.** Which key is in force is known only at a batch's place, but verification must run before that. So it uses the key that the id last had, and the rules check again if they find another.
- **The salt is the key's hash.** The design registered a separate salt. The hash is already known to just the member, the operator and the replicas.
- **A signature has a leaf of its own.** The design put the public key into each request's seal. The history would then have needed the state to check a block, and old verifiers would have failed.
  A receipt with no link to the tree was worse still, since anybody could have put their own key into it.
- **The bearer secret is derived from the private key,** so that one file serves a client, and the gateway never sees what signs.
- **A client takes the expiry from its own clock.** If it took the date from a gateway, that gateway could get a signature that lasts for years.
- **Registering a key takes no proof of possession.** Such a proof stops rogue keys, which need aggregation, and claims to another's signatures. We aggregate nothing, and Ed25519 hashes the public key, so
  a related key gains nothing. A batch's message names the member and the key's id, and a receipt is checked against the same message. An order's message names nobody, but no public key may serve the operator twice, and a member's copy
  does not bar the operator's. What remains is registering a key that nobody holds, which is the same as losing one. A test registers another member's key, with its salt.
- **The archive finds a receipt's key in its newest snapshot,** or in the blocks after that. It reads the snapshot from the end, and stops before the accounts.
- **An order is an ordinary batch with more signatures.** Its sequence number makes it take effect once, so the ledger keeps no proposals.
- **Replicas keep the approvers in a file.** A fixed list in the settings would have left a revoked approver able to allow a recovery for ever.

## Wrong guesses

- The first gateway verified a whole message at once. One message can hold 16,384 batches, which would have held the client thread for 0.8 s. A stream now checks four signatures in a turn.
- Checking that a new public key has prime order takes as long as a signature, on the execution thread. A member could have sent weak keys at its full rate, so the gateway now refuses them.
- One client thread cannot check a gateway's share of a million operations a second. With all of 60,000 a second from 900 members sent through one such thread, on four shared cores, answers fell 10 s behind.
- A restore was first to be known by its block's term of zero. A stolen leader might send such a block, so only the process that creates the cluster skips the checks.
