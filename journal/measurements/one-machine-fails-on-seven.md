# Faults of one machine, on seven machines

**Summary:** The faults that had cost over 600 ms at the daily peak, repeated after the work on thin links, spares and catching up.

## The question

On one machine, seven replicas share their cores, and no fault of a link touches the members' own connections. With a machine for each replica, does any fault of one machine still cost over 600 ms, or a leader's thin link over 2 s?

## The runs

Four runs of the release build of `2caee4710`, with seven replicas on 8 cores each and each site's members on a machine of 4. They had the reference delays, packets of up to 60,000 bytes, and no `tuning.link_mbit`.

    kestrel-lab bench --cluster … --signed --offers --reference-bytes 32 --details-bytes 300 --rate 120000

**All 25.9 million operations were answered, and no answer was wrong.** Each fault was struck once, and lasted 2 to 15 s. The hosts withheld 0.05 to 2.4 of a replica's cores on average, and up to 4.8 in one second. No bare probe ran beside the load.
The earlier figures are of `59f1f8d7` on other hosts, with longer faults. So the two columns were not timed alternately, and they show the sum of all changes.

| Fault | Longest wait before, ms | Now | Target |
|---|--:|--:|--:|
| Follower 1, the largest member's gateway, loses power | 1,010 to 1,155 | 465 | 600 |
| The leader loses power | 538 | 398 | 600 |
| The leader is silent | 663 | 531 | 600 |
| Follower 1's disk has 30 MiB/s; as it catches up | 1,305; 689 | 306; 231 | 600 |
| The leader loses 5% of what it sends | 758 | 489 | 600 |
| Follower 5 loses 5% | 1,057 | 509 at its site, and **675** at site 0 | 600 |
| Follower 4 has 100 Mbit/s | 1,848 | **674** at its site, and at most 174 at the others | 600 |
| The leader has 100 Mbit/s | 4,900 to 22,100 | **2,454** at site 0, and 1,287 to 1,683 at the others | 2,000 |
| 1, 2 and 3 lose power a second apart; as they catch up | 1,136; 2,039 | 1,031; 1,038 | |
| All seven lose power for 20 s | 44,600, and 29,400 at `b385fea5` | 33,100 | |

## What stands in the way

- **Replica 0's host withheld 1.2 to 1.3 cores on average, and over 4 in its worst seconds.** Site 0 had both of the waits that miss their target at another site than the fault's, and one of 651 ms with no fault. We did not trace them.
- **The thin leader** stepped down after 0.8 s, and its successor was elected 0.45 s later, in the second term that began. Replica 1 was catching up just then, and the lead went to replica 4.
- **A thin follower** [says so after about 0.3 s](../decisions/thin-links.md), and its members' move and repeats take the rest.
- **The drain after the blackout took 13 s,** against 9 at `b385fea5`, and replicas 6 and 1 still fell into catching up. Replica 1's host withheld 2.4 cores on average. One run on other hosts cannot show whether the drain has become slower.
- After three replicas had caught up, one fell behind again for 0.4 s, just after the lead had moved.
