# Tests that were changed after they failed

When a fault test fails, the system is what gets fixed. A test that is itself wrong may be replaced by one as strict, and
then someone who did not make the change checks it. These are a second engineer's verdicts. Several changes were made
before their test was first committed; those are judged by the test as it stands and by its author's account.

## The simulator

To judge these, each old rule was put back alone and run on 2,000 seeds.

| Change | Was the old test wrong? | As strict? | Now |
|---|---|---|---|
| 704e956: "15 s without progress" for the 30 s deadline | In part. 17 seeds missed the deadline, all while filling a history in messages of 8 KiB or less. | **No.** It dropped the deadline for serving members too. One errand every 15 s would have passed. | Both hold. Where history trickles, the deadline grows by 0.3 s for each block that replicas lack. |
| 704e956: small blocks or a narrow window, never both | Its demand for progress was. Such a cluster carries fewer parcels than its clients' retries, and overload may stall. | **No.** The safety checks lost those scenarios as well. | All combinations are drawn again. The tiniest are excused from answering, but must be safe and make blocks final. The rest meet every demand. |
| 704e956: gaps are excused under retention | Yes. 4 seeds kept a gap whose top every peer had dropped. Giving it up would destroy the older blocks below it. | **No.** With retention on, a block that *all* replicas had lost was excused, and so was a gap that should have been given up. | Only a gap whose top some replica has expired and none holds, and which has older blocks below it. |
| 59e3112, b17e19c: progress is counted afresh after a death or a start | Yes. A replica that diverged in the storm dies after the healing, and starts from nothing. | **No.** A replica that kept dying would have kept the run going for ever. | The deadline is not counted afresh. |
| 7d2ff49: clients try gateways in turn | Yes. Seen independently in one seed: one gateway of three reached the leader, and chance missed it for 15 s. No real client picks at random. | Yes. | Kept. |
| 6742660, d21cde4, 7b6d644, 083712f, 497e37c | No failing check was relaxed. They add faults and checks. | Stricter. | Kept. |

The restored draws and demands were run on 20,000 seeds, on the code before 7d2ff49 and 9113fa6. Nine failed:

| Seeds | Why | What was done |
|---|---|---|
| 507, 1277, 6201 | The first allowance for trickling history was too small: 0.2 s a block, for no more blocks than there were at the healing. All three were advancing. | The allowance above. |
| 6540, 7232, 13030 | The first rule for gaps was wrong. A peer held the *bottom* of a gap, which is of no use without its top. | The rule above. |
| 7098 | "A leader holds all that was final before" was wrong. A late ballot elected a leader of term 10 after term 11 had made blocks of term 9 final. Raft promises only what was committed in earlier terms. | The check asks in which term a block became final. |
| 4667 | **The system.** A leader whose links reordered sent the same hundreds of one-block appends again and again, and moved about 45 blocks a second. | 9113fa6 keeps appends that overtake their parents. That commit and 7d2ff49 change what every seed does, so this seed cannot confirm it. |
| 15145 | **The system, slowly.** A roll call copies one block's worth of bytes each round trip, which was 1,024 round trips with 64-byte blocks. With the production sizes it is about 16. | a50aa4c copies a quarter of the window each round trip. |

On the code after those two commits, seeds 0 to 19,999 pass. The first three rows of this last table are the second
engineer's own changes after failures, so a third checked them:

| Change | Was the old test wrong? | As strict? | Now |
|---|---|---|---|
| 777d04d: a leader must hold what was made final in *earlier terms* | Yes. It went by the term in which a block was cut. Raft promises nothing about a block that a later term committed. | **Nearly.** It dated a block by the first certificate to be completed. A late vote can complete one of an earlier term, which binds more leaders. | The earliest term of any certificate counts. |
| aede8fd: a gap may stay only if its top is past retention | Yes. A gap is filled downwards, so a peer that holds only its bottom cannot help. | Stricter than what it replaced. A block that all have lost, and none has expired, fails the run. | Kept. |
| aede8fd: 0.3 s for each block that trickles | Yes, as to a flat 30 s: the time to move a history a block at a time grows with its length. | Stricter than the rule before it, which had no deadline. **Looser than the first**, and 0.3 was fitted to three seeds, not derived. It applies only to messages of 8 KiB or less, to at most 4,000 blocks, and 15 s without progress still fails. | Kept. |
| aede8fd: swamped scenarios need only make blocks final | Yes, as to answering: overload may stall. | **No.** It also skipped the last check of their histories, which is about safety. | Their histories are checked. Only a gap that is still open is excused. |

With both mends, seeds 0 to 9,999 passed at the first try.

## Harnesses

| Change | Verdict |
|---|---|
| 8227060: a pause waits until the process has stopped | Right. The test assumes four stopped replicas, and a signal that has only been sent does not give it that. No limit or assertion moved, and copying a disk lost its second attempt. |
| 4874db6: no pooled connection to the admin port | Right. The failure was that of a connection to a process that the harness had killed. A replica that fails a fresh connection still fails the test. |
| 1889203: chaos ends a failed run sooner | As strict. The patience is shortened only once the run has already failed. |
| 3f67866: `a_client_that_never_reads_stops_being_read` | Right, and stricter. The test's own HTTP/2 client hung up, and failed sends were counted as read. A failed send now fails the test. |
| 1691afe: the outside check keeps a cancelled stream | Right, and stricter. The call had been sent, so it belongs in the record as unknown, and any other cancellation now fails the run. |
| 1691afe: a receipt's parties are judged by height | Right. It admits only views that some height between the request and the call's end explains. |
| bbc3c5f: the outside check reserves its ports | Right. It only keeps another process from taking the port of a replica that is down. |
| 03b79f3: `amnesia` always breaks its links | Right, and stricter. No run had failed: a link that is only held delivers the forgotten blocks when it heals, so half of these episodes could lose nothing. Other episodes still hold links. The commit also asks for more receipts. |
| `?cursor=0` in the outside check's probe of `/v1/operator/balances` | Right. Without that required parameter the request was turned away as malformed before its key was looked at. The statuses that pass are the same, and 400 is not among them. |
| 31bb8d0: the outside check fetches 16 headers at a time | As strict. The same heights are asked of the same replicas, after the faults have ended. |
| 0a32451: `GetStatus` may call a member's key unknown | Right: the contract says that this call looks at the local state alone. Either answer refuses the member, and the operator is not excused. |
| 0a32451: a link of 17 is `INVALID` | The documents were wrong, and were corrected. The excuse covers only a batch with such a link, which counts as having recorded nothing. |

## Other tests

| Change | Verdict |
|---|---|
| The simulator's demand that a returning replica hold each final block that it signed (seeds 1076819, 1039319) | The old check was wrong: both seeds ran through Figure 8, where a leader lawfully replaces a block that a later one revives. **The first replacement excused too much; tightened** as the checker asked, so that the replica must have been seen to roll the block back before it was final. A block that is dropped, fetched again and then lost is still excused. |
| 3427454: two of the simulator's checks mended | It only tightens. |
| dcfd5ee, b92352b: `it_leaves_a_paused_replica_within_200_ms_and_warms_another_spare` | **Not as strict; restored.** The test was not wrong: the client had changed. b92352b put back the check for a single spare, but left the wait at 200 ms. It is 100 ms again, and passes. |
| 07c5c03: the fuzz target `response` | **Not as strict as it could be; tightened.** A receipt need not equal the recorded one, since anyone can hide a leg. But it compared only transfers, as a set, so a false hold id, lifetime or operator's command would have passed. Now the operation must be equal, save for hidden legs, in order. |
| 52965cd: `a_source_keeps_a_superseded_snapshot_while_it_is_being_read` drops later offers | Right. A fetcher may move on to a newer snapshot, and then shows nothing about the old. The test fails if the source ignores its lease. |
| 9b8b89b: the archive rig's clock | Right. A monotonic clock went back, which no real one does. No assertion moved. |
| 5d076af: retention keeps block 78, not 79 | Right. A gap is filled from its top, and only block 78 shows that nothing earlier is young enough. The assertion is still exact. |
| 9113fa6: the same tests in seconds | The rig's block times and the ages were scaled alike. Nothing else moved. |
| 26f0983: 39 snapshots, not 40 | Right. Ten minutes are 40 periods, and the genesis is the first one's snapshot. Still exact. |
| 64b66f1: the balance proof test opens an account | Stricter. It had left the tree's growth to chance. |
| 56e1a30, 990a454: expected heights and counts | They follow deliberate changes to refounding and to the schedule, and are still exact. |

## Since 05ba69b

Every change to an existing test, to the simulator and to chaos, up to 26d5e15, judged by someone who made none of them.

| Change | Verdict |
|---|---|
| e533839: `light_members_pass_a_full_window_but_not_without_bound` went with the gateway's queue | **Not as strict; replaced.** Its turns and its light members have successors, but nothing tested its bound on them together, and the system had lost that bound. The bound is back, and `an_outage_does_not_let_light_members_pile_up_without_bound` counts exactly what is held. |
| 686736d: `a_crash_during_a_fetch_leaves_the_old_state_or_the_new` lets a draft survive the boot | The old demand contradicts resuming, and the new ones go further: each crash is followed by a save and by a fetch. **But it excused any draft after any crash; tightened.** Only the fetch's own may survive, and only beside the old state. |
| 645db59: the simulator starts each monotonic clock anywhere in a day | It finds times that leak from an old life. **But no life began near zero any more, as every real one does; tightened.** Half do again. |
| aef0bd0, 645db59: the oracle checks `current_at` and spent ballots; a planted bug that is missed always fails the run | Stricter. |
| e533839: the simulator draws `gateway_requests` for `burst_requests` | As strict. The same odds and the same small value, for the setting that took the old one's place. No deadline or bound moved. |
| 535c612: chaos cuts the power | Stricter. No check or limit moved. It is one more kind to draw from, so a seed of the default mix no longer means what it did. |
| cd41971: the model releases only so many expired holds in a block, and reads hide the rest | Right. It follows a deliberate change of [the rules](../docs/rules.md). Headers, effects and reads must still be equal. |
| e533839: the pace's test expects `CROWD_PAUSE_MAX` | The same 30 ms under a new name. |
| 9cafbff: the greeting is of version 3, and the unknown one is 99 | Right. The wire changed, and the bytes are still pinned. |
| 3c32c87: the replica's tests take their delays from `wan7.csv` | The same 49 numbers. |
| 055143a: `dev_keeps_its_data_revives_a_killed_replica_and_leaves_no_process_behind` | Stricter. It kills the same process, and also tries a second `dev`. |
| abe8ea1, 273640f: the history's model chain and the fuzz target `disk` share code with new tests | As strict. They make the same draws and the same replacements. |
| 130491a: `it_leaves_a_paused_replica_within_200_ms_and_warms_another_spare` waits 2,020 ms for the new spare, not 20 | **Looser, and the test was not wrong: the client changed on purpose**, so that thousands do not shake hands at once. Leaving within 200 ms is still demanded. The wait is a number again, so that it cannot drift with the client's constant. What the 20 ms guarded has its own test, `a_second_failure_before_the_spare_is_replaced_costs_only_a_connection_more`. That connection is a real cost, for up to 4 s after a failure. **Undone since:** the test has its 20 ms back, and the client waits only in proportion to the crowd that its replica reports. |
| e533839 and after: three new scenarios of floods were reshaped before they landed | Their first limits were guesses. For a slow majority the worst wait was first bounded at 500 ms, then 300, 700 and in the end 350, with 250 added for after 1.5 s; two faults of the system were mended meanwhile. The shares of two flooders were first compared over the whole run, in which one has a head start, and are now each held to 23,500 a second over the last 4 s. Told by their author, and judged below. |
| c8e10d2: the log's crash test also runs on files that grow in strides | Stricter. The old run is kept whole. |
| 9f4497f, bee4238, 26d5e15: the stage can jam a link; tests of links and of the route follow new signatures | As strict. No assertion or time moved. |

## Since 26d5e15

Up to 5578263, judged by a further engineer who made none of these changes. This was by reading alone: nothing was run.
The simulator did not change.

| Change | Verdict |
|---|---|
| d0c2947: the outside check's ordinary clients ease from 8,000 to 1,000 a second during `overload` | **Looser, and the test was not shown to be wrong.** By its author's account no run had failed: the flood took 54 s of the 120 allowed. But the workload of a fault test was cut, and what went is a storm of retries on a slow cluster, which is where this system has been weakest. A pass says nothing of that storm. The other episodes keep their rate. **Undone since.** |
| 21a8d67: the outside check floods, hoards holds and tries revoked keys | Stricter. *Over bound* used to fail any run, and now passes only where the model demands it, as [the rules](../docs/rules.md) do. Two more episodes change what a seed means. The rule on fairness is weak: floods are repeated for up to 120 s until one is fair. That the modest member is never refused holds for every call. |
| 54381dd: doctored records are judged four at a time | As strict. Each is loaded afresh, and must trip the same rule. |
| c04cd47: chaos's power cut takes back writes that replaced a file's zeros | Stricter. Since the log grows in strides, its unsynced writes had mostly survived. An unsynced tail of nothing but zeros now survives whole. |
| 20fea58: CI checks that the planted bugs still apply | Stricter. Nothing was taken out. |
| 1062004: the route's tests name a crowd | Stricter. The paused replica's test has its 20 ms back. The two that name a crowd get the same 4 s as before, and no assertion moved. |
| 9ff89dc: the slow majority's limit is 350 ms, not 700 | Stricter. |
| 9ff89dc: `a_queue_lowers_the_bar_for_the_shared_lane` halves its waits | Right. It follows the allowance from 20 ms to 10, and is still exact. |

The last checker's own changes:

