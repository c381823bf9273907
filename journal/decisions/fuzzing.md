# Fuzzing past the checksums

**Status:** current.

**Summary:** Mutated recordings of a real cluster, with checksums mended so that they get past the door.

**The problem.** Decoders made by postcard and prost are unlikely to fail. What is done with a well-formed, absurd value is
likelier to, and a plain fuzzer never gets that far: nearly every mutation dies at a checksum, a signature or a handshake.

**What we do** (`crates/fuzz`; `fuzz/run` for libFuzzer, and seeded mutations in the normal suite).

- The seeds are recorded from a real cluster of three that starts, settles every kind of operation, and takes back a wiped
  replica by snapshot and backfill. They cannot go stale.
- A replica is deterministic, so its recorded inbox replays its life. `replica` and `workers` replace one message of it.
- `disk` replaces one file and boots. A build flag that turns checksums off would have been simplest, but the normal suite
  could not use it. A CRC is linear, so the target mends each frame's checksum from the original's, knowing neither the
  format nor the salt. The price is that frames keep their lengths.
- `api` calls the routes of a real replica that is a cluster by itself, with a good key and no socket. Fuzzing only the parsers
  would have missed what an absurd cursor or height does in the history. The price is that an input meets what earlier ones left.
- `port` speaks HTTP/2 over TLS to such a replica's real client port, in steps that keep most frames sound. It counts the heap while the connection is open and after it has closed,
  and demands that leases cover the difference. Other threads allocate too, so an excess must come back in four runs with ever longer pauses.
- `backup` takes any signature on a true header and none on another, so it can demand that whatever passes an audit is true.

**Runs**, one core each on a shared machine:

| Target | Checks, besides no panic, hang or runaway memory | Inputs |
|---|---|---|
| `envelope` | what decodes survives a round trip | 3.9M |
| `block` | executes, rolls back to the same result, and its state restores | 1.2M |
| `chunk` | a false chunk does not spoil the true one | 1.6M |
| `replica` | | 1.9M |
| `workers` | the history can then be read | 0.3M |
| `disk` | the history can then be read | 0.6M |
| `submit` | what passes the gateway survives ordering intact | 2.4M |
| `response` | a receipt or balance proof that verifies is true | 2.9M |
| `text` (genesis, profile, key) | | 0.2M |
| `link` (greeting, frames, reports) | what is read does not depend on how the bytes arrive; a report can be diagnosed | 0.56M |
| `backup` | an audit passes only true headers, requests and outcomes | 0.13M |
| `api` (HTTP routes, queries, JSON, CSV; gRPC) | every call ends, none with a 500; JSON and CSV parse, and no cell is a formula | 1.1M |
| `config` | | 2.6M |
| `port` (the framer, the lane, `Submit` and `Feed`) | no panic, even a contained one; leases cover the heap, and all end with the connection | 0.06M |
| `iso20022`, `json`, `csv` | the same bytes give the same payments; the reports on them parse | 2.6M, 3.8M, 0.4M |

Two findings came from `replica`, and are in [bugs.md](../bugs/early.md). `port` found that [an open stream is undercharged](../bugs/server/open-stream-is-undercharged.md). That is minutes of fuzzing for each target, not days.
Listing the decoders for the last four found one more by eye: a client's logbook whose first number was 2^64 - 1 overflowed.

**Not covered.** TLS, PEM and the framing of HTTP/1.1, which are rustls's and hyper's; the admin port, whose own routes take nothing but a
token; the clients' own files of numbers; and the Python client. A peer that lies consistently is outside the fault model and can stop a replica.
