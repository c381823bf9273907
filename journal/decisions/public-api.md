# One meaning, two transports

**Status:** partly replaced by [budgets](budgets.md), which took the place of its limits on connections and calls.

**Summary:** One service under both gRPC and HTTP, with JSON and OpenAPI derived from the contract.

**The problem.** gRPC and HTTP must mean the same, allow the same, and match an OpenAPI document. Two hand-written
surfaces drift, and a drift in authorisation is a leak.

**The meaning** lives once, in `crates/server/src/service/`, and speaks the contract's own messages. Each transport is a
table from a route to a method there. The only way to the state is `Service::view`, which checks the key in the very look
that serves the read, so no read reflects a height at which its key was revoked.

**The JSON.** Only the last option was built; the others were judged by reading their documentation.

| | For | Against |
|---|---|---|
| Hand-written types with `utoipa` | The usual way in axum. | A third copy of some fifty messages and their comments, and conversions to keep true. |
| Protobuf's own JSON mapping (`prost-reflect`'s serde) | No code. | A field that is left out is zero, so a forgotten `amount` spends a sequence number on a refusal. Digests in base64, `VERDICT_SETTLED`, two spellings of each name. It gives no schema. |
| A strict mapping and its schemas, both driven by the descriptors | A new field or comment in `proto/` appears in JSON and in the document by itself. Errors name the field. | About 400 lines of our own, and a detour through a dynamic message. |

Schemathesis agreed with the document on its first run, which is the point of generating both from one source.

## Decisions that a user will notice

- **A refusal has status 200.** It is a final answer with a place and a receipt. As a 4xx it would be mixed up with "nothing
  was recorded", and that difference decides whether a number can be used again.
- **Another member's account is 404**, in the same words as one that does not exist.
- **A token that no replica has reached is invalid**, not a 503 after a wait, which a client would retry for ever. A replica
  that does not hold that block yet sends a barrier to find out.
- **A key that is unknown here gets a second, linearizable look**, so a lagging replica never calls a new key bad. The
  converse holds [after ten seconds](revocation.md).
- **A link's receipt shows a payee only its own legs.** The others are blinded hashes. It still learns how many there were.
- **A payee may fetch the receipt of a refused payment**, but its feed shows only settled ones. Otherwise any member could
  fill another's feed for nothing.
- **400 and 422 differ.** JSON Schema counts characters, and the ledger bounds a reference in bytes. Rather than forbid
  accents, input that fits the document but not the bound gets 422, and Schemathesis is told to accept that.

## The `Submit` stream

It has no task of its own and none for a batch. The transport polls it for the next response, and that same poll reads the
next request. So backpressure needs no code: a client that does not read is not read. Answers that are ready together leave
in one message.

At 60,000 transfers/s on seven replicas, the client threads took 0.19 and 0.28 of a core a replica in two runs, TLS and
system calls included (`kestrel-lab bench --accounts 300000`; the machine was shared, at a load of 57 and 70 on 32 cores).
The profile is flat below the kernel's wake-ups: no function of ours reached 1%.

**A surprise.** The `h2` crate hangs up (`too_many_data_frames`) on a peer whose unread frames under 256 bytes outweigh half
the connection window, at up to 256 bytes each. Our answers are such frames. A Rust client with the default window that
stops reading loses its connection after about ten thousand of them. `kestrel-client` has a window of 256 MiB.

## What a caller can make a replica hold

We first bounded what was obviously large: message sizes (4 KiB unless the key was checked first), streams, batches and
history reads for each member. **That missed the small things.** A call whose body never arrives costs about 14 KB, a
connection carries 1,024, and 4,096 strangers could connect. Forty connections without a key took a replica to 605 MB.

| | |
|---|---|
| A timeout on each call | Bounds nothing: the attacker opens the next. |
| A bound for each connection | 64 calls on each of 4,096 connections is still over 3 GB. |
| One bound for all strangers, refusing the newcomer | Whoever fills it keeps out every `Ping` and health check. |
| **One bound for all strangers, hanging up on the oldest** | The same forty connections: 122 MB. A newcomer is always served. |

Members get a quota of calls instead. A member can still open many connections, and each costs its buffers; members are
known, and their keys can be revoked.
