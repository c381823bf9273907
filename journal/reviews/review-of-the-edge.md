# A review of the repairs at the edge

Someone who did not write them attacked the repairs to W3, N2, N3, S2, S3, S6, S8 and X4. They found these bugs:

- [U1: after a recovery, the copy of a logbook that had lost stopped the one that had won](../bugs/clients/U1-logbook-after-a-recovery.md)
- [U2: after two recoveries, a copy of a logbook was told "settled" of the other's payment](../bugs/clients/U2-loser-told-settled-after-two-recoveries.md)
- [U3: a copy of a logbook that had lost opened again past retention, and paid twice](../bugs/clients/U3-loser-opens-past-retention.md)
- [U4: an open logbook paid nothing while one replica was down](../bugs/clients/U4-logbook-stalls-while-a-keeper-is-down.md)
- [U5: a replica started with a `tls.key` that had no sealed line](../bugs/security/U5-unsealed-tls-key.md)
- [U6: `hold confirm` guessed when its search of the feed gave up](../bugs/command-line/U6-confirmation-guessed.md)
- [U7: `kestrel feed` said that history was no longer kept while a replica that was down kept it](../bugs/command-line/U7-feed-says-history-is-gone.md)

W3's repair costs more than its round trips, because a member gets only [ten barriers a second](../../docs/limits.md#linearizable-reads) at a gateway. In one run on a busy machine, with three
replicas on loopback, a Python logbook fell from 81 to 16 payments a second with one thread, and from 282 to 165 with 128.

## What held

On real replicas, the Python client paid after a renewal, after each step of replacing the authority, and after a restore. A sealed line that was altered, or was another replica's,
was refused at the start. After a restore, a kept cursor went on, a void one was refused, and `hold confirm` told a repeat from a conflict.

The tokens in the ClientHello, the sealing itself, the lease's claim and the closing at a recovery were only read, and nothing was found beyond what their pages admit.
No repair was undone to see its tests fail.
