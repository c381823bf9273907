# Ten thousand members on one replica

**Status:** partly replaced by [lanes](member-lanes.md).

**Summary:** Members evicted each other because files were reserved for strangers, and a crowd behind one address evicted its own handshakes. Both are fixed, and members get a pool of threads only while they need it.

**The problem.** On separate machines 10,000 members took 38 s to connect, and the leader held 6,660 connections and refused 91,000. We had guessed that clients choose their spare badly.

## Files

The clients are right: on the reference network the leader is the best gateway or the second best for six of the seven sites, so it needs about 8,600 connections. With 20,000 open files it allowed members 6,454, and each one more evicted another, which dialled again.
The peer port reserved as many files for strangers as the client port, though only a few peers use it. It now reserves a third of that, which leaves 10,288. With the recommended 131,072 files its limits hardly change.

## Handshakes

`crates/lab/tests/crowd.rs` has 10,000 real clients pay through one replica, from one address, before and after a restart. Clients and replica shared four cores of a heavily loaded machine, so only the ratio means anything.

| One run each | All have paid: at the start | After the restart |
|---|---|---|
| With the files alone | 59.3 s | 45.3 s |
| With a grace for tokens | 9.9 s | 7.6 s |

The second run also gave the clients a faster allocator. Allocation had been about an eighth of their profile.

Without the grace the replica refused about 3,000 connections a second and gained about 300. The one address was over its share of the 2,000 places for handshakes, so each new handshake evicted the oldest at once, and both ends spent their time on handshakes that never finished.
Now the first two connections that show a member's token count as that member's, and have five seconds. They are ordered by that deadline and not by their arrival, or one replayed token at the head of the set would keep everybody out.
Whoever has recorded the tokens of 1,000 members can slow the set's turnover from 2,000 a second to 400.

A member also repays the strangers' CPU budget for its own handshake, from a small budget of its own, and machines with eight cores have four threads for handshakes. Neither was measured by itself.

## Threads

Four threads that steal work from each other cost 0.46 cores at peak where one costs 0.29 ([the data path](data-path.md)). Dealing connections among fixed threads cannot follow a load that changes.
So there are two runtimes, one with a lone thread and one with a pool, and connections and `Submit` streams move to the pool within 50 ms of the lone thread passing 70%. They move back after two seconds below that.
A member's budget stays at half a core unless the operator sets the number of threads.
