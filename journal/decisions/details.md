# Details for the payee

**Status:** current.

**Summary:** Details are an opaque wrapper in the payment's block. Their hash goes into the request's stamp and seal, so no salt is sent or stored, and a receipt keeps the form that release 0.3.0 verifies.

## The problem

A trial as a member bank sent a pacs.008 with two names, two IBANs and a remittance text. The command exited with 0, and the payee got two account numbers and an amount. It could not tell whom to credit or screen.
The 64-byte reference cannot grow, since it is inline in each open offer's row. The main job is now 60,000 payments a second with 300 bytes each.

## Where the salted hash goes

These options were compared by reasoning, and only the last was built.

| Option | Bytes a payment | Why not |
|---|---|---|
| A new tag in the operation's bytes, with a salt that the payer draws | 16 | Every caller, `curl` included, must draw a good salt, and a bad one fails silently. Equality must skip the salt. |
| That tag, with one salt derived for the signature and one for the leaf | 0 | A receipt needs four new fields. |
| **The stamp and the seal become the salted hashes** | 0 | |

The first two share a worse fault. A payee does not choose to be sent details, and its verifier of release 0.3.0 would have called a sound receipt a forgery. To that verifier the seal and the stamp are already opaque.
So a receipt without details is now byte for byte of the old form, the leaf does not grow, and showing the details takes one field.

The first guess was that the existing stamp could be the salt. It cannot: a payment that has an id and no number has client 0 and number 0, so all such payments of one key share a stamp, and each of their receipts shows it.
The salt therefore also hashes the payment id. A planted bug keeps that lesson.

The bytes are hashed once with SHA-256 for each decoding, and the signature and the leaf share the result. They are hashed again only as part of the block's bytes.

## A gateway of release 0.3.0

It ignores a protobuf field that it does not know, and would settle the payment bare.

| Option | Why not |
|---|---|
| A new case of the request's `oneof`, which the old gateway refuses | Old readers of feeds and lookups refuse it too, so requests would need one form going in and another coming out, for ever. `SubmitTransfer` has no `oneof`. |
| **A plain field, and a flag in the pong that clients check** | |

JSON is strict, columns have new kinds, and a signature covers the details, so the old gateway refuses all three by itself. What remains is an unsigned gRPC client that ignores the flag, before the upgrade has ended. The manual states that.

Other new operations are turned away as retryable until their rules are active. For details that would have meant 30 seconds of retries and then an unknown outcome. So the gateway makes a linearizable read and refuses for good,
and the client sends the rest of the batch again.

## Bounds

1,024 requests of 2 KiB exceed a stream's message. A batch therefore holds at most 512 KiB of details, and a request counts as one more transfer for each 256 bytes. At most that makes nine, below a link's sixteen,
so every bound that counts transfers still holds.

## An accepted offer in a statement

Its details are in the offer's block. Repeating them with the acceptance, as the reference is, would put them into the state and twice into the history. A statement looks the offer up by its id instead, and only when asked.

## A flood of details

In virtual time, one member with no limits sent 40,000 payments of 2 KiB a second, on links of 1 Gbit/s. The figures are the other members' p99 at the worst site.

| Load | p99 |
|---|---|
| No flood; or 60,000 payments a second with 300 bytes each | 121 ms |
| 9,000 a second, which the default rate allows for ever | 120 to 124 ms |
| The flood, with `tuning.link_mbit` set | 135 to 157 ms |
| The flood, without it | 280 to 403 ms |
| That, with details counted per 32 bytes in flow control | the same |
| That, with batches of 64 KiB | 291 to 412 ms |
| No details, but a flood of long references on unconfigured links of 600 Mbit/s | 137 to 446 ms |

The first guess was that details were counted too lightly, and the second that their batches were too large. Both were wrong. A gateway paces what it forwards only if its link's rate is known, and references show the same on a thinner link.
Details only make it cheap to reach: no flood before them could fill 1 Gbit/s. That is why they count against `transfers_per_second` too. The burst of that limit still allows such a flood for some seconds, so a gateway [now paces itself](one-machine-fails.md#one-member-fails) on such a link too.
