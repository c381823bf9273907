# An old ledger with a disk for each replica

**Summary:** The daily peak with five days of payment ids, on a model of an ordinary cloud disk for each of seven replicas, before and after the budget for background work.

## The question

Does the daily peak keep a p99 of 140 ms with five days of ids, on disks of 250 MB/s and 7,000 operations a second? What do `aged` and `rebuild` give when no disk is shared?

Seven replicas, their disks' models and the load need some 21 cores. The development machine's runs show what the disks do, but its other work leaves their threads waiting for a core for longer than they run. Even with no disk and no old ids, it gave 156 ms. So the latency needs one quiet machine of 32 cores.

## On the development machine

Both builds have [the scale model's patch](../../experiments/model-disks/README.md), and no link-time optimisation. The load average was 60 to 220 on 32 cores. *Before* is `b385fea5`.

| Seven replicas, 250 MB/s and 7,000 a second, nothing cached | Answers | The busiest disk |
|---|---|---|
| Before, with filters as of 1 GiB | About half of the load. The run was cut off a minute after its end, with 1.4 million answers and events awaited. | 7,000 operations a second, of which 6,700 were random reads. A request took 17 ms. |
| After, as of 3 GiB | All, with a p99 of 269 ms and a longest wait of 379 | 2,960, of which 1,840 were random reads. It wrote 112 MB/s and read 48. A write took 0.6 ms, and 3.8 at the p99. |
| The same again | Leaders timed out from the fifth second on, and the run was cut off. | Idle during the stalls. Memory was short on the whole machine, which is the likely cause. |
