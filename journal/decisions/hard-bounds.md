# Hard bounds at the edge

**Status:** current.

**Summary:** What a library may be given is bounded outright, and a backstop acts on measured memory. What balance proofs still showed was [closed later](../bugs/security/S6-admitted-exposures.md).

**The problem.** A second review found that a stranger could still stop a replica. The [budgets](budgets.md) charge for a poll after it has run, and for the
memory that our own code asks for. So they cannot see one poll that takes ten seconds, or a buffer that a library keeps. The review also turned two defences
against honest members. We answered with bounds on what a library is given, and added no account.

Each finding first became [an attack](../../docs/measuring.md#attacks). "Before" is `e5d7941`. These are single runs on a busy machine, with three replicas and
1,000 honest transfers a second unless stated, so they show harm and not latency. [The attacks' page](../measurements/attacks.md#after-the-second-review) has seven replicas at peak.

| Attack | Before | After |
|---|---|---|
| `long-chains` | `/healthz` took 8.8 s; 10 of 30 newcomers and the restarted replica never got in | 20 ms; all in, and rejoined in 0.9 s |
| `pinned-headers` | past 2,560 MiB after 397 s, and called off | 876 MiB over ten minutes, with the next at the same time |
| `pinned-by-member` | 2,207 MiB after 32 s | |
| `revoked-key` | the key's member was refused 796 times in 30 calls, and waited up to 7.3 s | never refused; 123 ms |
| `idle-strangers` | 900 members took 14 s and 48,982 retries | 1.2 s, and none |
| `admin-writes` | the request reached the ledger | 404 |
| `json-batches`, one replica | 58,000 transfers a second | 208,000, which is the member's limit with its burst |
| `json-feed`, one replica | 35,000 | 283,000 |
| `client-reads`, at peak | 0.38 of the execution thread, beside the load's own | 0.06, with seven replicas |
| `forged-packets` | 0.40 of the peers' thread | 0.03, as with no attack |

## Certificates

webpki searches a chain for a path, and parses every certificate again at each step. A limit on the chain's bytes would not do: 8 KB still holds enough
for a long search. Our authority signs every certificate itself, so the chain is now ignored. The end that dials had the same flaw, on the thread that carries votes.

A stranger's connection now has 10 s and 48 KiB. That one deadline replaced four timeouts, none of which ended an idle connection.

## The header table

`h2` stores an indexed path as a slice of the buffer that it arrived in, and the table holds 107 of them.

| | |
|---|---|
| A stranger's bound on bytes alone | It leaves a member 2 to 4 MB on each of 1,024 connections. |
| Fewer connections for each member | The worst connection is several times that, so a few dozen. A bank with a hundred servers needs more. |
| Lease the worst case | An honest connection would be charged megabytes, and 900 members would pass the bound for all. |
| A copy of `h2` with one line changed | The true fix, but we would have to follow its security releases by hand. |
| Announce a table of size zero | `h2` does not check that the caller empties it. |
| **Announce that, and empty it ourselves** | About a hundred lines follow the frames, and start each header block with the instruction. |

Only the last was built. Callers now send their headers in full with each call, which a stream does once. The same code refuses `CONTINUATION` frames, which no
allowed header needs. It can go once `h2` copies what it indexes.

## Revoked keys

There were three records of which keys are good: a cache that nothing cleared, the streams' table, and each connection's own check every ten seconds. Now there is the
streams' table alone, and it is changed only on the execution worker, in order with the blocks. A connection closes after *any* key that it has shown is revoked. Watching
only its payer's key would let a thief hold the victim's quotas through an accomplice's connection.

## Eviction

An address had a share of 32 of the strangers' 2,048 connections, so 900 members behind one address were the flood. Evicting only the oldest would let a fast flood turn
the whole set over within a far member's round trips. So on the client port the share is half, and nobody within its share is evicted in its first second: the next handshake
waits instead. That can lengthen the queue, so addresses that have shown a key got a queue of their own. The peer port keeps the small share, since a peer opens few connections.
[A review](../reviews/hard-bounds-review.md#the-queue-for-handshakes) turned that queue against members, and it has changed since.

## The backstop

It compares the resident size with three quarters of the machine's memory. A fixed 1.5 GiB would be wrong for a ledger of 100 million accounts, or a replica that is far
behind. It cannot know whose memory it is, so it doubles the number of members that it sheds while the process goes on growing. With the fix of the header table taken out and
`tuning.memory_mib=1024`, 90 s of `pinned-by-member` took a replica to 1,074 MiB. Every honest transfer was answered, and no newcomer had to try twice.
Strangers could set off that doubling, and so could one member. [It is gone](../reviews/hard-bounds-review.md#a-simpler-backstop).

## The smaller ones

- **JSON** went through two trees and asked a descriptor about every field. It is now translated straight to and from protobuf's encoding. A larger budget would only have
  taken the thread from the other members.
- **Reads on the execution worker** are charged five times their time, since a member's half core would otherwise be half of that worker.
- **Forged UDP** closes its path, and TCP carries on. Reading the socket slowly would delay the genuine packets just when the transport relies on them.

## Balance proofs

A proof's hashes cover every other account, so two proofs showed where the ledger changed. We rejected these options, and [fixed it later in another way](../bugs/security/S6-admitted-exposures.md#proofs).

| | |
|---|---|
| New blinds for the whole tree in each block | Three million hashes every 2 ms. |
| Change random accounts as cover | It takes hundreds in each block to hide a pair, and repeated payments still stand out. |
| Prove only a state from each hour | A proof could no longer be current, and a quiet hour leaks the same. |
| A majority signs each balance, or a zero-knowledge proof | Sound, but a new protocol and a new format of proof. |

## Wrong guesses

- Our first chain gave all 270 certificates one name, and did little harm: webpki soon reached its limit on steps. The dear chain has nine of one name, and the rest as ballast.
- We first closed a stranger's connection at its seventeenth call. Every flood of calls then became a flood of handshakes, and newcomers waited up to 1.8 s. We then stopped reading it, which wedged a caller that sends all headers first. The call is refused again, as it was at the start.
- We took the dear `GetClient` for the one with a thousand gaps. Its long answer is charged, and so slows it. The dear one has an empty answer, at peak load.
- The strangers' account of memory looked needless beside the bound on their input. It is not: a small question can have a large answer.
