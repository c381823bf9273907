# Binding requests, leases and tokens to their ledger

**Status:** current.

**Summary:** Every batch names its timeline, and execution records it in no other. Leases name theirs too, and a read token can carry part of its header's hash.

## The problem

A recovery forgets used numbers. Expected failures showed three results: a refused request settled, a lease that was rolled back gave one number to two payments (W3),
and members read on from a ledger that old disks had forked. Only the logbooks named a timeline, only on the stream, and only the gateway checked it.
Nothing here was timed, since no choice depended on speed.

## The rule

A block's timeline follows from its term and its cluster, so execution needs no new state. A batch of another timeline gets the effect `OtherTimeline`, before its key or its number is looked at.
Gateways still refuse such a batch at the door, so the effect appears only if a recovery comes between that check and the ordering.
A member's signature can later cover `Batch.timeline` as it is.

| The bytes of a batch | |
|---|---|
| A new field | Tried first. It costs 1 byte a batch in the first timeline. The history's index decodes batches in pieces, without their block's rules, so every old index would have had to be rebuilt or marked. |
| **One varint of `timeline << 32 \| key`** | Chosen. It costs nothing in the first timeline, and old batches decode unchanged. After a first recovery it costs up to 12 bytes, where a field would cost up to 8. |
| Once in each parcel | It is smaller, but a signature is over a batch. |

| What a client names by default | |
|---|---|
| Its profile's timeline | Every program would stop after a recovery until it was restarted, and the runbook has lost payments sent again. |
| The gateway's, anew at each retry | That binds nothing: the application may have seen the refusal in its feed. |
| **That of the call's first send** | Chosen. The call ends as unknown, which old programs handle. The timeline never goes back, which also keeps a client out of the older of two ledgers. |
| Also remember each refusal | It needs unbounded memory, and the application that repeats a refused request has usually restarted. |

The first version took a lower name for an earlier timeline. `payment_waits_for_a_timeline_that_has_ended.py` failed on that, since a second recovery can draw a lower name. A client now lists the timelines that it has left.

The stream keeps the code `invalid`, because the logbooks of 0.1.0 depend on it. The unary calls could not name a timeline before, and get the new code `recovered`.

One expectation was wrong. The original case sends its copy with no timeline, and no design can refuse that while `curl` keeps working: it is byte for byte a first attempt.
It stays as `unbound_request_settles_after_recover.py`, a stated limit.

## Leases

The file names the timeline in which its client number was taken. The trial read the timeline in a call of its own. Now it comes from the read that checks the next number, and the claim names it,
so there is no further round trip and no gap for a recovery. A lease of 0.1.0 counts as one of the first timeline, so it goes on exactly if there has been no recovery.

## Tokens

| Option | |
|---|---|
| A hash field in each request and answer | It changes every read and its JSON, and generated clients of 0.1.0 refuse new fields. |
| **21 bits of the hash inside the 64-bit token, returned in a header** | Chosen. No message of a read changes. A replica checks the newest 16,384 blocks in memory, and older ones in its history. |
| Stop a replica on a mismatch | A member could then stop the cluster with a made-up token. |

| Case | What changes |
|---|---|
| `old_disks_leave_no_evidence.py` | The payment is still lost. A member that saw it is told `forked`, also once the height is passed (`fork_is_loud.py`). |
| `false_vouch_loses_payment.py` | The same. The case now asserts that the payment's token is refused. |
| `recover_beside_old_disks_makes_two_ledgers.py` | There are still two ledgers. A client with the new profile cannot pay in the old one, and tokens do not cross (`second_ledger_refuses_the_new_profile.py`). |

A batch does not present a token, since that would put a lookup in the history on the path of payments. So a client that makes no session read notices nothing.
`fork_is_loud.py` found a hole in the first version: a session's first read, and the first after any error, is linearizable and carried no token. Such a read is now preceded by one that presents the token.

## The logbooks

Both discarded errors when they removed a star, and also when they wrote a star or the stamp before it. After a failed sync, a later one may succeed without the lost bytes, so any such error now stops the logbook.
The command line also discarded a failed sync of a key file that an earlier run had left. The code for replicas that name no timeline is deleted, since no release had such replicas.
