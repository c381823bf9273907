# A review of the hard bounds

An engineer who did not write the hard bounds attacked them on real processes, on a busy machine with 20,000 open files.
Each finding has a failing test in `crates/lab/tests/hard_bounds.rs`.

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
