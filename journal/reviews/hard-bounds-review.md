# A review of the hard bounds

**Summary:** Four findings and their fixes. A response's headers are bounded, accepting never pauses for all, and the backstop closes at most one heavy member for each step of growth. A second review's six findings are fixed too.

An engineer who did not write the hard bounds attacked them on real processes, on a busy machine with 20,000 open files.
Each finding has a test in `crates/lab/tests/hard_bounds.rs`, which failed then. The fixes follow the findings.

| Finding | Figures | Cause |
|---|---|---|
| One member takes a replica past 1.5 GiB | 2,389 and 2,706 MiB, with no refusal for memory. With `tuning.memory_mib=1024` the backstop held it to 1,056 | tonic quotes an unknown `grpc-encoding` in a response header of 53 KB. Unread headers wait in `h2`, and are charged 2 KiB |
| The holder of a revoked key keeps members from connecting | With one-byte connections from four addresses, 5 of 10 members were still out after 60 s. Before the change all were in within 2.2 s | The gate admits 2,048 a second. The addresses stay known, so their queue cannot be evicted, and accepting pauses |
| Strangers make the backstop close members' connections, once the ledger is over the limit | Floods of 500 idle connections closed that of the only member | Each round sheds more members, however long ago the last was and whoever caused the growth |
| Seventeen calls with no key wedge a connection until it is closed | Only if their headers come before their bodies. It worked before the change | The connection is not read while it waits for a call, which waits for its body |

These held:

- grpcio, grpc-go, Go's `net/http`, Node and curl work, with a first call of 400 to 500 KB too.
- The old and the new JSON reader gave the same status, and the same answers, for 50,257 mutated batches.
- One-byte connections from strangers' addresses delayed members by under 5 s, and a restarted replica served within a second.

## Headers and trailers

Refusing an unknown encoding ourselves would mend one quotation of many: reflection quotes an unknown symbol in its trailers. Charging each head its
true size would need a lease that travels with it through `h2`. So one function copies every head and every trailer, and leaves out the longest headers until
2 KiB remain. A refusal then keeps its code and loses its explanation. A call that has ended is charged for both.

Trailers can also wait behind data that flow control holds back, while the socket is not full, and their charge used to end then. A call's lease now lasts as long as its chunks.

## The queue for handshakes

A member with a valid key could do what the revoked one did. That is now the attack `known-addresses`. Nobody is safe from eviction any more, so accepting never
waits for room. Known addresses keep their own queue, so that strangers with many addresses cannot evict them. In it a member counts once, whatever its addresses.
That makes it necessary to forget an address when its key is revoked, or a thief's flood would count against its victim.

That was not enough. An evicted connection dials again at once, and the replica then accepted and closed 40,000 a second, mostly in the kernel. The kernel's
queue stayed full, and dropped 43 to 63% of all SYNs. The reviewer's test asks that ten members get in within 5 s each:

| | Runs that failed | The longest wait |
|---|---|---|
| Pause accepting, as before | | over 60 s |
| Always evict | 8 of 27 | 11.9 s |
| **Always evict, and filter the heaviest addresses' SYNs while accepting is behind** | 0 of 12 | 0.7 s |

The machine was overloaded throughout, and most of all in six of those eight failures. The filter is one more mechanism, and we took it because only the kernel can keep one address out
of the kernel's queue. We did not build the other ways. Refusing the newest connection is cheaper than evicting, but lets silent ones hold an address's share for ever, and a
faster flood undoes the gain. Many listeners under `SO_REUSEPORT` multiply what strangers can make the kernel hold.

The slowest newcomer, in ms. These are single runs of 10 s with three replicas on the same overloaded machine, so differences of a second mean little:

| Attack | Before | Always evict | With the filter |
|---|--:|--:|--:|
| `known-addresses` | 75,693 | 270 | 473 |
| The same from 256 addresses, which the filter does not see | 28,997 | 613 | 1,044 |
| `handshakes`, from the members' own address | 377 | 70 | 1,098 |
| `slow-headers`, likewise | 299 | 253 | 205 |
| `fake-key+stalled-calls+unread-documents`, likewise | 2,216 | 794 | 4,323 |

