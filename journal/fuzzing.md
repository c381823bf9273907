# Fuzzing past the checksums

**The problem.** Decoders made by postcard and prost are unlikely to fail. What is done with a well-formed, absurd value is
likelier to, and a plain fuzzer never gets that far: nearly every mutation dies at a checksum, a signature or a handshake.

**What we do** (`crates/fuzz`; `fuzz/run` for libFuzzer, and seeded mutations in the normal suite).

- The seeds are recorded from a real cluster of three that starts, settles every kind of operation, and takes back a wiped
  replica by snapshot and backfill. They cannot go stale.
- A replica is deterministic, so its recorded inbox replays its life. `replica` and `workers` replace one message of it.
- `disk` replaces one file and boots. A build flag that turns checksums off would have been simplest, but the normal suite
  could not use it. A CRC is linear, so the target mends each frame's checksum from the original's, knowing neither the
  format nor the salt. The price is that frames keep their lengths.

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

Both findings came from `replica`, and are in [bugs.md](bugs.md). That is minutes of fuzzing for each target, not days.

**Not covered.** The links' greeting and length prefix, which are private to the server; the HTTP routes, which Schemathesis
drives; a backup's files. A peer that lies consistently is outside the fault model and can stop a replica.
