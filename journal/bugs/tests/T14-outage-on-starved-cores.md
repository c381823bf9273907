# T14: the test of churn saw a long outage, and a slow backup, on starved cores

**Status:** open.

## How it showed

`copies_and_backups_survive_the_death_of_their_sources_under_load` failed once, when no majority had served for 10 s. Its eight cores were shared with four other runs of the test suites, at a load average of 330 to 750.

It failed once more with "a majority has served for 10.03s, and the backup goes on", on 32 cores at a load average of about 230. The replicas' logs were not kept either time.

## Cause

Starvation gives both messages, and no other cause was found. In 18 early rounds on four to 24 shared cores, the longest outage was 1.6 s, and the longest backup took 1 s. The limit for each is 10 s.

Later we recorded the time of each call of the backup, its threads' time in the run queue, and the replicas' logs. The machine's load average was over 100 besides.

| Copies of the test | Rounds | Longest backup, while a majority served | Longest call, while a majority served | Longest outage |
|---|---|---|---|---|
| Three on four cores | 18 | 6.1 s | 0.4 s | 3.0 s |
| Four on four cores, first round only | 4 | 5.3 s | 0.1 s | 3.0 s |
| Five on two cores, first round only | 5 | **over 10 s**, once | 1.1 s | **over 10 s**, twice |

**The slow backup waited for a core.** The first backup copies about 47 MB and then verifies it, which takes 0.8 to 1 s of CPU time in all. The one that failed used 0.97 s,
and its threads spent 50 s in the run queue, added together. It had made its last call when the limit passed. Verifying asks nothing of any replica, and took 21 s.

**It does not wait for a dead source.** We also had each backup repeat its calls for 7 s, so that they met every fault. In 12 rounds, of two copies on eight cores, none of 2,464 calls took
more than 0.5 s while a majority served. No call in any run was refused for missing history or for overload.

**The long outages were slow starts.** The faults restart all four replicas that still have their disks. In the two runs that failed, those took 1.9 to 4.6 s to boot.
The roll call and the election followed, and a leader was elected about 10 and 15 s after the majority was lost.
In one of them, the starved replicas then turned a linearizable read away as stalled for 12 s more. The test had failed by then, so we do not know whether they said that they served.

## Fix

None. No limit, time or load of the test was changed.

## Test

The test itself. It passes on a machine that is not starved, so it cannot be marked as expected to fail. To see it fail, run five copies at once on two busy cores with `taskset`.
Give each a directory in `KESTREL_LAB_LOGS`, since a test that returns an error does not print the replicas' logs.
