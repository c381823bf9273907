# Who pays for a connection

**Status:** current.

**Summary:** CPU time and memory are measured and charged to the strangers or to a member; members' certificates.

**The problem.** A stranger took every replica past 4 GiB in 30 s, and one member did the same with a feed page that it asked for a
thousand times and never read. Eight large pages at once put the honest median at 240 ms. The [first defences](public-api.md) counted
things: calls, streams, connections. Each count was reasonable, and each attack found a thing that costs more than we had assumed, or
that is spent before it is counted. So now the costs themselves are charged, to a payer: all strangers together, and then the member.

## CPU

| | |
|---|---|
| Refuse above a rate of calls | A refusal costs nearly what an answer does, and one 512 KiB batch costs a thousand calls. |
| A price for each kind of frame, call and byte | Every price that is too low is an attack, and the libraries' costs change. |
| An executor of our own, with fair queueing between payers | It needs no rate. But a flooder then takes every idle cycle, and all transfers would pass through a second scheduler. |
| Low priority for the threads that serve strangers and reads | They hold locks that the settling thread needs. |
| **Time each poll, and poll a payer's tasks only while its token bucket is out of debt** | It measures instead of guessing, and covers TLS, HTTP/2 frames, decoding and disk reads alike. A caller that ignores refusals is slowed by TCP. |

Only the last was built. Debtors queue, and yield before each turn, so several that together want more than the thread has share what
the others leave. The wall clock times a poll, because the thread's CPU clock is a system call. That clock is read only every two milliseconds,
to keep a preempted thread from charging a member for the wait.

A budget acts only between polls, so polls must be short. A connection reads 4 KiB in one. A message over 32 KiB is announced one poll
ahead, and is decoded while another thread takes over the settling. Reads have their own threads and their own bucket.

**One trap.** A task that waits for CPU time still holds whatever a shared semaphore has handed it, so a throttled caller could stall
the rest. Hence unknown keys are checked by a task that is on nobody's budget, and the history's threads are queued for by closures, not by tasks.

## Memory

A call, the buffer of its message, its unread input, the answers that a stream owes and each chunk of a response hold a lease. The chunk's
lease travels into `h2` with its bytes, and ends when they are written. What can be refused is refused at a first bound. What cannot, such as
the response to a call that was let in, closes the payer's largest connection at a second.

That needed `h2` itself in place of hyper, which starts a task for each stream before anyone can refuse it, and gives a stranger the same 4 MiB
window as a member. We first meant to ration large windows among a member's connections. Copying input out of `h2` at once is simpler, and
also stops a one-byte frame from keeping a 16 KiB buffer alive.

A page of the feed ended after 1,024 entries, which is 1.3 MB if each is a link. It now ends after 1,024 transfers.

**Not leased:** the fixed cost of a connection, which its count bounds; what two large messages take while they are decoded, up to about 100 MB each;
and the kernel's socket buffers, of which the unsent part is capped.

## A made-up key

An unknown key may be brand new, and a replica that lags must not call it bad. The second look was a linearizable read, which is a block
in the history. The [heartbeats](revocation.md) already tell when a replica has all that was acknowledged before some moment, so it now waits
for that. A stranger's connection is not read meanwhile, so a million calls with a bad key come one at a time.

A member's linearizable reads still cause blocks on an idle cluster. That is bounded by the block rate, which any traffic reaches.

## Letting a new connection in

Until it has shown a key, an honest connection looks like any other, and in our attacks it has the same address. What can be done is to
keep the queue in front of it short. Silent sockets wait apart, so they no longer evict a peer in the middle of its handshake, which is
what kept a restarted replica out. A connection that has been refused, or has sent 2 KiB without a key, moves to a second, smaller budget.

When handshakes are asked for faster than they can be done, the queue must stand somewhere. The table gives the slowest new connection
and the restarted replica's rejoining, in ms, with attacker and members on one address. These are single runs of three replicas on a busy
machine, with `docs/figures/attacks KIND -- --replicas 3 --rate 1000`.

| A full queue | `handshakes` | `peer-handshakes`, rejoining | `slow-headers` | `fake-key+stalled-calls+unread-documents` |
|---|---|---|---|---|
| Evicts, first from the address with the most (`experiments/edge/always-evict.patch`) | 5,460 | 3,715 | 1,339 | 8,733 |
| Pauses accepting, so that the kernel's backlog extends it (`always-pause.patch`) | 1,506 | 986 | 1,619 | 13,712 |
| **Pauses only for an address that has proved itself before**, and no P-384 | 162 | 559 | 56 | 263 |

Evicting protects other addresses, but on one address it favours whoever dials again the fastest. Pausing is fair, but blind to addresses. The
third row does each where it wins. With the attacker on four other addresses it gave 1,098, 472, 62 and 1,023.

**A wrong guess.** We spent two designs on the queue before we took a profile. Over a third of the handshake threads' time was P-384, which the
caller may choose for the key exchange, and which our attacker happened to offer. The replica no longer accepts it. That came in the same
commit as the third row, and is probably most of its gain.

Not built: a proof of the key in the TLS hello, which would let members and peers pass a flood of handshakes altogether. Only our own
clients could send it.

## What it achieved, and what it costs

The first version, cb06436, met 21 of the lab's attacks on a quiet 32-core machine: each for 5 s, on all seven gateways, at 60,000/s.
Every honest transfer was answered, and the restarted replica rejoined within 3.3 s. No replica passed 825 MiB. The worst site's honest p99 was
122 to 131 ms, save under attacks with thousands of connections, where it was 133 to 145. We suspect the kernel's doubling of the file table, which
is now done at the start. That version had the kernel's backlog as its only queue for handshakes, and failed there: a new connection took up to 9.8 s
under `handshakes`, and 2 of 35 never got in under `slow-headers`. The section above is what followed.

**The good day costs a little more, which misses our aim.** Its p99 stayed at 122 ms. A follower took 1.21 to 1.27 cores in three runs, against 1.16 to 1.20
before. No function of ours stands out, so we think that it is the cache: each message touches more of a cold connection's state. We then took the timers
and the eviction out of the task that wakes for every message, and one of three readings of the clock. Side by side on a busy machine, at one
gateway's share of the peak, the settling thread still took 5 to 12% more than without budgets, or 0.01 to 0.03 of a core.

Each new test was seen to fail with its defence taken out.

## Since then

A second review found costs that these budgets do not see, and ways to turn eviction against members. [Hard bounds](hard-bounds.md) has what changed.
Accepting [no longer pauses](../reviews/hard-bounds-review.md#the-queue-for-handshakes) for any address.

## Client certificates

The cluster's authority signs them, and the name says which member. A separate authority would keep a member's certificate from the peer port
without the check of its name, but is a second key to guard and replace. The key still decides everything: a certificate only limits which keys
a connection may use. So there is no list of revoked certificates, and no change to the ledger.
