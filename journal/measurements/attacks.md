# The attacks

**Summary:** 28 attackers in processes of their own, and what each did before and after the defences.

**The problem.** An audit killed every replica without a key, and again with one member's key and 1.3 MB. A defence that is not
measured against the attack is a guess, so the attacks came first: [`kestrel-lab bench --attack`](../../docs/measuring.md#attacks).

## How they are built

- **Attackers are processes of their own,** one for each replica. In the load generator's process, their 8,000 sockets each would have
  passed its limit on files, and their CPU time would have counted as honest members' latency.
- **They write HTTP/2 by hand.** With a library a call costs the attacker as much as the replica, which flatters the replica.
- **They share the honest members' address** unless told otherwise, so that no defence can pass by telling addresses apart.
- **The restart comes after the measured time.** With one replica down the floor is up to 156 ms, attack or none.
- **The attack goes on until the newcomers are in and the replica has rejoined.** So the short forms need no limit on time, and nothing passes by
  outlasting the attacker.

## What they did

All seven gateways were attacked for five seconds beside 60,000 honest transfers a second, on one quiet machine with 32 cores and the reference
delays: `ATTACK_SECONDS=5 docs/figures/attacks -- --patience 10`. Each row is **one run**, so a figure near its target may fall on either side of it.
"Before" is 73599e5, with a patience of 5 s. "After" is bc30835, where the p99 with no attack was 123 ms, and for eleven rows 8c22281.

The p99 is the worst site's honest one, in ms, and should stay under 150. MiB is the largest replica, and should stay under 1,536. Then come the milliseconds
that the slowest newcomer took, or how many got in, and those that the restarted replica took. Misses are bold. † marks an attack that was called off for
its memory or data. Every honest transfer was answered in the end, in every run.

| Attack | p99 before | MiB | Newcomers | Rejoin | p99 after | MiB | Newcomers | Rejoin |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `fake-key` | **12,662** | **2,493** | **5 of 35** | 2,050 | 148 | 754 | 158 | 1,800 |
| `fake-key-few` | **2,517** | **1,841** | **5 of 35** | 2,305 | **168** | 583 | 142 | 1,525 |
| `stalled-calls` | **12,104** | **2,585** † | **6 of 35** | 1,929 | 139 | 866 | 133 | 1,340 |
| `unread-documents` | **189** | 543 | 336 | 1,662 | **156** | 613 | 145 | 1,480 |
| `reflection` | 140 | 535 | 138 | 1,597 | 123 | 584 | 124 | 1,284 |
| `resets` | 139 | 553 | 143 | 1,618 | 134 | 619 | 132 | 1,566 |
| `control-frames` | **5,265** | 579 | **31 of 35** | 1,308 | 126 | 586 | 127 | 1,455 |
| `big-headers` | **827** | 586 | 2,188 | 1,658 | 128 | 577 | 129 | 1,239 |
| `slow-headers` | **161** | 826 | 904 | 1,755 | 132 | 637 | 137 | 1,181 |
| `connects` | **170** | 629 | 131 | 1,710 | 126 | 614 | 138 | 1,452 |
| `peer-connects` | 128 | 533 | 132 | **never** | 133 | 595 | 136 | 1,248 |
| `handshakes` | **209** | 622 | **1 of 35** | **never** | 139 | 584 | 139 | 1,449 |
| `peer-handshakes` | **203** | 609 | **0 of 35** | **never** | 135 | 582 | 140 | 1,467 |
| `admin` | **154** | 563 | 187 | 1,852 | 137 | 601 | 127 | 1,497 |
| `unread-feed` | **204** | **2,563** † | 189 | † | 124 | 634 | 129 | 1,294 |
| `feed-pages` | **186** | 549 | 201 | 1,617 | 124 | 573 | 127 | 1,228 |
| `feed-pages-json` | **1,143** | 655 | 2,103 | 1,587 | 129 | 590 | 129 | 1,250 |
| `receipts` | **150** | 559 | 141 | 1,676 | 129 | 583 | 130 | 1,222 |
| `barrier-reads` | 127 | 575 | 129 | 1,635 | 128 | 613 | 132 | 1,233 |
| `invalid-batches` | **1,146** | 1,314 | 1,837 | 1,306 | 125 | 634 | 129 | 1,265 |
| `invalid-json` | **7,371** | 626 | **31 of 35** | 2,797 | 124 | 596 | 134 | 1,228 |
| `empty-batches` | **404** | 579 | 380 | 1,664 | 125 | 624 | 134 | 1,272 |
| `empty-messages` | **1,928** | 555 | 2,314 | 1,799 | 124 | 595 | 126 | 1,198 |
| `slow-bodies` | **2,448** | 1,448 | 2,271 | 1,719 | 135 | 834 | 133 | 1,892 |
| `idle-connections` | **163** | 553 | 1,203 | 1,307 | 127 | 596 | 130 | 1,234 |
| `refused-links` | **180** | 677 † | 173 | † | **195** | 754 † | 230 | † |
| `new-clients` | **174** | 1,200 | 192 | **never** | **154** | 666 | 143 | 1,478 |
| `repeats` | **154** | 622 | 157 | 2,189 | 139 | 621 | 126 | 1,506 |

Before, `resets` also wrote 47 KB/s of log, and `refused-links` 74 MB/s of history on each replica. After, no log grew by more than 200 bytes a second.

## What still misses

Four of the 28 missed the p99 in their first run, and two still do. None misses another criterion, though `refused-links` showed its rejoin (1.5 s) only in a run of one second.

`fake-key-few` (168 ms) and `unread-documents` (156 ms) ran while the host withheld 126 s of CPU time from the machine in 53 s, the most of any run. That may be the
cause. Three further runs of 10 s each on `ebfb873` gave 134, 124 and 129 ms for the first and 139, 130 and 138 for the second, and met the other criteria too.

`refused-links` and `new-clients` send valid requests, and the [default limits](../../docs/limits.md#choosing-them) let any member burst 1.6 million transfers, so
that a bank's file of a million goes through. For those first seconds the attack is simply overload by one member, and the others wait 154 to 195 ms. The burst of
`refused-links` also writes its 140 MB, which with seven copies of history and log on one disk ends the run before the restart. We did not shrink the default burst to
pass: that would hold back the file. An operator who lowers a member's rate lowers its burst with it.

Not measured: several hostile members at once, these 28 for more than seconds, and floods of more than 10,000 connections a second to each replica.

## After the second review

The table above missed what libraries spend before a budget sees it, and what takes minutes. [Hard bounds](../decisions/hard-bounds.md) has ten further attacks, with their
harm before. These are single runs on `5049a28` as it stood on top of `c3ba798`, before it was rebased, as above but for 10 s each. The last five repeat attacks that the new bounds touch, for 5 s. Every honest
transfer was answered, and every newcomer got in at its first try. "Health" is the longest wait for `/healthz`, in ms.

| Attack | p99 | MiB | Newcomers | Rejoin | Health |
|---|--:|--:|--:|--:|--:|
| `long-chains` | 127 | 615 | 133 | 1,533 | 16 |
| `pinned-headers` | **154** | 797 | 480 | 1,819 | 20 |
| `pinned-by-member` | 134 | 697 | 137 | 1,472 | 16 |
| `revoked-key` | 123 | 585 | 128 | 1,471 | 13 |
| `idle-strangers`, with 900 newcomers at once | 131 | 655 | 332 | 1,467 | 17 |
| `admin-writes` | 130 | 619 | 133 | 1,841 | 21 |
| `client-reads` | 122 | 609 | 125 | 1,467 | 21 |
| `forged-packets` | 128 | 615 | 129 | 1,508 | 13 |
| `json-batches` | 134 | 670 | 135 | 1,514 | 17 |
| `json-feed` | 139 | 647 | 132 | 1,494 | 13 |
| The first four at once, **for ten minutes** | **152** | 1,031 | 1,204 | 1,450 | 43 |
| `fake-key` | 129 | 759 | 129 | 1,179 | 12 |
| `stalled-calls` | 126 | 855 | 127 | 1,187 | 12 |
| `slow-headers` | 132 | 670 | 136 | 1,296 | 12 |
| `handshakes` | 139 | 593 | 139 | 1,354 | 13 |
| `peer-handshakes` | 139 | 597 | 147 | 1,324 | 10 |

Two rows miss the p99, and were not run again. In the ten minutes the 28 attackers, the load and the replicas together kept 25 of the machine's 32 cores busy, so
the attackers' own CPU time may be the cause. We have not shown that.

## Wrong guesses

- The first `unread-feed` asked for its thousand pages at once. Nearly all were refused, the refusals kept the replica busy, and it grew by only 200 MiB.
  Asking politely, one page after another, took it past 2.5 GiB in seven seconds. A patient attacker is worse.
- Two of the first seven short forms passed on the code without defences, because their attacks diluted each other. They were regrouped.
- The first budgets bounded memory everywhere, and still kept newcomers out for 15 s and more: accepting took its turn behind the handshakes,
  so the queue stood in the kernel. Our first fix let one handshake through at a time, and that one was always the oldest, and was evicted while it waited.
  Our second accepted faster than evicted sockets were closed, and ran the replica out of files. [The budgets' page](../decisions/budgets.md) has what was kept.
