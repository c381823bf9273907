# A review of the first repairs

The fixes for L1, L5, L6, L7, L9, L12 and S4 were each reviewed once and then repaired. This review attacked those repairs, at 47b0503.
It found these bugs:

- [Z1: Two processes of one replica took the same generation](../bugs/recovery/Z1-one-generation-twice.md)
- [Z2: Strangers pinned the kernel's memory in sockets that the replica had closed](../bugs/security/Z2-closed-sockets.md)
- [Z3: A statement with no start left out payments in silence](../bugs/server/Z3-short-statement.md)
- [Z4: `backup --accept-missing` left out blocks that a running replica held](../bugs/backup/Z4-backup-skips-too-far.md)
- [Z5: A refusal from a disk that was since replaced still counted](../bugs/recovery/Z5-refusal-of-a-replaced-disk.md)
- [Z6: The Schemathesis test failed although every response was right](../bugs/tests/Z6-schemathesis-health-check.md)

## What held

- **L6.** 4,150 random schedules of partitions between five replicas and a second process of one of them gave no fork and no stall. They did not find Z1 either.
- **L1**, by reading. The salts come from each process's own randomness, or from a restore's or a salvage's. What a start takes from the history is checked against a chain of headers.
- **L5**, by reading. Being current rests only on the replica's own clock and on heartbeats that name one of its own, and no call reaches a barrier that is not charged or paced.
- **L7**, by reading. No way was found to convict a sound disk, or to hide a cut that leaves a signature behind.

The repairs to L4, L8, H1, S3, W3 and W7 were not attacked, and no fix was undone to see its test fail.

## The change to the Schemathesis test

**It is as strict as before.** Its settings are the same as at 34ee6a8, with the same seed, four workers, examples and checks. The hook only takes a lock around `ast.parse`, and is
loaded. It is needed: both runs without it met the `SystemError`, and none of 17 with it did.

[Z6](../bugs/tests/Z6-schemathesis-health-check.md) does not come from the hook. Started as CI starts it, the test passed 15 times of 15. Started through `python -c`, it failed in all three runs that reached the operator's key, one of them without the hook.
