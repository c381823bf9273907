# An old ledger with a disk for each replica

**Summary:** The daily peak with five days of payment ids, on a model of an ordinary cloud disk for each of seven replicas, before and after the budget for background work.

## The question

Does the daily peak keep a p99 of 140 ms with five days of ids, on disks of 250 MB/s and 7,000 operations a second? What do `aged` and `rebuild` give when no disk is shared?

Seven replicas, their disks' models and the load need some 21 cores. The development machine's runs show what the disks do, but its other work leaves their threads waiting for a core for longer than they run. Even with no disk and no old ids, it gave 156 ms. So the latency needs one quiet machine of 32 cores.