| Change | Verdict |
|---|---|
| d386b3d: only the fetch's own draft may survive a crash, and only beside the old state | Right. It adds one assertion and removes none. |
| d386b3d: half of the simulator's clocks start at zero | Right. The other half still range over a day, and no other draw moves. |
| d386b3d: `an_outage_does_not_let_light_members_pile_up_without_bound` | Right. The 1,800 batches follow from the budget, and are not fitted. It also demands that a newcomer gets in and that the bound lifts. |
| 944be9c: 2,020 ms as a number, and a test of a second failure | Right. The number was equal to the expression. The new test's limit is the time to notice and one round trip, and it first asserts that there is no spare. |
| 899dcd9: 250 ms for the others beside a flood of links | Sound: it is the target, held for the worst wait from the first moment. Without weights, 2,048 links would count as light, which is 650 ms of work. **It shows less than its name says,** since a flood of single transfers is held to 220 ms. The stage's cost for a single transfer did not change. |

The three scenarios of floods from e533839. In each the flood is at least 20 times what the cluster takes. Where waits are
bounded, a refusal of any other member fails the test too.

| Scenario | Can it fail? | Against the target of 250 ms |
|---|---|---|
| `the_others_wait_little_from_the_first_moment_of_a_flood` | Yes. A gateway holds a second's work for the flooder, and the others would wait behind it. | Sound. 220 ms, for the worst wait and not the p99. |
| `a_flood_is_held_back_for_a_slow_majority_even_if_the_leader_is_fast` | Yes, if the leader heeds only its own executor. It would pass if the flooder got nothing at all. | **Only from 1.5 s on.** The 350 ms before that was fitted to the system after 300 had been tried, and covers 30% of the calls. It guards against getting worse, and records [a miss](lanes.md#limits). |
| `two_members_that_flood_at_different_sites_get_equal_shares` | Yes, if either gets under 94% of its half, or the executor idles. **It may not tell turns from one queue:** in the last 4 s both are held to the same bound at their gateways. The lanes' own test pins the turns. | It bounds no wait. Leaving out the head start is right, since a member that is alone should get everything. |

## Round two

| Change | Why the old test had to change | Why the new one is as strict | Review |
|---|---|---|---|
| The simulator's tight limits, in a tenth of the seeds, are 4 ranges and 2 holds for each member, and there the operator also changes limits, suspends members, retires clients and releases holds | The shared pools (3 to 6 ranges and 1 to 2 holds a member) are gone | Other seeds draw what they drew before. New checks: nothing of a retired client is recorded, and `retired` is never said of a used number. In a restored cluster `too old` is accepted for a retired client's number, but only if it is unused or the history expires; the first draft of that check forbade it, and failed on seeds 212 and 1001 | A second engineer: the old limits no longer exist. As strict; `too old` for a retired client needs an unused number and a history that has lost its start. |
| The outsider's model follows the new order of refusals, and allows a refusal's receipt only to its sender and the operator. Its members are given 2^21 ranges and 2^19 holds | The rules changed, and the defaults are lower | Outcomes are still compared exactly, and fewer receipts are allowed. Its members have the bounds that they had | A second engineer: obsolete by the new rules, and as strict. |
| The outsider's hoarder chases its holds with 200 requests, not 12, and the model counts lifetimes from the block's `holds_from_us` | A hold of 1 ms now expires about 0.4 s later, and not in the next block | The first 12 are as before, and the rest go on until the holds have expired. Expiry is still checked to the microsecond | A second engineer: obsolete. **Looser in one thing:** the model takes `holds_from_us` from the log, so it no longer bounds how late a hold ends. The simulator and `with_three_down_and_wrong_clocks_…` do, against the true time. |
| `retries_read_a_block_of_repeats_once_…` became `a_retry_reads_neither_the_repeats_in_its_block_nor_later_ones` | It showed that a cache of decoded blocks held, by emptying the files. That cache is gone | On the same chain it allows each retry 1 KiB of reading, the first time too, where the old one allowed a whole block | A second engineer: obsolete, and stricter. |
| `searching_makes_way_for_appends_…` became `repeats_cost_the_worker_that_appends_no_reading` | Repeats are no longer looked up by the worker that appends | It allows no reading between appends, where the old one allowed a few dozen blocks | A second engineer: obsolete, and stricter. The flood's test still allows the resolver one run. |
| The simulator has a sixth thread, the resolver, with a latency of its own, and stalls and slows it like the other workers. So each seed has a new schedule | The server has that thread | No check, limit or seed changed | A second engineer: no check changed. |
| `a_replica_that_missed_a_revocation_honours_the_key_for_ten_seconds_at_most` vouches for the restarted replica | It waited for a replica that restarts while cut off to be trusted by its boot marker alone, which is the defect of [the moved disk](recovery.md). | The same read is still refused by a replica that is trusted, freshly started and cut off, and now also before it is trusted. No limit moved. | A second engineer: the old wait was for the defect. Stricter by one read. |
| The simulator draws three more kinds of mischief (`MoveBack`, `MoveAndReturn`, `StaleTail`), restores a boot marker with half of the images, and bootstraps first disks | It could not move a replica, and a new cluster no longer starts by itself. Each seed now does something else. | No fault or check was removed. A replica that comes back must now also hold a log whose last term reaches the blocks that it signed. | A second engineer: stricter. A vouch now also forgets the replica's former host, as the guarantees demand of the operator. |
| The scenarios' replicas start on bootstrapped disks (`Provenance::Unknown`), and the outsider's check and the lab run `kestrel bootstrap` | Seven empty disks now refuse to serve. | Only the set-up changed. | A second engineer: only the set-up. The old and the new scenarios were compared line by line; what else changed is listed below. |
| A quarter of the simulator's seeds also upgrade: replicas restart on another release, the operator activates rules, some parcels are cut short, and there are at least four clients | It had no mixed versions | It only adds faults and checks, drawn from dice of their own, so the other seeds are as they were. A stop for an upgrade is allowed only to an old release, after an activation was sent | A second engineer: only adds. |
| `both_ends_learn_of_an_unknown_wire_version` sends a range of versions, and the hashes in the two `the_format_is_pinned` are new | The greeting and the header have new fields | The same refusal is demanded of both ends, and the same bytes are pinned | A second engineer: obsolete by the formats, and as strict. |
| The simulator's clocks also go back, start up to 100 ms off, and go wrong in a minority only in four seeds of five; one plot and forged votes are added, so every seed's schedule moves | Clocks only went ahead, and nothing is promised of time once most are wrong | A block may be 250 ms ahead, and no longer 1 s. A clock counts as wrong only beyond 100 ms, and no longer from 1 ms. One seed in five still lets all go wrong | A second engineer: stricter. Times were not checked with a majority of wrong clocks before either. |
| The simulator's `too old`, failed lookups and sync-before-sign | They passed for any repeat under retention, for any error, and for any replica with a damaged file | Each now needs its own reason: the block is below that replica's floor, and the floor is right; the block is in a gap; the very bytes were durable before damage in this life | A second engineer: stricter. `history missing` for a batch still passes for any repeat; for reads it needs a gap. |
| Chaos has one more kind of fault, `clock`, so seed 1 deals another order; a power cut also loses unsynced names | It had neither | Nothing was removed, and it checks the blocks' times too | A second engineer: only adds. |
| Once the rules are active, the simulated operator rebuilds replicas with the old release. It still upgrades those that ask | With the schedules moved, 200 seeds missed `NewerRulesInSnapshot`, which only 12 in 1,000 reached | The same 200 seeds must reach every mark. A fault was added to reach that one more often | A second engineer: the system had not failed; the seeds had missed a path. Only adds. |
| `an_outage_does_not_let_light_members_pile_up_without_bound` demands 900 to 1,800 batches held, not exactly 1,800 | 1,800 was what the old shared lane's bound came to, and that lane is gone. | The upper bound is the same, and the newcomer and the later burst must still get in. | A second engineer: the exact count was the old lane's. The bound that mattered is the same. |
| `a_replica_that_fell_behind_is_helped_once_it_has_long_kept_its_distance` became `..._is_waited_for_once_it_is_as_fast_as_the_rest` | It demanded the brake's 30 s trial, which the one admission rate does away with. | The same 52 s in the other order: 32 s to catch up, now with a bound on goodput, and 20 s at 47,000 a second. While the replica is slow, full goodput is now demanded too. | A second engineer: obsolete by the one admission rate. It allows ordering to slow 20 s sooner, but now bounds by how much. |
| The client's `it_waits_out_an_election_but_not_a_replica_that_never_answers` and `it_waits_for_its_turn_at_a_replica_that_answers_others` | The client no longer guesses from slow answers: the gateway says when its batches do not reach the leader. | `it_waits_for_its_turn_at_a_replica_that_serves`, and `members_leave_a_gateway_whose_batches_do_not_reach_the_leader` from end to end, with the same 2 s. | A second engineer: **Not as strict.** The old test left a replica that talks and never answers, whatever the cause; the new ones knew one cause. `members_leave_a_gateway_whose_protocol_thread_is_stuck` failed, and [the system was fixed](bugs.md#round-two). |
| The client's `after_a_false_alarm_it_is_slow_to_leave_the_next_replica_but_only_for_a_while` | It demanded the wait of 1 s that is to become 500 ms. | `each_false_alarm_makes_it_slower_to_leave_any_replica_but_only_for_a_while` demands the backoff for two alarms, and its end. | A second engineer: obsolete by the new target. It demands a shorter wait after one alarm, and one of 1.2 s after two. |
| The outbox's tests of its window and of merging refused batches | The credit has replaced the window. | The same steps and results with a credit. Merging is demanded after a failover. | A second engineer: obsolete. Refused batches are no longer merged and nothing demands it; a client that keeps to its credit is refused only over its own limits. |
| The simulator garbles a forwarded batch by putting unreadable bytes before it, not by cutting its parcel short | The leader now drops a message whose lengths do not add up, so no block would have held the fault. | The ledger still stops reading in the middle of a parcel, about as often (`batch_unread`). | A second engineer: the old fault can no longer reach a block. As strict. |
| A fifth of the seeds also get the plot of Figure 8 | It was reached 95 times in 1,000 seeds (79 before), but in so few seeds that none lay among the first 200. | It only adds faults. | A second engineer: the system had not failed; the seeds had missed a path. Only adds. |
| A keep-alive may carry a credit in `a_replica_without_a_majority_says_so_keeps_talking_and_answers_later` | Every response does. | All other fields must still be empty. | A second engineer: obsolete. It may carry `reconnect_spread_ms` too, and must have a credit. |
| The new check for metastable failure, corrected twice before it first passed | It began its 2 s while the fault was still in force, and then while the replica that had been away was still catching up. | Both now count as backlog, within the deadline that it had. So every replica must serve again by then, which it did not demand. | A second engineer: both drafts were wrong. But it let up to 5,000 transfers stay unanswered for ever. It now demands every answer, and passes. |
| Three new scenarios, corrected before they first passed | Memory was to grow by under a quarter in 2 s, but members near their share reach their credit only slowly. Copies of a file were counted without the change of leader. The target of 150 ms beside flooders, which is for ample cores, was demanded of two (157 ms). | The queue is held to the bound that the credits imply. One copy is allowed for each new leader. 150 ms is demanded of eight cores, and the promised 250 of two. | A second engineer: the drafts were wrong, though 157 ms on two cores is a miss of 150. A bound at one moment does not show that memory is flat, so the same bound is now demanded 10 s later too, and holds. |
| The outsider's check lets `/status` and `/metrics` show a member's id in the rankings of the heaviest and the most refused. `every_alert_has_its_metrics_and_a_runbook` passes over the ranking of refusals | The promise changed on purpose: [metrics and status must name members](seeing-abuse.md). That ranking has no series until somebody is refused | **Looser in exactly that:** an id, a fixed word and a rate, in one exact form for each page. The rest of each page is searched as before, and now for every member's id, an account of each and every key, where it was one id. `abuse.rs` demands the ranking's series | A second engineer: the promise changed, as required. Stricter in all else. |
| The simulator's restored clusters have a past of 1 to 12 blocks of real requests, with all or part of its history, in place of seven empty blocks. Their seeds do something else | No number was ever used before a restore | No check was eased. The history is now checked from height 1, and giving up inherited blocks must be excused by retention like any other | A second engineer: stricter. |
| The outsider's check expects a payee's receipt to hide the sender's numbers, and spoils a receipt's seal where it has no blind | Receipts changed so | It demands the same of every other field, and now also the currency of each amount, with a doctored record for that | A second engineer: obsolete by the format, and stricter. |
| `a_leader_that_has_stepped_down_keeps_no_queue` demands that there is no admission rate, and no longer that the queue is empty | Not declared. The queue's wait left the status | A replica without a leader never has a rate, so that line could not fail | A second engineer: **not as strict.** `a_leader_that_comes_back_orders_nothing_that_it_had_queued` now demands it by its effect, and passes. |
| `a_replica_that_diverged_stays_down` looks for other words in the message; tests take `sender()` with no number; the history's model packs two batches to a parcel; the scenarios' disks finish syncs in order | Not declared. The advice to empty the disk was a defect, and the interfaces changed | They demand the same | A second engineer: as strict. |
| The simulator forgives lost disks only once all replicas hear each other, and not as soon as all are trusted | The guarantee has that condition since [the model checker showed it](recovery.md) to be needed, so the simulator could go beyond the promise | No seed had failed by it, and no check changed. In 1,000 seeds replicas come back from 1,452 lost disks, where they did from 1,440 | A second engineer: the old rule went beyond the promise. **Narrower in exactly that:** a fourth disk no longer goes back while all are trusted but some are out of touch. The condition is the guarantee's, and no check changed. |
| At each start on an undamaged disk, the simulator loads the newest two snapshots and demands that none was ever set aside. The fuzzer's backup is made by loading and saving the snapshots, and `a_wrong_chunk_is_refused_and_can_be_replaced` passes its chunks through a closure | Snapshots became [stacks of layers](incremental-snapshots.md), so one file is no longer a whole snapshot | The first only adds a demand. The others have the same inputs and assertions | A second engineer: stricter, and the same. |
| The tests of the links between replicas number their frames, and `a_peer_that_breaks_the_rules_loses_its_link` has two more offences | A frame now begins with its message's number | Every offence that it had is still there and must still end the link; a malformed envelope and a skipped number are added | A second engineer: obsolete by the format, and stricter. |
| In every seed of the simulator, the first two clients also send through the real client, about a third as many batches again. So each seed has a new schedule | It had only a stand-in, which is told which replicas are healed | The stand-ins send as before, and no fault, limit or check was removed. Replies on streams pass the same oracles. New: each request ends once, with a gateway's answer, within the same 15 and 30 s. One that was told *over bound* or *history missing* is excused until all is healed, and for good under tight limits or retention; the stand-ins always excuse it | A second engineer: stricter. The stand-ins' checks were moved, not changed, and the excuses cover only the new requests. Those count as progress within the 15 s, but the 30 s still bind every errand. |
| Python's `test_pace.py` became `test_rules.py`, and the batch that is too large has references of 200 bytes, not 64 | The client uses the stream, whose messages hold 2 MiB and not 512 KiB, and it no longer merges calls | The pause, what gathers in it, and a malformed request that fails only its own call are all still demanded. The tests of failover are as they were | A second engineer: obsolete by the stream, but **not as strict.** Nothing demanded that the sound call beside a malformed one be answered, or that calls in one pause keep their client numbers and their own answers. `test_rules.py` now demands both, and passes. The large batch is still over its limit, with the same assertions. |
| The new `test_a_member_that_ignores_its_credit_…`, corrected twice before it first passed | Its flood never outran the cluster, and then met the member's own limit before its credit | The majority is paused until the flood is in, and the limit is lifted. It demands 40 refusals for the credit and none of the bystander | A second engineer, by the test as it stands: both drafts were wrong, since neither reached the credit. A timeout or a member's own limit fails it, and both balances must be exact. It cannot tell the credit from the member's share of memory, which is refused in the same words. |
| When a swamped run of the simulator ends, a replica may lack the block after its newest, if a peer proves that newest block by later ones | Seeds 542330 and 577547, of 100,000, ended while a replica had filled in its history up to a block whose certificate is a later block's. Its answer, *try again*, was true. Swamped runs do not wait for archiving | Other runs are unchanged, and a swamped one was already excused its gaps | A second engineer: the cause is confirmed in both traces, and no promise breaks. The first form would have excused lost certificates too, so a peer must now prove that height, as the review proposed |
| `a_replica_that_diverged_stays_down` became `…_for_as_long_as_it_cannot_reproduce_the_certificate`, and `a_replica_that_diverges_stays_down_until_it_is_rebuilt` became `…_until_the_cause_is_gone` | They demanded a mark that outlives its cause, which [is the defect](verdicts.md) | A build that cannot reproduce a certificate must still stay down, over power cuts and with the report deleted. It no longer must with its log deleted, with the right genesis, or for a wrong header that no certificate backs. The rebuild is still followed | A second engineer: rightly replaced. A mark that outlives its cause is the defect. The new tests still demand exit 65 at every start while the certificate cannot be reproduced, and add power cuts and a deleted report |
| `a_wrong_state_anywhere_in_a_certified_run_is_caught` expects a start when the certificate is for the right chain | Those wrong headers are what a faulty release leaves | A certificate for the wrong chain must still stop it. Otherwise the history must hold exactly the right blocks | A second engineer: right, and as strict. A wrong header that no certificate backs proves nothing against the build. The certified case must still stop, and the other now compares every archived block |
| The simulator's replica that miscomputed keeps its disk at seven starts in ten, and its wrong headers now form a chain. Those seeds' schedules move | It was always rebuilt, because it refused to start | Only a process that miscomputes may now stop as diverged, and never a start. New: no replica signs a second header for a block while the first could be certified | A second engineer: right, and stricter, since a start may no longer stop as diverged. The new check covers a right header after a wrong one, and not the reverse. No seed has a majority miscompute, or runs `kestrel recover` |
| The simulator lets an old release execute the block that activates newer rules | That block runs under the old rules, and may be replaced | It must still execute no block under them, and boot or fetch no state past them. New: each stop must be at an activation that became final | A second engineer: right, and as strict. The bound on execution moves by exactly the activating block, boots and fetches keep the old bound, and `check_stops` is new |
| `seven_are_upgraded_in_turn…` reads `supported_rules` from `rules show`, and the ledger's tests of versions pass sets | Support became a set | They demand the same | A second engineer: the same demands, in the new type |
| `a_copy_cannot_pass_by_holding_writes_that_the_original_lost` expects `Unknown`, and not `WentBack` | The same evidence arises when a disk has moved away and back, and convicting on it [was a defect](boot-marker.md) | The copy is still not believed. It can now be vouched for, and does not count towards a lost majority. A new test demands `WentBack` for an older generation | A second engineer: rightly replaced, and weaker by necessity: a disk that moved away and back leaves the same evidence, so no test can demand both. It still demands that the copy is not `Witnessed`, and the case that can be told has a test |
| The tests of `bootstrap` expect other words from a new cluster; the boot marker's file has another name; the outsider's check keeps its markers in `/dev/shm` | A new cluster must not read as data loss, and a marker on a disk is no longer believed | Each still demands its words in `status`, the log and `/readyz`, and a new cluster's logs must not say "lost" | A second engineer: as strict. But `an_interrupted_bootstrap_does_not_go_on_with_other_disks` is of a cluster that has served, and now expects "It is new" too. Its replicas cannot tell, and it still demands that `bootstrap` refuses and that none serves. The test of `status`'s words likewise expects `recover`, and not `bootstrap`, for wiped disks |
| The model checker's tests no longer put back five bugs of recovery, and were renamed | The model runs the replica's rules, which have no switches for bugs | The same bounds must hold, and `.ci/model-bugs` plants the five in the replica. It accepts any violated property, where the tests named one | A second engineer: **not as strict.** All five are caught, but three by a lesser property than before: `marker-alone` and `announce-to-few` by the marker's, and `empty-majority` by one leader a term. The tests demanded a fork of each, which showed that the bounds reach one. `stale-heartbeat` is demanded of one test where it was of two, though both still catch it. Each patch should name its property and all its tests. *They now do* |
| `a_ballot_passes_a_link_that_is_jammed` waits for the first message, and not for the first event | The news that the receiver's own link is up is an event too, and on a busy machine it once came first | The first messages to arrive must still be the ballot alone, and a ballot that never comes still fails it | A second engineer: the old test was wrong, and the new one is as strict. `until_linked` waits only for the sender's end, so `Reconnected` could reach the receiver's inbox first, and `messages` then gave an empty list. The first messages must still equal the ballot alone, and each wait still ends after 60 s |
| **Undone:** 991835a doubled a newcomer's limit of 5 s after each timeout in the attack tests | It did not have to. The change was not declared, and an audit found it | The code is as it was before 991835a: 5 s for every attempt | A second engineer: restored. The file is byte for byte what it was before 991835a. |
| **Undone:** 5c9ee30 dropped `a_repeat_counts_until_the_history_has_answered_it` | The unit that it tested was replaced, but the promise was not. The change was not declared | It is now a scenario on whole replicas, with the same three steps, for the bound on bytes and for that on transfers. It [failed, and the system was fixed](many-seeds.md#a-restored-test-found-a-defect). `a_repeat_counts…` catches `guards/repeat-released-early` | A second engineer: restored, and it fails with `guards/repeat-released-early`. One difference: the old test was refused at the budget, and this one at twice the budget, which is where every refusal now begins. |
| `a_retired_logbook_pays_nothing_twice_…` and Python's `test_a_member_is_held_to_its_limits_…` expect *unknown* for a new name, and not `Retired` | They demanded [the defect](client-errors.md) | Each still demands one exact error, and `Retired` for a name that is in the file and was never applied | A second engineer: the old tests demanded the answer that pays twice. The new ones are as exact, and a name that is in the file still demands `Retired`. |
| The timed scenarios take their seed from `SCENARIO_SEED`, and those of flow control moved to `flow.rs`. Two `loss::` scenarios run all their networks before they assert | They ran on one seed only | Seed 0 is the default and the old schedule. No limit, time or workload moved | A second engineer: as strict. The moved tests differ only in how they launch, seed 0 adds no delay, and the two `loss::` limits are the same. |
| A third of the fault seeds run the transport, and so have a new schedule | It was not simulated under faults | The other seeds draw what they drew before. No check was eased, and there are ten times as many seeds in CI | A second engineer: as strict. The transport draws from dice of its own, and no oracle changed. Of the first 2,000 seeds a third lost their old schedule, which the 18,000 new ones outweigh. |
| The transport's `under_loss_three_copies_…` became `under_loss_four_copies_…`, and demands 4.0 to 4.6 bytes of datagrams for each byte sent, not 3.0 to 3.6 | It counts the copies, and there is [one more on purpose](packet-loss.md#a-second-repeat) | The range is as wide as before, and so allows less for each copy's headers. The load, the seed and the other demands are the same | A second engineer: the old test was not wrong, but it pinned a design that was changed on purpose, to mend the `loss::` scenarios without moving their limits. The new one is as strict: it measures 4.33 on each of 21 seeds, with 0.27 to spare where the old had 0.34, and the old transport fails it with 3.26. No test bounds the price on a link that is narrower than the replicas were told: that p99 rose from 9 to 64 ms, under a limit of 240. |
| The simulator has the plot `LastCopy`, so every seed's schedule moves. At an acknowledgement a snapshot no longer counts as a copy of a block, but a block that retention has rightly taken is excused | [A snapshot holds no outcomes](kept-tails.md) | No fault was removed. New: a replica keeps the final blocks that it signed, and a start obeys the same rule of retention as a running replica | A second engineer: stricter. The old check took a snapshot for a copy of a block. The excuse for retention reaches only a floor that `check_floor` has accepted. 3,000 fresh seeds pass. |
| That new check of signed blocks was narrowed with its fix, to gaps at or below the newest snapshot on the disk | It ignores the log, which is right only where a snapshot has taken the log's place | The bug is still caught: see `history/tail-not-kept` among the planted bugs | A second engineer: the first form was wrong, since it deleted the log before it looked. The new one skips gaps above the snapshot and does not look for them in the log, which is left to the check of remembered votes. `history/tail-not-kept` fails 25 of 300 seeds. |
| `the_log_is_compacted_only_once_the_history_is_durable_that_far` became `a_snapshot_is_begun_only_once_…` | The history is now synced before a snapshot is saved, and no longer after it | The job must still be held at height 9 and passed on at 10, with a durable history | A second engineer, who found it unrecorded: as strict. Compaction follows the snapshot, so the old order follows from the new one |
| The new `a_retention_frees_a_disk_with_no_byte_left_…`, corrected before it first passed | It filled the disk by writing block 79 again, which itself cuts block 80 off the log, before any retention ran | It fills the disk with blocks from 81 on. Every assertion and seed is the same | A second engineer: the reason holds, since writing a block cuts off those above it, and the test still demands block 80. The first form was never committed, so it could not be compared. |
| The tests that a review of `recover` left were changed with their fixes: `recover_as_advised` follows the advice to salvage; two helpers no longer wait for a lost disk to copy; the two tests of an abandoned timeline give its blocks up by moving the directories aside; `an_interrupted_recovery…` no longer expects an undo, nor that the empty disks stay behind; `a_snapshot_that_was_missing…` gives the log up by a block, and demands that generations do not | A lost disk now copies nothing while a majority is lost, `recover` refuses to pass over a block, and [the undo is gone](lost-majority.md#what-a-review-found) | Three of them allowed a loss that was named, and now allow none. The dispute's test demands the payment, and not only another message | A second engineer: right, and stricter, **but for one.** The helpers waited for the very copying that was the defect. Three tests that allowed a named loss now demand every payment, the tests of an abandoned timeline add the refusal, and the test of a missing snapshot adds a case. `an_interrupted_recovery…` is **not as strict** where the disks are found: it accepts either of two answers, follows neither, and renames the survivor's disk in any case. It passes if `recover` names the wrong disks, or prints a command that fails. It should follow what is printed, and then demand every payment |
| The simulator no longer counts a snapshot as holding an acknowledged block, and excuses a block that retention has rightly taken. It has a new plot, `LastCopy`, so seeds' schedules move | A snapshot holds no outcome or receipt | Only retention excuses a disk | A second engineer, who found it unrecorded: stricter. The excuse is the highest floor of any replica, and not that of the disk in question, which matters only in seeds with retention |
| In `a_lost_majority_goes_on_once_all_are_told_…`, both lost disks hold a block, where one was empty and one held a generation. The order is given again | An empty disk follows a timeline untold, and an order now allows only one round | Nothing may serve before all are told. New: an order for other lives does nothing | A second engineer, who found it unrecorded: as strict in what it demands. It no longer has an empty disk, which only the tests on real processes now cover |
| `the_loss_of_any_one_layer…` expects height 66 and not 63, and `the_newest_snapshot_comes_from…` goes on from 25 and not 22. `an_interrupted_recovery…` follows whichever advice it is given | A start now finds the last certificate in the history, where it had only the log's, which is written lazily. The third answers its review | The first demands more. The second has the same snapshots and assertions | A second engineer: 66 is all that was settled, so the first is stricter, and the second keeps its assertions. The third now follows the advice where it used to wipe the survivor regardless, and demands the same balance. It also gained a sleep of 3 s that this row omits, and timing picks its branch, so one run covers only one of the two. |
| `uneven_retention::` and `full_disk::` find that a replica is trimmed by one call that must say `history missing` and "no longer holds". They used a client pinned to it, and took any error or `too old` | [`too old` from that replica was the defect](third-recovery-review.md#retention-that-differs-between-replicas). A pinned client now retries until its deadline, which is also the limit of the wait | Workloads, limits and the tests' own assertions are the same. The probe accepts one answer only | A second engineer: the old probe was wrong, since it took the defect for proof of trimming. The new one accepts one answer where the old took any error, and fails on `too old`. In `full_disk::` it now waits through retryable errors, as the pinned client did. As strict. |
| `a_repeat_gets_the_first_outcome_or_says_why_not` tells the archive that no peer keeps more before it expects `too old` | A replica that has heard no peer must not say it | Two cases were added: a peer keeps one block more, and no peer was heard. The first form wrongly took the oldest block to be 70, which the tick drops; it now reads it | A second engineer: the old case demanded `too old` of a replica that had heard no peer, which is the defect. That answer is still demanded, and the two new cases pin the boundary to one block. Reading the floor from the archive hides nothing, since a floor that had not risen would fail the first case. Stricter. |
| In a third of the simulator's seeds with a retention, only some replicas have it. Heartbeats and workers carry floors, so schedules move. A read may fail as "kept elsewhere", and `too old` may name a height below the replica's own floor | All replicas had the same retention, and one floor excused `too old` | `too old` needs all that it did, and a majority too. "Kept elsewhere" needs a block below the floor, and counts as given up where "expired" did. Both must be exact once all is healed | A second engineer: the old oracle excused the defect. The bound for `too old` is never above the old one, and the demand after healing is new and exact. Two things are looser, and need to be: the height that `too old` names is exact only against that bound, and before healing any block below the floor may be "kept elsewhere". The draw has its own dice. As strict. |
| The timed scenarios' large machines cost what the real ledger does. The controller's unit tests follow its new rules, and `a_slowdown_holds_back…` expects each block to be reported by itself | A linear cost [hid the regression](streaming-executor.md) | No scenario's limit changed. A block of 120 now costs 0.6 ms where it cost 0.26, and one of 10,000 costs 8.8 where it cost 5.2 | A second engineer: the old costs were wrong, and no scenario's limit moved. The new ones are dearer in total, but two fifths of a large block now run on another thread, so above some 11,000 transfers the applying thread pays less than it did. The slowdown test demands one more step. The controller's tests pin the new constants as exactly, but this row omits two changes: the straggler that is not waited for went from 850,000 to 750,000 a second, since the rule went from 90% to 80%, and the demand that a trip includes a sync went with its field. `a_flood_does_not_fill_the_disks_of_a_majority` covers a disk's bandwidth, and not the time of its syncs. |
| `the_console_shows_data_to_the_operator_alone_and_changes_nothing` reads a request in place of an account, and expects 404 in place of 405 for a POST of a batch. The unit tests of `Slots`, `Meter` and `Listener` pass a share | The admin port now serves [only the three reads that the console makes](hard-bounds.md), and the share became a parameter | The same four keys must get the same answers. New: a gRPC batch in a GET must be refused, and leave no trace in the ledger. The unit tests have the shares that they had | A second engineer: the old test demanded that the admin port serve accounts, which was part of the defect. The same four keys get the same answers, the POST is still refused, and the GET with a batch is new. The shares of `Slots` are what the old formula gave. That of `Meter` went from 1 to 4 and that of `Listener` is 0, as it was for no strangers. As strict, though nothing demands that an account is now refused there. |
| The timed simulation's stand-in for the resolver takes one batch at a time, where it charged each when it was queued, and a batch whose caller has gone costs it a batch's time and no lookup. The simulated port can cancel a stream | It must do [what the real resolver now does](contract.md) | No limit, load, time or seed moved, though schedules do. New: a batch may be dropped only if its stream has ended, and some fault seed must drop one | A second engineer: the old stand-in could not notice a caller that left while its batch waited, so it no longer described the resolver. A batch that is still wanted costs what it did, no limit moved, and the port asserts that only an ended stream loses a batch. As strict. |
| Two unit tests of the clients' outboxes no longer give a reply from a gateway that was left. Three of the Rust route ask whether a batch was abandoned or a replica is usable, and not `is_relied_on`. Python's test of a false alarm ends the silence with a pong, and not a reply | That stream is now cancelled, so no such reply can come | The times and the other demands are the same. The test of pongs on real processes now demands their numbers | A second engineer: both clients stop listening to a stream when they leave it, so the dropped replies cannot reach an outbox. `owed == 0` demands the action where `is_relied_on` showed only the intent, and the pongs are stricter. One thing is lost: the Python test also showed that a second reply to a batch does no harm, and no unit test there now shows that the driver ignores a cancelled stream. The Rust test still gives an answer twice. |
| `a_snapshot_that_was_left_out_is_refused_before_the_new_timeline_has_a_block` is now two tests. With an uncertified block of the timeline the disk is refused. With none it starts, but without its boot marker | [The refusal was a guess](lost-majority.md#what-a-fourth-review-found), and locked out honest disks | The files are the same. Either way the snapshot is not served, and the test on real processes is unchanged | A second engineer: **not as strict, and the old test was right about this disk.** The rule was wrong for honest disks, but these files are not honest. The new test shows only that the replica's marker is dropped. The snapshot *is* served, to peers, which install it over their own logs: [two tests of `left_out::`](fifth-recovery-review.md) pass with the old `boot.rs` and fail with the new. If the disk may start, a test must demand that no peer takes its state. |
| `what_a_majority_certified_on_a_bad_release_stands…` makes one more payment if the last block is at a snapshot's height | It failed once there. A replica with a snapshot of its last block replays nothing, so it has no dispute to log | The same demands, on every replica | A second engineer: the old test was wrong, since such a replica has nothing to dispute, and no demand was dropped. **But the new loop does not avoid the case.** The status that it reads is a payment behind: in four runs of four the last block was one higher than it saw. When it saw 19 modulo 20, the test failed as before, both times. It should take the height from the last payment's answer. No test says what a rollback does with a snapshot of the last block. |
| `a_snapshot_that_was_left_out_is_refused_before_the_new_timeline_has_a_block` is one test again, as before it was split. Timelines that tests make by hand say how far they inherit | The review above was right, and [a timeline now says where it branched](lost-majority.md#what-a-fifth-review-found) | The old files and the old demand. One case is new: an order that a log has outgrown is ignored | A second engineer: as strict. It has the files and the demand of the test before the split, and differs only in giving the timeline the height of its own disk, as `recover` would. The two that it replaces allowed a start that was wrong. The case with an uncertified block is no longer run, but the new rule does not read the log's blocks. The new case only adds a demand. The helper `begin_to_recover` counts only logs and not stranded blocks, so it is no test of how `recover` computes the height. |
| `what_a_majority_certified_on_a_bad_release_stands…` takes the last height from a payment's answer | The review above found the status a block behind | The same demands | A second engineer: the old loop was wrong and this one is right, since an answer's height cannot be behind. No demand changed, and it passed 5 runs of 5. It still assumes that no empty block follows the last payment, and still no test says what a rollback does with a snapshot of the last block. |
| `a_replica_that_is_killed_while_it_copies_the_best_log_starts_again` slows syncs by 200 ms and not 1 s, and kills once the history has 1 MiB | Its author changed it before there was a fix, to make it fail more often: it is a race | It failed 3 runs of 5 on the code that it was written against | A second engineer: the old trigger did not show that the history was ahead of the log, and the demands are the same. With the old refusal planted again, the new test caught it in 5 runs of 10. On the present code it passed 29 of 29. So one run is weak evidence, and it also passes if the recovery ends before the kill. One further planted run failed on what `recover` said, and not on a start; the cause was not established. |
| On the timed simulation's large machines a request costs a gateway 350 ns each way, and not 750. The file of 200,000 must settle in 400 ms, and not 450 | It failed on 12 seeds of 20, at up to 482 ms, where real processes take 267 to 291. The cost was a small VM's, and alone made 430 ms the least possible. A real gateway's thread is 40% busy with 215,000 a second on top of the peak, and about 25% with the peak alone | The simulation now gives 323 to 363 ms, and so is still harder than the real machine. The limit fell with it | A second engineer: the old cost was wrong if the figures are right, and they agree: 15% of a thread for 215,000 a second is 700 ns for both ways. No page records that measurement, and I did not repeat it. It passes on seeds 1 to 20. **But it is not as strict.** The cost fell by 160 ms for this file and the limit by 50, so the room above the least possible time grew from 20 ms to 130. The simulation's worst of 363 ms leaves 37 for a regression. Every other scenario on `large()` got the cheaper gateway with its limits unchanged, which this row does not say. |
| Both simulations send every batch through `kestrel-admission`, so schedules move. The oracle reads the gateway's bytes there, and waits for `holds_batches` where it waited for no bytes, as does the fuzzer's recording. Members with a client have no limit on their rates in timed runs, whose headers now carry their blocks' time | [Credits left the replica](admission.md) | No limit, load, time or seed moved. New: a real client is never refused for load by a gateway that serves | A second engineer: **one check was lost.** Waiting for no bytes also showed that the accounts do not leak, and `holds_batches` does not look at them. It is restored below. The fuzzer's recording only waits for a start, and loses nothing. The rest is as strict: the bound on bytes is the same, and a refused direct batch is still sent again by the same timer. The port no longer panics on a real client's invalid batch, but the fault simulation's oracle fails on the error that the client then gets. Flooders without a client now have the default rates, which could have lightened their load. A probe showed that no older scenario reaches them on the default seed. |
| The unit tests of credits, rates, quotas and the send interval moved to `admission/tests/rules.rs`, and use its public calls. The test of memory uses a limit of 32 batches, and not batches of 1 MiB. `guards/repeat-released-early` and `clients/cancelling-abandons-nothing` were made anew | Their code moved | The same figures are demanded. The test of memory now releases everything and floods again, where it looked for a removed row | A second engineer: the three tests of credits, the three of rates, and those of the quota and the send interval demand the same figures, and the log's test only builds its bucket differently. **The test of memory no longer let in a fourth member's small batch**, which is restored below. Its new flood is as strict about leaks as the look for a row. The quota's test no longer drops a permit, but with that `Drop` emptied, three tests in `api` fail. Both patches plant the bugs that they did. No other test lost a line. |
| The fault simulation again waits until a gateway counts no bytes, and the test of memory again lets in a small batch | The two reviews above | Both only add a demand | A second engineer: **as strict.** The wait demands both no batches and no bytes, and the small batch must be let in. Nothing else changed. |
| `streams_that_each_keep_to_their_credit_wait_and_are_not_refused` opens 32 streams, and not 4. Eleven planted patches were made anew | It passed unchanged, but [streams now divide the credit](admission.md#what-a-review-found), so four would hardly have waited. The patches' lines moved | Together they are told 4.06 credits, where it was 4. The demands are the same | A second engineer: **as strict, and neither is strict enough.** With `admission/nothing-waits` planted, the old test failed 2 runs of 6 and the new one 4 of 7. The credit is still growing while the streams open, so they often fit and nothing waits. The rule's guard is `--test rules`. The eleven patches plant the bugs that they did. |
| The file of 200,000 has its old limit of 450 ms again, and large machines their old cost of 750 ns | The cheaper gateway was judged not as strict. [The system was fixed instead](streaming-executor.md#reading-before-replying) | The test is as it first was, and passes on seeds 0 to 20. The simulated port reads before it replies, as the server now does | A second engineer: **as strict, but it does not pass on seeds 0 to 20.** The test and the costs are exactly the first ones. It took 459 and 455 ms on seeds 3 and 18 at that commit, and takes 454 and 456 on seeds 3 and 14 since the new election. That is open. The simulated port is a copy of the server's order of work, and this test does not run the server's. |
| Three scenarios of placement run on the reference network with one delay changed | They need a gain of 2 ms without replica 1. On the reference network [that gain was an error of the placement](succession.md#where-the-leader-belongs) | Scripts, times and demands are the same | A second engineer: **the old tests were wrong, and the new are as strict.** Computed apart from the code, without replica 1 site 3 gives 115 ms and site 2 gives 117 on the reference network, and 120 and 118 on the changed one. The test of the jam still fails without `is_within_call`. All three pass with the old placement too, so a test of the fix is added below. |
| The overload check measures half a second later if the lead is handed back to its first place just then | That handover is planned, and holds up what is in flight. It failed about one seed in a hundred, with no overload left | The same limit, once. Any other change of leader still fails it | A second engineer: **not as strict, and replaced below.** The old check was wrong to forbid a planned handover, which failed 19 of 840 seeds. But the new one measured 0.9 s later and not 0.5, and did not look at the first period at all. So a slow recovery, or any other change of leader in that period, passed. |
| The fault simulator has a plot for a disputed header, and draws the plots `StaleTail` and `LastCopy` more often | `two_hundred_seeds_reach_every_rare_path` failed when the schedules moved: `Disputed` was reached in 4 seeds of 1,000 and `LastCopy` in 7. We first let it use 2,000 seeds, which demanded less, and took that back | The test is as it was. The faults are harsher, and reach those paths several times as often | A second engineer: **the test is as it was, and it fails**: seeds 0 to 199 never reach `LastCopy`. The next nineteen sets of 200 pass, several by a single hit. That is open. The new plots hide nothing that we tried: ten rare planted bugs are all still caught in 2,000 seeds. The same commit bounds a gateway's memory by eight windows, which no row or page records. That binds only with the simulator's window of 1 KiB, where it lightens the load. Seeds 0 to 19,999 pass without it, so it should go. |
| The fault simulator tells a replica that its link has ended whenever a peer reconnects, and its oracle reads the one kind of ballot | [The election changed](succession.md) | More false alarms. One replica must still back one candidate in a term | A second engineer: **one check was lost.** A pre-vote was a Raft message, which a recovering replica may not send. In a heartbeat nothing looked at it. It is restored below. The check of ballots is as strict, and the new event only adds faults. |
| The unit test `a_known_address_keeps_its_place_in_the_queue…` is now `a_member_keeps_its_place_in_floods…` | It demanded that none of 256 connections from one known address be evicted from a queue of 96. Only pausing for all can do that, and [that was the defect](hard-bounds-review.md#the-queue-for-handshakes) | The queue has the same size. Members must keep their places, now beside floods from a member and from strangers, and one that hangs up still gets no handshake. New: accepting must go on meanwhile. It has 16 members' connections where it had 256 | Accepted by a second engineer. The old test was wrong: it could pass only if accepting paused. The new one passed 200 runs of 200, and fails on each of four planted bugs: one queue for all, counting by address, no check for a hang-up, and pausing. It no longer has many connections from one known address, so `a_crowd_behind_one_address_gets_in_at_its_first_try` now does |
| `call` in `hard_bounds.rs` flushes | It could leave its request in the TLS buffer, and wait for an answer | No limit, load or assertion moved | The old one was wrong, and this is as strict |
| `past_its_memory_limit_a_replica_sheds_the_heaviest_member…` waits for "closing the connections of member 1" in the log, and not "of the 1 heaviest members" | The log now names the member | The same load and demands, and the member must be the right one | The old words no longer exist. As strict: the light member must still be served |
| The backstop's two unit tests on a model are replaced by `each_step_closes_all_strangers_and_if_it_stays_one_heavy_member` | They demanded that 20 and 8 members be closed at once, and [that was the defect](hard-bounds-review.md#a-simpler-backstop) | It uses the real budgets, and counts every party's connections exactly. **Nothing demands any more that a culprit that looks light is reached:** SECURITY.md gives that up. The new test's first form failed, as it looked for a step's slack just after the size had returned to the limit. That case now lies above the limit | **Not as strict.** The old tests were right for the old rule. A second demand went too, which this row omits: that strangers whose memory the allocator keeps cost no member anything. SECURITY.md gives that up for heavy members. And the moved case could not fail, since the size rose before the ceiling was measured: the test passed with no step, and with a backstop that acts only once. Two assertions were added, and both bugs now fail it |
| `an_address_is_known_by_the_first_key_that_it_showed_until_that_is_revoked` expects the party of revoked addresses, and not none | Forgetting the address was [a finding](hard-bounds-review.md#the-other-four-findings) | Still exact, and the address must still stop counting as its member | The old one pinned the defect. As strict |
| `an_operator_whose_key_was_replaced_after_the_backup_is_not_locked_out` uses the key that `restore` writes, and not one of the old cluster's. `copying_a_restored_cluster_over_the_old_one…` copies that key too, and the harness keeps it | [`restore` now replaces the operator's keys](sixth-recovery-review.md), so neither old key can work | The same steps and the same command. New: the revoked key must be refused | The old one was wrong. **The new demand could not tell one error from another:** it looked for "key" in a message that quotes the command `member keys add`. It now demands the words of that refusal, and passes. The other two changes are as strict |
| Timelines that tests make by hand come from `Timeline::branch`, in `begin_to_recover`, the replica's and the plan's unit tests, and `a_snapshot_that_was_left_out…`. The unit test of the restored history lists its files, and the log's pinned hash moved | [The formats changed](timelines.md) | Each branches at the height that it inherited before. `begin_to_recover` at first overlooked blocks that only a history held, and so hung in one run of ten on an order that the replica rightly refused: it now counts them, as `recover` does, and has a deadline. The plan's cases and answers are the same, less the first term, which is now drawn, and one is new | The formats forced all but one change, and those are as strict. **The hang was the system's fault, and the test was right.** `recover` never inherits a stranded block: it refuses and advises a salvage. So the helper gave an order that the command cannot give, and hid [the defect](kept-tails.md#blocks-that-only-the-history-has) that was fixed next. Those lines are taken out again, the deadline stays, and its three tests passed once each. The plan's test now checks nothing about the first term |
| `a_disk_whose_log_lags_behind_all_that_it_has_copied…` and `a_replica_asks_for_no_block_of_a_timeline…` are new, beside the two races that kill a replica during a recovery | One run of those is weak evidence | The races are unchanged. The new tests have no clock and no threads | They only add. Taking the wait for the timeline out of `Mode::advance` fails the second. Taking it out of `on_message` fails none of the replica's tests of recovery. The first demands only that the start succeeds |
| `status_blames_no_disk_for_a_dispute` allows the line that reports how long a sync took | It failed once on a busy machine, where a sync had really taken 327 ms | Any other mention of a disk still fails it, "Does its disk hang?" too, which was the defect | The old one was too wide. **The new one is somewhat looser:** the line that it allows ends "Is its disk failing?", and its figure runs from a block's arrival, so it includes execution and any time for which a dispute withheld the header. It does not show that a sync took 327 ms. The original defect still fails it. It should allow that line only for the replica that is in no dispute |
| `with_a_survivor_behind` waits until the survivor has synced the first payment before it kills that replica | Its tests count on that payment. On a starved machine the two others had made it final alone, and it was then rightly void: once in 300 runs | The same faults and demands. Four other runs of those 300 showed a defect, which is [fixed](kept-tails.md#blocks-that-only-the-history-has) | The old one was wrong, **but the new wait does not wait for a sync.** `durable` rises to the final height when a block becomes final, and that replica has just answered. With its syncs slowed to 5 s, the payment and the wait were over in 54 ms. The demands are the same, and the race is only narrower. Cutting off another replica during that payment would force the survivor to sign it |
| `a_snapshot_that_outruns_the_log_costs_none_of_the_logs_blocks` ends at height 12, and not 10 | A start now takes the two blocks above the snapshot from the history | It demands two blocks more | The old figure was right for the old start. 12 is more, but no longer showed that a snapshot had outrun the log, which is the test's subject. It now demands that snapshot too, and passes |
| The overload check measures at its first time again. Transfers due within 200 ms of the lead's first return may take 100 ms more, and all others have the old limit | The review above | The 100 ms are what the placement takes a move to cost, and were chosen before the first run. Of overloads 0 to 839, 29 have a return in that time. The same two fail as before, 302 and 605 | A second engineer: better than the form before it, but **not as strict as the first.** Up to 400 of the 500 ms may get the allowance, and any return earns it, also in an overload that had no fault, where the lead should not have moved. Outside those 29 overloads it is the first check. Overloads 302 and 605 are open failures, which `.ci/run` does not draw |
| The oracle demands that a pre-vote comes from a trusted replica, that its term survives a restart, and that a majority has reached the term before any ballot's. The model lets an early vote be for any such term, and keeps it while its candidate's term rises. A scenario demands that the lead stays without replica 1 | [A review of the election](succession.md#what-a-review-found) | They only add demands and states. No seed's schedule moves | A second engineer: the oracle and the scenario only add. **The model also loses states,** which this row denies: a candidate that is ahead of the majority can no longer get an early vote. That is an assumption, and the oracle checks a weaker one, since it counts the terms of disks that are gone where the model counts present ones. So a vote that rests on the pre-vote of a disk since wiped passes the oracle, and is no step of the model at that moment |
| `a_lost_leader_is_succeeded_in_two_hops…` takes the network's floor at every site, and not only at the lost leader's | It failed on 11 seeds of 20 on `oceans.csv`, where its limit of 243 ms was below the 249 that the network takes at site 6 | The allowances are the same, and so are the limits on the other two networks. **On `oceans.csv` the limit is 26 ms higher** | A second engineer: the old limit was wrong, since no system could meet it. **The new one is not as strict.** It holds the worst site's stall to the worst site's floor, so on `oceans.csv` the lost leader's own members may now wait 26 ms longer unseen. Each site should be held to its own floor. The floor is also that of whichever successor won, so a poor choice raises its own limit. The figures were not measured again |
| The unit tests of admission give rates that are a fifth lower | The budget is half a second's worth of it, and not 0.4 s | The budget, and so every figure that they demand, is the same | A second engineer: as strict. 80,000 and 40,000 a second for 0.5 s are the old budgets, and they pin the new constant exactly. The row omits that the same commit dropped the cap of eight windows, which no test noticed. It never binds with the default tuning |
| `LastCopy` is drawn where the tuning lets it end | `two_hundred_seeds_reach_every_rare_path` missed it again | That test is unchanged | A second engineer: the assertion is unchanged, but **its workload changed after it failed,** and more than this row says. The swarm is now drawn earlier, so every seed has another scenario, and a pass may be luck again. The plot is drawn in about 29% of seeds, where it was 20%, but never with the default tuning, where its first steps were faults too. Aiming it is right. It should have had dice of its own |
| The reviewer's four changes: two assertions in the backstop's test, the words of a revoked key's refusal, the snapshot in `a_snapshot_that_outruns_the_log…`, and `begin_to_recover` without stranded blocks | The verdicts above | Three add a demand, and the fourth undoes a change | A second engineer: all four are as strict or stricter. The backstop's last assertion expects the same counts as the one before it, and means something only because 66 connections are opened in between. The refusal's words do not tell a revoked key from an unknown one, which the server hides on purpose. `begin_to_recover` has only its deadline for a disk with stranded blocks, which is right |
| `with_a_survivor_behind` pauses a follower during the first payment, and no longer waits for `durable` | The verdict above | No block is then final without the survivor's signature, which follows its sync. The later faults and the demands are the same | A second engineer, by reading: the old test was wrong, since `durable` rose without a sync. The new one is as strict. Whoever leads, the paused replica is neither the leader nor the survivor, so the certificate needs the survivor's signature, and no demand moved |
| `status_blames_no_disk_for_a_dispute` allows a line about a slow sync only if that replica's log worker has really spent that long writing, by its own metric | The verdict above. Withheld time did count as a sync, and no longer does | Any other mention of a disk fails it, as at first. A unit test pins the withheld time | A second engineer, by reading: the first test was wrong to forbid a true report of a slow sync. The new one is stricter than the second, and "Does its disk hang?" still fails it, but it is **looser than it need be.** The metric is the sum of all the log's rounds since the start, and the line gives the time of one block, so many quick syncs can excuse a false report, also at a replica in dispute |
| `no_replica_shows_blocks_of_the_timeline_that_was_given_up` removes the log and damages the history, where it damaged the log | A start now reaches the blocks behind a damaged log, so there were none to give up. `certified_blocks_in_a_damaged_disks_history_are_kept` keeps the old damage | The same demands. A second test makes them after `--give-up-unreachable`. The first form cut the log short, and failed 9 runs of 20: that disk could not tell that it had gone back, so the cluster never refused to serve. Two such disks of three are beyond the promises | A second engineer, by reading: the old damage no longer strands a block, so the old test had become wrong. The new one is as strict, and the second test is stronger, since the blocks that were given up stay on its disk. The first form did ask more than is promised, but **its fault was replaced after it failed, and what it found is not fixed:** a log that is cut short cleanly can pass for sound, which [the review](seventh-recovery-review.md) lists as a limit |
| `a_replica_that_is_killed_while_it_copies_the_best_log_starts_again` looks at `recover` once, and then runs what it prints | It looked twice, and failed when the other empty replica finished its copy in between, so that there was rightly nothing to recover | The same faults and balance. The command must now succeed in either case. It may say that nothing is left to recover, where it had to say that the cluster serves again | A second engineer, by reading: the old test was wrong, since it raced with the other copy. The new one has the same faults and balance, and no longer ignores an error at the first look, but is **not quite as strict.** It takes any successful exit, where it should demand "serves again" or "nothing to recover", and it no longer demands that a look which advises also fails and says "Nothing was changed" |
| Three repairs after the verdicts above. The overload check allows for a handover only after a fault. `a_lost_leader_is_succeeded…` gives each site its first limit, unless that site's own floor is higher. `LastCopy` is drawn with any tuning again, as well as more often where it can end | Each was judged not as strict | All three only tighten or add | A second engineer, by reading: the forms before were too loose, and the two checks are now tighter, though **neither is as strict as its first form:** any fault, even a follower's, earns the handover's allowance, and a poor successor still raises its own floor. `LastCopy` has its lost tunings back, but **that does not only add.** It takes one more draw from the shared dice, so the seeds have other scenarios again, and a pass of the 200 does not show that the earlier ones pass |

## Three changes that this page lacked

The audit found these. They were judged by someone who made none of them.

| Change | Was the old test wrong? | As strict? | Now |
|---|---|---|---|
| 1b8aaf5 added `with_any_replicas_down_the_worst_site_is_within_10_ms_of_its_floor` as ignored | No. The system misses its limit, by up to 2 ms on the scenario seeds 0 to 20 | **No.** The limit was kept, but a test that never runs demands nothing | It runs on every seed, with the same limit, as an expected failure |
| 103c869: `no_file_of_another_timeline_is_used_or_changed` lets a start succeed beside any stray file, where it allowed only a snapshot | No, but the new one asks more: it puts files back one at a time, and a lone index is rightly made again | **Not quite.** It gained a comparison of every header, but no longer demands a refusal for a file of blocks. We ran it to see which pass: only lone files of blocks whose numbers belong to indexes with no blocks at that replica. Those were left unchanged, and no header differed | Kept. A stray file that was really used is the bug L11, whose fix has tests of its own |
| 2344847: `an_interrupted_recovery_is_finished_by_the_next` waits for "Run \`kestrel recover" in the status, and not for "different timelines" | Yes, by reading. The empty disks now follow the survivor into its timeline, so the old words may never show | **Looser.** The status gives the same advice before the order too, so this line shows only that the advice is not withdrawn. But `begin_to_recover` checks that the survivor has moved, and a unit test of the diagnosis pins the old words | Kept |

## Tests that failed now and then

| Change | Why the old test had to change | Why the new one is as strict | Review |
|---|---|---|---|
| The HTTP/2 client of `hard_bounds.rs` answers pings | [It broke the protocol](bug-T1-unanswered-pings.md), and was rightly closed | No limit, time or load moved | A second engineer, by reading: the old client was wrong, and the new one is as strict |
| `lose_disks` waits until no survivor leads, if a majority is lost | [It raced a refusal that is right](bug-T2-recover-races-the-leader.md) | The demands are the same, and the race has a test of its own | A second engineer, by reading: the old harness was wrong. It is as strict, since it only waits, and the race's own test accepts no failure but the one that says to run the command again |
| The backup of `copies_and_backups_survive…` is timed only while a majority serves | [It demanded an answer without a majority](bug-T3-backup-without-a-majority.md) | The 10 s now cover the whole backup, and not each call | A second engineer, by reading: the old demand was wrong, since three replicas are empty while a fourth is killed. The new one is stricter about the backup, but **looser in one thing:** the old deadline also bounded an outage during a backup to 10 s, and now only the harness's 120 s do. The failure itself was never reproduced |
| `on_a_quiet_ledger_a_neighbour_sees…` became `…cannot_see…`, an expected failure | It passed by showing a bug | It looks for the same pattern | A second engineer, by reading: as strict. It is the same comparison, and the expected panic is named |

## Since 34ee6a8

These are all other changes to existing tests, oracles, harnesses and CI, apart from those that only follow a new signature or field. Someone who made none of them
judged them **by reading alone: nothing was run.** Some of these tests were themselves added after 34ee6a8.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| [T7](bug-T7-check-chokes-its-own-flood.md): in the outside check, keys that will be revoked have their own connections, and the flood waits for its replies | Yes. The flood left because replies were slow, which rule 4 of `Submit` forbids | Yes. Its size, the rates and the limits are the same, and a batch that gets no reply now fails the run |
| T7: the check's ordinary clients retry more patiently while answers are slow | No. The slowed episode passes without this change; T7's page has the runs | **It was not; undone.** It eased the storm of retries on a slow cluster, in every episode |
| The outside check excuses a batch from "in order, in one block" if one of its requests was ever over bound | As to one block, yes: the rest is recorded by a later attempt | **It was not; tightened** in 5a1b942. It had excused the order too, which is [W12](bug-W12-batch-order.md). The check's model now has W12's rules, and still compares each verdict exactly |
| The outside check's model learns suspensions, retirements and limits. A storm's judge learns the cursors that name a timeline | No. They follow new kinds of client and [W7](bug-W7-cursors-after-recovery.md) | Yes. Each new answer passes only where the model or the recovery explains it. Fewer pages of feeds are judged after a recovery |
| `a_forged_backup_is_refused` expects a forged opening to be refused by its header | It follows [S5](bug-S5-openings-under-no-hash.md). The fuzz target became stricter too | **It was not; mended.** That forgery was the only test of the comparison that `kestrel audit` makes after it executes a block. 2c6123d adds a test of that |
| `under_load_a_payment_is_too_old_only_once_no_replica_keeps_it` | Yes. It demanded `too old` while the keepers were dead, which is [L9](bug-L9-too-old-while-keepers-are-down.md) | The old demand is kept for when all are trimmed, and backups are checked too. **While the keepers were dead it made one kind of request, where it had made four; restored.** Each replica must now answer all four with a referral |
| The expected failure for latency after an overload became a test of three seeds | No. The bug that those seeds showed was fixed | **No.** It used to search 1,560 overloads for another such seed, and that search was not repeated |
| Five cases left `check/cases` | `tls_key_alone_issues_money` spoke the old wire, and could no longer fail. `old_logbook_hides_payment` gave the wrong verdict in one run of 30. Three were only slow: those of L8's decaying copies, L13 and S4 | **No,** though none was in CI at 34ee6a8. Each of these bugs keeps tests of its own. The unsteady case was dropped, and not mended |
| The simulator's oracle of retention | Yes. It let a majority call a block too old, which is L9 | Stricter about `too old`: all replicas must lack the block, and blocks below a gap count as kept. A first form excused every run with a wrong clock, and was tightened. Now a replica may refer elsewhere only for blocks that a peer holds because its clock is behind, which [L4](bug-L4-wrong-clocks.md) needs |
| The simulator excuses `Fatal::Replaced` | No. That way to stop is new with [L6](bug-L6-replaced-replica.md) | Yes. Only a machine that has returned to a disk that it left behind may stop so. It must still recover, and must still not believe a superseded marker |
| `a_majority_of_wall_clocks_has_the_last_word…` waits as long as the step is large | Yes. It demanded the jump that is L4 | Yes. It has the same 300 ms, three sizes of step, and forbids an early jump. It looks 2 s after the wait, where it looked 1 s after the step |
| `clocks_that_are_all_wrong_for_a_while…` made its second hold only after the clocks were right | No | **It was not; restored** in ea6b066, which mended the system |
| `with_any_replicas_down_the_worst_site…` is an expected failure, and stops at the first miss | An ignored test demanded nothing | It has the same sets and limit. But a miss of any size satisfies it, so it does not guard against getting worse |
| a2ddc47: `a_cursor_from_among_the_lost_blocks…` kills the survivor before the network heals | Yes. The healed network delivered the lost blocks, so the cursors were rightly accepted | Yes. No assertion moved, and each lost cursor must still be refused |
| Two tests of crashes in `workers` run as replica 2, not 0 | Yes. The rig gave replica 0 its own signature of blocks that its log never had, which [L7](bug-L7-log-cut-short.md) rightly takes for a loss | Yes. The faults and demands are the same |
| Tests of restores run `kestrel open`, and most tests of recoveries drop `--closed` from the advice | They follow [S3](bug-S3-lost-revocations.md) | Yes. They run the command that they ran before, and `lost_revocations` follows the whole advice |
| 63d6e3a: `a_replica_that_is_killed_while_it_copies…` drops `--closed` too, after it failed once with it | Not shown. The command said that 0 of 3 replicas had been told, and the cause is not known | It runs the command that it ran at 34ee6a8. **But that is no longer the command that is advised,** and the failure of the advised one is not explained |
| c0b28ed: the expected failure of W11 became two tests | No. The system now notices the old test's wrong result | Stricter. The old case must now end with 65, and a later release remains an expected failure |
| e477277: the planted bug `longest-log` is planted in the announcement too | Yes, by its author's account. The announcement now makes up for a fault in the round alone | It is the same mistake in both places. A fault in the round alone is no longer shown to be caught |
| The logbook's tests expect format 3, and `a_replica_that_lags…` warms up on another client's number | They follow [W3](bug-W3-two-holders.md) | Yes. A file that was cut is compared by its names and heading, and no longer byte for byte, but it is then opened again, which checks each line's checksum |
| `a_proof_is_not_returned_unless…` has three replicas, and the proxies of `missing_history` prove the signing key | Yes. Both relied on [S2](bug-S2-tls-key-alone.md) | Yes. No assertion moved |
| `what_a_majority_certified…` no longer avoids a snapshot of the last block | Yes. It steered around [W11](bug-W11-rollback-past-a-snapshot.md) | Stricter. A fourth case forces that snapshot |
| The ledger's model, the model checker, pinned formats, versions and golden files; `builds.rs` spoils from byte 16 | They follow deliberate changes to the rules, the protocol and the formats | Yes. The comparisons are still exact |
| A failed sync of the simulated disk drops its writes, the workload has hostile bytes, tests may not skip themselves in CI, and CI runs a storm and the cases | They missed bugs | Stricter. No step or limit was taken out. The workload changes what every seed does |

## Since 47b0503

These are all changes to existing tests, oracles, cases and CI up to 9bd8d2b, apart from those that only follow a new signature or field. Some of these tests were themselves added after
47b0503. Someone who made none of the changes judged them, **by reading alone unless the row says what was run.**

### Those that were not as strict

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| e0147e2: the simulator allowed `too old` in a gap above a replica's floor, if some replica had rightly given up its top and no running one held that | Only once [Y6](bug-Y6-gap-that-every-peer-let-expire.md) is fixed | **It was not; undone** with that fix in a6f9757, and the rule for `too old` is as it was at 47b0503. It had excused a gap that a replica without retention could fill once it was back, and a status read of a number that is held below the gap. A replica's own word that its gap had expired also let that stay open. Another fix for Y6 needs an oracle without these three holes |
| `every_overload_drains_in_time_and_with_little_waste` is an ordinary test, and no longer searches overloads 40 to 1,599 for another seed that fails | No. The bug that its five seeds showed was fixed: see [H11](bug-H11-leader-wakes-and-serves.md) | **It was not.** Any failure of the five now counts, but the search had been part of the test. It is back as `the_rest_of_sixteen_hundred_overloads_recover`, which CI did not run at first, and now does. Most of it was **run**, and no seed failed: 40 to 399 on 02b7fa3, and 400 to 1,419 on c62f476. Seeds 1,420 to 1,599 were not run |
| `under_load_a_payment_is_too_old…` no longer demands a statement with no start while the keepers are dead. `a_statement_with_no_start_leaves_out_nothing…` gives that statement 10 s, and first demands one that has a start | Yes. The API promises the earliest block that is retained, so only the wrong answer of [Z3](bug-Z3-short-statement.md) could meet that line | **Nearly; tightened.** The second test accepted any error, even `too old`. Now the client may only go on retrying. It was **run**, and passes |
| `one_proof_does_not_let_a_neighbour_watch…` (K3) is an ordinary test, and makes three guesses where it made one | No. The masks gained a salt | **Nearly; tightened.** The old guess is among the three. But any change to the layout of the tree would have made every guess miss, and the test pass. It now first shows that the guess fits while the salt is known. It was **run**, and passes |
| f7ec282: the simulator's deadline of 30 s grew with the backlog behind gateways of 2 KiB | Not shown | **It was not; undone** in 26c196f. `no_client_starves_under_tiny_bounds` is an expected failure as before |
| The outside check lets each command that takes its own number put one claim into the log | It follows [W3](bug-W3-two-holders.md). The command does not print its claim, so the check cannot record it | **Nearly, and kept.** A claim must be a transfer of nothing with a reference of just that form, from a member that ran such a command. There may be no more claims than commands, and each outcome is judged like any other. A claim is not tied to its own command, and counts as sent when the earliest unspent one began. No request that moves money is excused |

### The simulator, planted bugs and CI

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| 056e9ef: a replica that starts after a long pause may refer clients to a peer for as long as that pause lasted, where it would have to say `too old` | Yes. The retention clock needs that long to catch up ([L4](bug-L4-wrong-clocks.md)), so the peer really holds those blocks | Yes. It applies only to the new family `long-pause`, and only to blocks that the peer holds. It excuses no final answer |
| The simulator has families of harder seeds. In them a blank disk may go to a lower term, no disk is set back during a recovery, and a recovery heals everyone | No | Yes. Each of these needs its family, and ordinary seeds draw nothing for them. A replica that has copied a log may now be ambushed in any seed |
| The model checker has a fifth property, and candidates that copy a log. The ledger's model, pinned formats, vectors and golden files are renewed | They follow deliberate changes to the election, [the digest](bug-S6-admitted-exposures.md#proofs) and the wire | Yes. The old bounds are searched as before, and the comparisons are still exact |
| `the_blocks_after_a_snapshot_outlast_its_fetch` runs 12 dice with one wipe and a long load, where it searched 600 dice of the scenario's own faults | Yes, by its author's account. After other changes it no longer failed without the fix for [Q5](bug-Q5-snapshot-chase.md) | Yes. Any violation now counts, and so do five fetches. The old 600 dice were **run** once more with the fix, and none broke any rule |
| On the thin link of `star::delays`, marks wait behind the pieces that they follow, and the test of repeated pieces delivers them again itself | Yes. Marks overtook the pieces, though they share a lane. And the owner no longer repeats a piece, so the second test had nothing to test | Yes. The rates and limits are the same |
| `time-of-a-majority` and `time-without-floor` also turn off the slew. Four other planted bugs follow their code | The slew would make up for a part of each | They are the same mistakes. The first two no longer show that the mistake alone is caught |
| `longest-log` is also planted in the round alone, and in the announcement alone | It had become looser | Stricter. A named unit test must fail for each half, and a failure to compile does not count |
| `.ci/run` runs steps side by side, and gives the clients' tests and the outside check half of the cores each | No | Yes. Every step is there, with the same arguments. **Run** with stand-ins for the steps: a failure in the middle of a function, in a subshell, a pipe or a loop, on half of the cores, by a signal or for a missing command fails the whole |
| Doctored records and storms are judged on more cores | No | Yes. Each is loaded afresh, and must trip the same rule |
| [T9](bug-T9-schemathesis-threads.md): Schemathesis's health check `filter_too_much` is off | Yes. It judges the generator, and not the server | Yes. The seed, the number of examples and the checks of responses are the same. Nothing warns any more if the generator comes to make few valid batches |

### Retention, clocks and backups

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `uneven_retention::`, `a_retention_frees_a_restored_disk…` and `backup_misses_kept_history.py` set `retention_mib` to 4, not 16 | Yes. They wrote about 40 MiB, and demanded that a retention of 16 MiB take the first 32. That is [W13](bug-W13-retention-kept-less.md), which an expected failure forbade at the same time | Yes. The workloads and assertions are the same, and the same segment must go. A setting of 16 no longer frees that full disk, which is a cost of the fix |
| `clocks_that_boot_ahead_stop_holds_from_expiring` measures how long a hold of 3 s lasts, where it compared the `expires_us` of a hold of a minute with the true time | Yes. Its promise is that holds expire. The ledger's time cannot go back, so that figure stays a year ahead even if the hold expires on time | Yes, as to expiry. It allows 30 s where it allowed a day, and forbids an early end too. **Run** on 47b0503, it shows the bug. The figure that members see **is still wrong**, and only `a_start_of_all_with_clocks_that_are_ahead…` shows that now |
| `retention_follows_no_jump_ahead…` and `a_second_start_with_a_clock_that_is_ahead…` moved to `ages::` in `workers`. `retention_does_not_go_by_a_wall_clock…` is gone. `a_ledger_whose_time_is_ahead…` lets 40 s pass before it expects a deletion | No. The retention clock moved to the store, and follows only the monotonic time ([L4](bug-L4-wrong-clocks.md)) | Yes. They start a whole node, and demand exact heights for twice the true rate and for the wall clock's bound. `the_replica_tells_the_archive_the_time` tests the wiring |
| `a_peer_gives_up_nothing_for_a_hole_that_an_unreadable_file_may_fill` keeps a file that cannot be read, where it kept an empty one | Yes. An empty file can fill no hole ([L8](bug-L8-copies-decay-unseen.md)) | Yes. No assertion moved |
| `the_blocks_below_one_that_is_lost_everywhere_can_be_backed_up` is an ordinary test, and passes `--accept-missing` | Yes. A backup that lacks a block must not pass for whole ([L13](bug-L13-one-lost-block.md)) | Stricter. The plain backup must fail. The other must begin at block 1, lack just that block, and restore every other answer |
| `naming_an_older_backup_too_…` waits until each replica has saved a snapshot | Yes. [It raced the first one](bug-T4-starved-tests.md#two-more-tests-that-failed-once-under-load) | Yes. No assertion moved |
| [T3](bug-T3-backup-without-a-majority.md): an outage during a backup fails the test after 10 s again | It had become looser | Stricter |
| `disk_that_loses_its_timeline_is_refused.py` empties both copies of the timeline, and is expected to fail again | Yes. It held only because it spared the new copy, while [Y7](bug-Y7-disk-that-loses-its-timeline.md) remained | Stricter. The loss of the log and one copy keeps an ordinary test in `workers` |
| `healthy_while_copies_rot` and `one_lost_block_strands_all_older_ones` are back in `check/cases` | No | Yes. The second makes its blocks by transfers, since reads are now paced, and omits backups that it only printed. The case of S4 stays out, since it takes 393 s |

### Recoveries, clients and security

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| Tests of recoveries, the cases and the storm run `kestrel open` after `kestrel recover`. The cases wait for `/readyz` only after that | They follow [S3](bug-S3-lost-revocations.md) and [Y2](bug-Y2-closed-replica-says-that-it-serves.md) | Yes. No assertion moved, and `a_replica_that_is_killed_while_it_copies…` runs the advised command again |
| `a_recovered_cluster_serves_only_the_operator…` no longer restarts the survivor when `recover` asks for that | It no longer asks | Stricter. The first run must succeed |
| `a_recovery_keeps_a_revoked_key_out…` is an ordinary test, and makes one direct call. `revoked_key_pays_after_restore` waits until the operator is served | Yes. Any error satisfied the first, and the second ignored how its wait ended | Stricter |
| `with_a_survivor_behind` in `after_recovery.rs` is split in two | No. Two new tests must pay before the survivor stops | Yes. The steps and their order are the same |
| `a_run_succeeds_if_an_earlier_recovery_ends_under_it` opens its pipe without blocking | Yes. It could hang | Yes. No assertion moved |
| `a_peer_that_dials_from_an_unlisted_address…` is an ordinary test. Its peer shakes hands as a dial does, where it made a bare TLS connection | Yes. The [fix](bug-S8-stranger-keeps-replicas-apart.md) is in what a dial sends | Yes. The flood is the same, and the peer must also prove its key. The test of a listed address still sends no token, and a member without one is still an expected failure |
| `on_a_quiet_ledger_a_neighbour_cannot_see…` is an ordinary test. It compared three siblings with one pattern, and now demands the same changes in the whole path for six requests | Yes. It would have passed with any other layout of the tree, whatever that leaked | Stricter |
| The other tests in `privacy.rs` watch the victim's leaf through a proof of the victim's second account | The spy's own proof no longer shows that leaf, so they could not have failed | Yes. They see the same hash, and their demands are the same |
| `a_lease_hands_a_client_number_on…` expects number 3 for the second payment. The stand-in ledger of `test_forgetting.py` answers look-ups, and `test_a_logbook_keeps_every_number…` uses it in place of a mock | They follow [W3](bug-W3-two-holders.md) | Yes. The number is still exact, and no other assertion moved |
| Two tests in `test_forgetting.py` have the recovery strike while a binding is on its way | A logbook now [looks before it binds](bug-U1-logbook-after-a-recovery.md), so an earlier recovery leaves no stray binding to test with | Yes. Both assert the order of the ledger's requests. In the test of U2 each of two calls must now be refused, where one sufficed |
| `test_a_payment_that_outlives_its_binding…` is an ordinary test, and its stand-in ledger has timelines | The fix is [a fence at the gateway](bug-W3-two-holders.md#a-payment-that-outlived-its-binding) | Stricter, with a second moment for the recovery. The stand-in now plays the server's half of the fix, so only `payment_outlives_its_binding.py` shows that on real replicas |
| The proxies of `test_missing_history.py` get a certificate of their own from the cluster's authority | Yes. They posed as replicas with `tls.key` alone, which is [S2](bug-S2-tls-key-alone.md) | Yes. No assertion moved |
| The settings' tests and the API's fuzz target give their replica a sealed `tls.key`. The cases have other default ports, and print the logs if a bootstrap hangs | A start [refuses any other key](bug-U5-unsealed-tls-key.md) | Yes. No assertion or limit moved |
| `old_logbook_hides_payment` is back, and waits until its replica has really stopped | Yes. The payment could slip through before the signal took effect | Stricter. It also demands that the payment is in flight |
| `tls_key_alone_issues_money` is back, and speaks the present wire | Yes. It could no longer fail | Stricter. The missing proof of the signing key must be why it is turned away |
| The other expected failures that became ordinary tests | No. The system was fixed | Yes. They lost their marker and nothing else, except that `the_feed_command_starts_where_the_history_does` demands more |
| The tests of Y6 and V5 are expected to fail again | No. Their fixes did more harm than the bugs, and were undone | Yes. Their assertions are unchanged, and the tests of that harm (R1 to R3) are ordinary ones |

### Later

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| The storm also records what the Python client sends through `_submit_in` | Yes. A logbook now sends by that method, so its requests were missing from the record, and the check called them never sent | Yes. No rule changed. Checked by reading |
| `an_idle_connection_is_charged_for_the_most_frames…` also ends when five connections in a row are refused for the member's memory, and fails after 200 rounds | Yes. Once the idle connections left room for a read but none for another connection, which is what the test is to show, and it looped for ten minutes until it was killed | Yes. The first connection fitted, so only a charge for the idle ones can keep later ones out. The limit of 256 MiB is unchanged. Checked by reading, and then tightened as the reviewer asked |
| Five assertions about a copy of a Rust logbook that has lost expect `Error::Logbook` with the text of `Behind`, where they expected `Conflict` | Yes. They demanded the [wrong answer](bug-W3-two-holders.md#a-conflict-that-was-none) | Each still demands one exact error. Reviewed by reading. `Conflict` was true of a new name, but false of one that the other copy had paid, and the client cannot tell which |
| `test_a_payment_that_the_application_sends_itself…` demands that `Logbook.seq` is refused and writes nothing, and that the logbook has no other public way to a number. The application then uses `submit`, and meets the same recovery | It used a call that is [withdrawn](bug-W3-two-holders.md#a-payment-that-the-application-sent-itself) | Its last assertion, that the invoice is paid once, is unchanged. Reviewed and run. The recovery still comes between the binding and the payment, and it fails if `seq` gives out a number again |
| Eight other uses of `Logbook.seq` in the Python tests, and one in `old_logbook_hides_payment`, call `_bind`, which is the first half of `submit` | Likewise | It does what `seq` did, and no assertion moved. Reviewed: `_bind` makes the same two calls. The case and `test_client.py` were only read |
| The tests of the logbook's heading expect version 4 with its stamp, and refuse version 3. `test_a_sole_holder_sends_again…` expects the timeline's mark before the bindings, and the stand-in ledger has a cluster id | They follow the [new format](bug-W3-two-holders.md#a-copy-that-was-idle-until-past-retention) | The heading and the order of requests are still exact. Reviewed: the order fails if no mark is sent |
| `a_thousand_restores_of_one_backup…` is an ordinary test, and draws from a seeded generator. `a_cursor_outlasts_just_those_restores…` no longer restores again when two tags meet. Other tests use the type `Cursor`, and read its index from JSON as a string | They follow [X4](bug-X4-cursor-after-restore.md#a-tag-that-was-too-short). With fresh draws the first would fail once in 17,000 runs | Yes, by reading. The number of restores and the assertion are the same, and the test without its loop is stricter |
| The proxies of `test_missing_history.py` have a certificate for `*.replica-N.kestrel`, and `test_stream.py` gives its link a name where it gave an id | They follow [S6](bug-S6-admitted-exposures.md#floods). No assertion moved | Yes. Reviewed and run. `test_flood.py` fails if the client asks for the plain name |
| The simulator's oracle accepts `too old` for a number in a gap of the replica that answers, if every other replica has given up all of that gap. `gap_that_every_peer_let_expire_stays_open.py` is still expected to fail, and demands that answer where it demanded `history_missing` | They follow [Y6](bug-Y6-gap-that-every-peer-let-expire.md). The oracle knew only of floors, and its rule for all other reads is unchanged | Reviewed with planted bugs. The old oracle was wrong to demand a floor: it fails 4 of 2,500 seeds. With one replica that keeps everything it fails 25 of 4,000, and there no running replica held any block of the gap. The new oracle catches a search that stops at the gap, a number called unused, a wrong height, and a peer that is not waited for. No seed that was tried showed a floor inside the gap, so [a test of its own](bug-Y6-gap-that-every-peer-let-expire.md#test) does. The case is as strict |
| `test_a_deposed_leaders_log_that_passes…` lets the deposed leader order only those requests whose fence names a height that it has, and the stand-in ledger tells heights. It fails if both of the invoice's numbers are used, and has a third case | Yes. It set up the harmful log directly, so a fix that prevents that log could not pass | The old assertion, that number 2 is unused, would forbid the one payment that is now right. All three cases fail if the logbook names no height. Reviewed and run: as strict, since the invoice's two numbers are 1 and 2 |
| The storm passes on the new argument of `_submit_in`, and the tests' batches and requests have the new fields, as zero | They follow [W3](bug-W3-two-holders.md) and [B1](bug-B1-retired-logbook-has-no-fence.md) | No assertion moved. Reviewed by reading |
| `a_wait_for_the_oldest_block_ages_nothing_that_comes_in_time` compares the field `time` of what `History::clock` returns | No. The result now also says [where the clock began](bug-B2-one-peers-clock-ages-history.md) | Yes. It is the same comparison, with the same bound. Checked by reading and running |
| Two tests of the wait for a missing oldest block expect the gap to go one second later, and one of them holds blocks 30 to 99 where it held only block 30 | Yes. An age must exceed the retention, as for any block, and the newest block's time must now [agree](bug-V5-hole-stops-retention-by-age.md) | Yes. Each still demands the exact second. Checked by reading |
| `an_abandoned_batch_is_kept_if_it_was_sent_again…` demands that the leader changes, where it first demanded that the abandoned batch is answered | Yes. A gateway rightly drops that batch once there is a new leader, as it did on each of 12 seeds | It still fails with a single range in place of the set. It would also pass if no successor were elected, though one was on all 12. Checked by running |
| `test_a_payment_that_is_kept_without_its_mark…` uses the same deposed leader and the same assertion as `test_a_deposed_leaders_log…`. `test_the_late_answer…` passes on the fence's height | Yes, the first, for the same reason | The first fails if the logbook names no height. Reviewed and run. The second still fails without the fix for C7 |
| The tests of the logbook's heading and stamp, three in Rust and two in Python, have the stamp's earlier sum too | They follow [C5](bug-C5-mark-that-was-never-sent.md) | The heading is still exact, and both clients demand the same stamp. Reviewed by reading: as strict. The two pinned stamps have different sums, so they also fix their order |
| The storm's judge accepts that a logbook's batch is told "the cluster has been recovered since the batch's timeline" | Yes. Seed 5200 had a binding in flight across a recovery. That answer is documented and was true, but the judge had no rule for it | Only if a recovery overlaps that very call. A doctored record without one fails. Reviewed, and run on made-up calls: a recovery that ends before the call or begins after it excuses nothing. But the rule does not ask whose batch it is, so during a recovery it would also excuse that refusal of a shipped client's plain batch, which names no timeline |
| Three tests of B2 give the rebuilt replica a retention of 70 s, where it had 10 s | Yes. Their guess had run for 31 s, so the blocks were truly past retention ([I6](bug-I6-rebuild-fetches-past-retention.md)) | Reviewed and run: as strict. All three fail without the check of B2, and also if a guess is taken after half of the retention |
| `a_new_key_is_not_the_one_whose_revocation_was_lost` writes the cluster and the timeline into its mark | It follows [C11](bug-C11-mark-outlasts-a-revocation-elsewhere.md) | Reviewed by reading: no assertion moved |
| The storm's judge excuses that refusal only for the logbook's client number | Yes. It excused any batch of the shipped client | Reviewed, and run on made-up calls: stricter. The refusal is excused only for that client number, and only if a recovery overlaps the call |
| `a_members_reads_take_little_of_the_execution_thread` spares one follower, and allows the others 0.1 cores more than that one takes. It allowed 0.2 in all | Yes. It counted the honest load, whose cost [depends on the machine](bug-T6-reads-on-the-execution-thread.md) | Reviewed and run: the old test was wrong. The new one is stricter where the honest load takes under 0.1 cores, and weaker above that. See [below](#the-review-of-t6s-test) |
| `statement_with_two_starts_is_too_old.py` also asks with a cursor, and with a time that is the later bound. Its first question names a last height | No. It needs a second payment for the cursor | Reviewed and run: stricter. Both questions are too old without the fix, and the old script holds with it |
| `the_blocks_below_one_that_is_lost_everywhere_can_be_backed_up` loses the tenth payment's block only if every replica holds certificates for the two before it. Otherwise it takes a later one, or a new cluster | Yes. It assumed those certificates, which a replica that lagged lacks. The fault that this also showed has [a test of its own](bug-T10-backup-takes-one-replicas-certificates.md) | Reviewed: as strict, together with T10's test, which fails without the fix. No assertion, limit or payment changed, and only the set-up is repeated. The old test was partly right, since it found T10. But its last step needs a second certificate, which nothing promises |
| `a_wrong_verdict_is_noticed_below_every_state_that_retention_has_left` is no longer expected to fail, and opens the history with `spares_blocks`, as a start does | It follows [W11](bug-W11-rollback-past-a-snapshot.md) | Reviewed and run: as strict. It fails if nothing is spared, the refusal names block 27, and a sound block 27 passes. Two new expected failures show the cases in which nothing can be spared |
| `without_its_history_a_sole_logbook_goes_on_if_its_mark_was_never_recorded` allows the member four ranges, where it allowed one | It follows [M3](bug-M3-star-against-a-binding.md). The opening now needs a range for its pledge before it writes the stamp. Three are in use, so the mark is still over bound | Reviewed and run: as strict. It still fails without the fix of [C5](bug-C5-mark-that-was-never-sent.md). The opening still waits 4 s after the stamp, and with five ranges it does not |
| After a long pause, a simulated machine that comes back from a power cut resets the connections on which it had sent no response | Yes, for the Rust client, which is the one that it runs. [A real kernel does so](bug-E6-simulator-had-no-resets.md), and no later: the real client dialled again within 3 s in all of 12 cuts. **The Python client [does stall there](bug-E6-first-ping-outlives-a-power-cut.md)** | **Nearly; tightened.** Resets came after pauses of 5 and 12 s too, which need none. They now come only after a pause that outlasts the oracle's patience of 15 s. On `long-pause` seeds 0 to 249, a client that never hangs up fails 34 with the old model, 33 with the first new one, and the same 34 now |
| The simulator's oracle lets retention lag on a replica that was paused with a reading of the wall clock in its archive's queue, for as long again as the pause | Yes. [It rejected true answers](bug-L4-retention-lags-after-a-pause.md). Promise 4 says `too old` "unless another replica may keep more", and `docs/backup.md` already had the clock count only while the replica runs, so naming the pause weakens no promise. Two sentences that left the lag out, even after a restart, now name it | **It was not; tightened.** The run ended while the lag was still allowed, so nothing checked that it ends. Of 400 runs with a stalled archive, a clock that stops for good once it lags failed 140 with the old oracle, and 18 with the first new one. The lag is now allowed only after a pause of over 15 s, and the run goes on until it must be over. Those 140 fail again, and 5 more. The sound system fails none, where it failed 24 |
| `clock_that_is_behind_erases_new_history` waits until retention has taken a payment that is three days old, and for 3 s more. Then every replica must give the new payment's receipt. It waited 60 s for all three to lose it | No, but it took a minute once [Q6](bug-Q6-clock-behind-ages-new-blocks.md) was fixed, and passed if one replica kept the receipt or retention never ran | Reviewed and run: stricter in what it demands. It failed 6 of 6 runs with the fix undone, on a crowded machine. It would miss a deletion that came over 3 s late, which the tests in `early_stamps.rs` would not |
| `each_mistake_names_its_key_and_its_mend` no longer loads a `witness_dir` below a file, and loads a `data_dir` below a device | Yes. That check was [G5](bug-G5-stray-file-stops-recover.md) | Reviewed: a real start still refuses such a `witness_dir` by name, with 78. That was run by hand, and the change put no test in its place |
| `left_out_history_is_not_served…` and `the_old_clusters_history_does_not_replace…` wait, after their pause, until each replica has answered or ended | Yes. They took [a slow refusal](bug-T11-slow-refusal.md) for a crash | Reviewed and run: stricter, since an exit must now have the code 78. The admin port does open only after the start's checks. With `Lineage::check` ignored, the second test never passes, but hangs. The first passes, because the scrub mends the history before it reads. The change did not cause that, but the test does not guard the refusal |
| `disks_are_repaired_replaced_and_moved…` goes on paying until there is a snapshot to damage or to move | Yes. [There might be none](bug-T12-no-snapshot-to-damage.md) | Reviewed by reading, and run once: as strict. No assertion or fault changed, and the extra payments must survive too. A draft does not count as a snapshot, and a replica that saves none still fails the test |
| `joiner_honours_the_key_of_an_earlier_closing.py` waits until the survivor no longer leads | Yes. It had the race of [T2](bug-T2-recover-races-the-leader.md) | Reviewed and run: as strict. It finds its bug with the fix of [F1](bug-F1-joiner-keeps-an-older-closing.md) undone. The race keeps a test of its own |
| The tests in `crates/server/src/peers/tests.rs` take only ports that are free for UDP too | Yes. [A replica might have no paths](bug-T13-port-taken-for-udp.md) | Reviewed by reading: as strict. No assertion changed. Another process can still take the port before the replica binds it, but only in that moment |
| `an_idle_connection_is_charged_for_the_most_frames…` waits for the count of refusals after a round that fails | Yes. [That count is published more rarely than it looked](bug-T15-count-that-comes-late.md) | Reviewed and run: as strict. If unsent frames are not charged, it fails after 9 connections, at 273 MiB. It still demands five refused rounds in a row, each with a rise of the count. A refusal in an earlier round can supply only the first rise |
| The planted bugs `deletes-before-floor`, `last-segment-offered` and `no-retention-at-start` were made anew | No. The code around them changed | Reviewed by reading: each plants the same fault |
| The stand-in ledger of `test_pledges.py` has a feed | No. The fix for [M3](bug-M3-star-against-a-binding.md#a-retirement-hid-the-pledge) reads it | Reviewed and run: as strict. No assertion moved, and 13 tests of that file fail if the feed is not read |
| `a_binding_that_only_some_replicas_call_too_old_lets_one_copy_go_on` goes on with a retirement. The active copy writes the name `invoice` before the recovery | No. A retired logbook takes no new name | Reviewed and run: stricter. The active copy would give `invoice` the same number as before, and the new part fails if the feed is not read |
| `a_start_that_applies_a_retention_frees_the_spared_blocks_too` now runs on a disk that is at its quota | It stood for that case with a disk that had room, where a start now spares the blocks ([W11](bug-W11-rollback-past-a-snapshot.md)). Its assertions are the same | Reviewed and run: as strict at a quota, where it fails without the probe, and if the start spares in spite of the probe. The old test was not wrong, but its rule has changed on purpose. Under a quota with over 1 MiB left, a replica may now stop once before the files go, which `a_worker_that_reaches_a_quota_removes_the_spared_files` covers |
| `assert_stalled`, in the tests of bootstrapping, gives a replica 10 s to state its reason, where it looked once | Yes. [A replica counts only the peers that it hears](bug-T16-readiness-in-a-silence.md). With its peer paused, one truly said `not yet trusted` | Reviewed and run: as strict, except for those 10 s. It fails if `/readyz` never gives the reason, gives another or answers 200, and if the notice is never logged. A reason that was given in only one answer of ten passed, so the test now demands it five times in a row, and that fails too |
| `a_wrong_guess_is_never_shown_and_is_undone` begins again with a new cluster if the replica that it cuts off did not lead, or its term has risen. It fails after five clusters | Yes. [A leader may hand over at any time](bug-T17-lead-moves-before-the-cut.md), and the minority then has nobody to order a guess | Reviewed and run: as strict. No assertion or limit changed, and a failed assertion is never retried. It fails with `speculative-read.patch`, with `rollback-keeps-numbers.patch`, and with replicas that do not speculate. A cluster that is given up skips the checks of the rollback, but the test passes only once another has met them |
| `python_dial_through_a_proxy_outlives_a_power_cut` and `refused_batches_use_the_execution_thread` are no longer expected to fail. `check/cases/cluster.py` gains a `Proxy` | No. They follow the fixes for [E6](bug-E6-dial-outlives-a-power-cut.md) and [Q10](bug-Q10-valid-refused-batches-use-execution.md) | Reviewed and run: stricter. Neither script changed, and each finds its bug in the code of c2407c0 and holds now. Nothing that `cluster.py` already had was changed |
| `python-logbook-skips-fsync.patch` and `last-segment-offered.patch` each have a new line of context | No. The code around them changed | Reviewed: each plants the same bug. The first was run, and its test still fails |
| `young_blocks_are_offered_after_reads_of_them_have_failed_for_a_while` is an ordinary test. `random_ages.rs` checks the offers in every history, and lets less than one segment of young blocks be left out, where it let two. Q12's test builds the same chain with a shared function, and the planted bug `last-segment-offered` was made anew | No. They follow [F8](bug-F8-undated-segments-not-offered.md) | Reviewed and run: stricter. The new limit implies the old one, for the same seeds, and Q12's chain is the same. Tests fail if no opening is read, if a failed read is final, and with `last-segment-offered.patch` |
| `an_old_segment_is_offered_only_until_it_can_be_read` runs the scrub once the reads work again, as each tick of a replica does | Yes. It demanded that retention itself repeats a failed read, which was [a stall](bug-F8-undated-segments-not-offered.md#a-second-engineers-attack) | Reviewed by reading: as strict. The assertions are the same, and the scrub runs only after a read has failed. Its author saw it fail if no opening is read, and if a failed read is final |
| `left_out_history_is_not_served…` and `the_old_clusters_history_does_not_replace…` demand that each replica exits with 78, gives the reason, and leaves its history as it was. They no longer pause first | Yes. They also accepted a replica that served the right history, although the guide promises [the refusal](bug-T11-slow-refusal.md#neither-test-guarded-the-refusal) | Stricter: of the two outcomes that passed, one is left. With the result of `Lineage::check` ignored, both now fail within 8 s. Before, one passed and the other failed after two minutes. Reviewed and run: the old tests were weak, the new ones are stricter, and the outcome does not depend on timing. The old cluster's file is refused by its head, and the left-out file by any one of some 300 blocks, before the history or a port is opened. Both passed 39 of 39 runs, six of them three at a time on one core, and failed both runs with the check ignored. The left-out file is also refused if it replaces a sealed segment, lies beside an unfinished index, or is cut short |
| The storm's judge accepts "no replica has reached that height" of a token or a receipt's place that a recovery made void ([T18](bug-T18-judge-rejects-a-void-token.md)) | Yes. All 21 reads named heights 1,281 to 1,283, when the recovery had kept 1,221 and nobody had been told of more than 1,262 since. Three were attempts inside the Python client, which then read again and gave the application a true answer. Had the error reached the application, its process would have crashed and failed the check | Yes, after a review tightened it. It had excused that text under any status code, and a height that a later recovery kept if an earlier one kept less. The record that failed holds under the tighter rule, and each of the five doctored refusals was rejected when applied to it. No new storm was run for the review |

## The review of T6's test

The same runs, on a crowded machine, were judged by both rules. The honest load took 0.03 to 0.09 cores.

| A look is charged | The attacker's share | The old rule fails | The new rule fails |
|---|---|---|---|
| As it is now | 0.022 to 0.038 | 0 of 5 | 0 of 5 |
| Without the 10 µs | 0.020 to 0.044 | 0 of 5 | 0 of 5 |
| Five times, without the 10 µs | 0.056 to 0.071 | 0 of 5 | 0 of 5 |
| Once, without the 10 µs | 0.124 to 0.137 | 1 of 5 | 5 of 5 |
| Not at all | 0.133 to 0.176 | 4 of 5 | 5 of 5 |

The old rule missed a defence that was gone, and the new one did not. But the old one once caught the third row, with a dearer honest load, and the new one cannot: its limit is twice the promised twentieth.
The test of the 10 µs passes a weight of its own, so nothing now holds `LOOK_WEIGHT` to that promise. A unit test that `MEMBER_CORES / LOOK_WEIGHT` is at most 0.05 would, on any machine.

The new rule also subtracts any work that reads make every replica do, such as a block for each. To be as strict there, the test should check that the attack's reads write nothing.
Neither rule checks that the attacker was served at all. The new one no longer notices that execution as a whole has become dearer, which was never its claim.

All three were then added: the build fails if `MEMBER_CORES / LOOK_WEIGHT` is over 0.05, `reads_with_a_token_add_no_blocks` makes the attack's read on an idle replica, and the test demands that the attacker was served.

## The retention clock and the agreed time

`ArchiveJob::AgeUntil` has [a second field](bug-L4-wrong-clocks.md#retention-under-clocks-that-are-ahead). Tests that build the job pass `None`. The functions `least_age_under_clocks_that_are_ahead` and
`kept_under_clocks_that_are_behind` drive a history without a replica, and now also tell it the agreed time, as a replica does. No assertion, limit or expected message has changed.

Reviewed and run: as strict. Each function gives the lead that the history used to work out itself, and both of their tests fail if the last lead is kept in place of the least. Tests that pass `None` no longer reach that limit,
but the new ones do: one fails if the replica sends no lead, and another if it takes the lead from its own wall clock.

## A header covers its block's bytes

[F10](bug-F10-holds-from-under-no-hash.md) changed `requests_root` and raised the versions of four files and of the wire. The golden files, the receipts' vectors, the two hashes in `the_format_is_pinned` and the pinned greeting were renewed.
The history's model passes its block's bytes to the tree. The fuzzer's check of backups is stricter, since it also compares each block's bytes. `forged_holds_from_passes_an_audit.py` is unchanged, and is now expected to hold.

Reviewed and run: as strict or stricter, and no assertion was removed. In the vectors and the golden receipts only hashes and signatures changed. The golden reports also gained the field `only_key`, which is no part of this fix.
`forged_holds_from_passes_an_audit.py` finds its bug in the build before the fix, and holds now. `a_header_commits_to_every_byte_of_its_block` fails if the leaf leaves out the block's hash. The golden tests, the history's model and the fuzzer were not run for this review.