The price is in the last three rows: a member that shares a flood's address has its SYNs dropped too, and each costs it a second.

## The backstop

It remembered how many members it had shed, and took any growth as a reason to shed twice as many. Now it first closes the strangers' connections, and judges members by what
is left. It doubles their number within one round, until the memory is back, and remembers no number.

**A wrong guess.** We took a margin of an eighth of the limit to cover what strangers leave behind. It did not: 100 ms after their connections were closed, the
process was as large as before. So the most that strangers have weighed is taken off as well. The price is that they can put off the shedding of a member by that much, about 600 MiB.
The second review broke this rule too, and [a simpler one](#a-simpler-backstop) has taken its place.

## The seventeenth call

It is refused with `REFUSED_STREAM` again, which tells the caller that it may be sent again, and the connection is read on.

## A second review

Another engineer attacked these fixes, on a machine that was as overloaded. Nothing stopped a replica. Each finding has a test that fails, the last in
`backlog.rs` and the others in `hard_bounds.rs`. The fixes are in the last two sections.

| | Finding | Figures | Cause |
|---|---|---|---|
| Closes open connections | One member within its budgets makes the backstop close all the others, again and again | 20 members were closed 236 times in 200 rounds of pings | The memory does not fall in the half second of each step, so the number doubles. The member is back by then, and the allocator may keep some |
| Closes open connections | Strangers at the peer port do so once | 2,048 unfinished handshakes took the replica from 268 to 473 MiB. All 20 were closed, 51 times together | The backstop neither closes nor weighs them, though the documents say "all strangers" |
| A false claim | An address loses its queue when the first key that it showed is revoked, though others are in force | Strangers then evict a connection that waits, and could not before. In two floods, 4 and 0 tries of 20 were evicted | Only the first proof is kept. An ordinary change of keys does it too |
| Minor | Silent strangers at 64 addresses evict a crowd whose address is new | 409 and 849 tries failed among 900 members, who were all in within a second | An address's share of the queue is a 64th, and silent connections never expire |
| Minor | A stranger at an address that a member once used evicts that member's waiting connections at its other addresses | One flood of 4,096 silent connections did it | They count as one party |
| Minor | In a flood from many addresses, the filter pauses the members' shared address and no other | 900 members took 6.2 to 8.6 s, and 3.6 to 5.3 s without the filter, in three runs each | Anyone with over a 32nd of a run is paused |

The first two need a ledger that is near `tuning.memory_mib`: it took 268 of 297 MiB. The attacker must add what is missing to nine eighths of the limit, and added 155 and
205 MiB. So a replica that is [sized as advised](../../docs/deployment.md#sizing) is out of reach, unless that setting is low. SECURITY.md's promise of service names no such condition.

These held:

- 900 members behind one address got in at their first try, whether the address was known or not.
- Beside one member's flood they all got in, but up to 381 tries failed. That is with 20,000 open files, where a queue has room for 1,457.
- Members that shared an address with a flood waited a second at most, kept their open connections, and got in at once after it.
- The filter drops exactly one IPv6 /64, and the kernel takes it at its largest. Its own test tries only `::1`, whose prefix is all zeros.
- By reading: `grpc-status` is too short ever to be the header that is left out, and the filter is lifted whether or not anyone dials.

**A wrong guess.** At first one member in eighty hung for ten seconds with no attack. That was the test: `call` did not flush. It does now.

## A simpler backstop

Both findings had one cause. The backstop cannot tell whose memory it measures, and it took growth that stayed as proof that a member was at fault. Now each step of growth
closes the strangers of both public ports, and then one member at most. Its only state is the size at which it acts next.

| Rule | Why not |
|---|---|
| Double the number of members until the memory is back | It closed 20 honest members 236 times |
| Close the heaviest member, whatever it weighs | Strangers come back at once and the allocator keeps their memory, so each step of theirs would cost an honest member its connections |
| The same, but only if it outweighs the strangers | A culprit could hide behind a flood of its own |
| Close every member over some weight | One culprit would close all large banks |
| **Close the heaviest, if it weighs 16 MiB** | It gives up on a culprit that looks light, and can still hit a heavy, honest member |

Only the first and the last were built. The 16 MiB are an eighth of a member's budget, or 64 connections.
The member is kept out by closing its connections again every 10 ms for a second, which needs no list of barred members.

| On a ledger of 268 MiB, with a limit of 297 | Honest connections closed, before | Now | Largest size in MiB, before | Now |
|---|--:|--:|--:|--:|
| One member within its budgets | 193 | 0 | 432 | 340 at most |
| Strangers at the peer port | 51 | 0 | 473 | 481 at most |

"Before" is one run, and "now" three. The second row shows that closing strangers frees little while they keep coming. It is their hard bounds that hold them.

## The other four findings

- **A revoked first key.** The address now stays in the queue for known addresses, where all such addresses count as one party. Keeping every proof would need a bound of its own.
  Keeping the latest would let a flood at a shared address take the share of each member that connects there.
- **A stranger at a former address.** A party that is over its share of that queue used to evict its own oldest connection. Once the queue is half full, its new ones now wait among the strangers,
  where they count by address. This is also why a thief cannot evict its victim while both count as revoked. The price is that a member's flood, or a thief's, can send most of a known crowd there.
- **Silent strangers.** A full queue first evicts its oldest connection if that has been silent for half a second. The crowd's failed tries went from 592 to 0. A deadline for the first byte would
  have closed slow callers when there is no attack. A flood that keeps dialing still evicts the crowd.
- **The filter and a bystander.** Nobody is paused unless the heavy addresses together have over half of the run.

We kept the filter. Without it, the first review's test failed 8 runs of 27 and members waited up to 11.9 s, and with it 0 of 12 and 0.7 s. It costs only those who share a flood's address: up to 4.3 s in place of 0.8.

## A third review

A third engineer read the last fixes to `backstop.rs`, `listener.rs` and `backlog.rs`, ran their unit tests, and made one short trial. The attacks were not run again.
**Nothing in those fixes lets a stranger or one member stop a replica or close another's open connection.** On the advised 4 GiB, the limit is 3 GiB. A replica that is far behind takes 1.7,
strangers 0.6, and one member about 0.45, so the backstop does not act. Every other eviction of an open connection falls on the member that has the most.

**One question is open: the kernel's receive buffers.** A stranger that sends past its 48 KiB is no longer read, and the kernel keeps the rest. Each of 200 such connections
held 126 KiB there, and still did 4 s later. The 2,048 that the client port allows would hold 252 MiB, for about 200 Mbit/s of traffic, and those that wait for a handshake can add to it.
By default Linux puts all TCP under memory pressure at a 16th of the machine's memory, and drops segments at half as much again: 256 and 384 MiB of 4 GiB. That would slow open connections and the replicas' links.
We did not show it, because `net.ipv4.tcp_mem` belongs to the whole machine, and ours had 126 GiB. A [later run](../measurements/separate-machines.md#with-the-two-hop-election-and-against-a-bare-probe) with that machine's limits reached 135 MiB, and no pressure. No guide names that setting.

SECURITY.md is true as far as we could check. It says that the backstop does not count these buffers, but its promise of service rests on that question. Two small things:

- The advice on memory allows 245 bytes an account, of which the limit is 184. So from some 25 million accounts, a replica that checks a peer's snapshot passes the limit with no attack.
- A member with 65,536 addresses makes the replica forget every member that has more than the average number, 72 among 900 members, and not only itself.

The backstop's unit test did not test its step. It passed with no step at all, and with a backstop that acts only once. [It now fails with both](changed-tests/README.md).
