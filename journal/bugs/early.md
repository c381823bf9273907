# Early bugs

What the simulator, chaos, the fuzzers and the tests found.

## Found by the simulator

| Symptom | Cause | Fix |
|---|---|---|
| A bare majority on a wide network never elected a leader, with the production timers (19 of the first 2,000 seeds stalled, on this or the next row). | Two candidates stood within one network delay of each other and split the vote. Their timers were fixed, so they did the same in every later term. | A pre-candidate withdraws for a better one, and a failed candidate waits a random extra (`elect.rs`). |
| A connected majority stalled for good behind a leader that could reach only part of it. | The leader's followers included a suspect, or one that could not vote. They were enough to keep it in office and to block other elections, but not to certify. | Only trusted followers keep a leader in office, and one that finalises nothing for 2 s while a replica is out of its reach steps down. |
| A leader whose history disk had stalled cut no more blocks, and stayed leader. | Its backlog stopped it from cutting, but only execution and the log counted as slowness. | Any backlog counts. |
| A rebuilt replica stayed suspect for ever. | Retention had dropped blocks that followed the newest snapshot, so no snapshot and no history led to the present. | Retention spares every block above the newest snapshot. |
| Two rebuilt replicas told retries `history missing` instead of `too old`, and kept asking each other for the blocks. | Each would give up a gap only once all its peers had, the other one included. | A peer says when it lacks a block. A gap is given up when one peer has expired it and no other holds it. |
| A cluster of one gave two different blocks the same term and height. Neither had been acknowledged. | It wins an election before its term is durable, and after a crash won the same term again. | It neither announces itself nor cuts a block before the term is durable. |
| The `ordered` and `serial` pipelines stalled after one lost message. | Their followers wait for the commit index, which heartbeats do not carry. | In those pipelines the leader repeats it with each heartbeat. |
| After a power loss two final blocks were missing from the history for good. In a blackout of all replicas, their outcomes and receipts could have been lost. | The archive had lagged behind two snapshots. The second pushed off the shelf the one from which a boot would have replayed those blocks. | No snapshot is begun until the history is durable up to the last, and a boot syncs what it replayed. |
| A replica that had caught up stayed a few blocks short of final while the cluster was idle. | Its bounded store of certificates dropped the highest to make room, and pulses bring only higher ones. | The second highest is dropped. |
| Millions of appends in a fraction of a second, on a link that reorders and repeats. | The leader started over at every rejection, stale ones too, and sent everything again, which drew more rejections. | It overrides raft-rs only for a follower that has matched nothing yet. |
| **A replica that had lost blocks it had signed for was trusted on its witness.** | The first segment of its log was gone, and the second held no block. That looked like a compacted log with nothing in it. | Compaction always leaves a block, so such a log has gone back. |
| Linearizable reads never succeeded while writes did, slowly. | A read gave up after 2 s, and its barrier was queued behind more than 2 s of writes. | It waits for as long as its gateway's parcels keep becoming final. |
| One leader with its clock hours ahead expired every hold, put the history past its retention by age, and then froze the ledger's time for those hours. (Found by reading; then made a check, which 7 of 200 seeds failed.) | A block's time was its leader's clock, and never goes back. | Pulses carry wall clocks, and a block's time stays within a second of what a majority's have reached. |
| A follower with a perfect link pulled what it had missed, fell out of Raft again half a second later, and so on for ever, while the cluster crawled along on a follower with a bad one. | Blocks that were not final counted against the leader's memory for final ones. With the window full it kept none, and a follower is always a round trip behind when it returns. | Blocks that a live follower lacks get a window's worth of room besides. |
| On a link that reorders, a follower gained a block or two in each round trip, and with a full window never got to the end (3 of 48,000 seeds). | Raft rejects an append that overtakes its parent, and the leader sends everything again. | The follower keeps such appends, up to 4 MiB, until they fit (`order/early.rs`). |
| A replica that was pulling blocks fell ever further behind (2 of 48,000 seeds). | A pull brought one message in each round trip, however much the cluster added in that time. | A message stretches, up to sixfold, to span half a second of the log. |

## Found in the server

| Symptom | Cause | Fix | Found by |
|---|---|---|---|
| A read with a token could have seen a state older than the token. Never observed. | A round's jobs were queued for one worker after another, so the archive could report a height before execution had been told to make it final. | All workers get a round's jobs at one instant. | Reading the API's assumptions against the server's code |
| The console could not look up a receipt. | The wildcard of the route that led to the API reached it as an unknown parameter. | The API is the console's fallback, not a route. | `tests/operating` |
| The first overload of a replica's life was invisible to its alarm. | The counter did not exist until it was above zero. | It is exported from the start. | The test that every alert's metrics are exported |
| `kestrel status` called a working cluster stalled, and exited with 1. | It looked once, in the middle of an election. | Only a stall that lasts three seconds is called one. | `tests/operating` on two cores |

## Found in the client

| Symptom | Cause | Fix | Found by |
|---|---|---|---|
| When a replica failed, clients of healthy ones failed over too; and 900 new clients on one thread never connected. | TLS defaulted to P-384, and every client dialled every replica at once. | P-256 and X25519, one spare dialled at a time, and timeouts that double. See [client-failover.md](../decisions/client-failover.md). | The benchmark's count of failovers |
| With that fix, getting past three paused replicas took more than half a second. | The last usable replica had to be given up before the far ones were dialled. | They are dialled once it misses a keep-alive. | The route's tests in virtual time |
| 900 idle clients held 5,800 connections instead of 1,800. | Pongs that were read at one moment measured alike, and every replica tied for second nearest was kept. | The id breaks ties. | Counting file descriptors |

## Found by the tests on real processes

| Symptom | Cause | Fix |
|---|---|---|
| `three_of_seven_acknowledge_nothing_and_four_do` got an answer with four replicas paused, once, at a load of 97 on 32 cores. | In the harness. SIGSTOP stops one thread, which stops the others when it gets a core. That took up to 6 ms in 200 trials on the same busy machine: time enough to vote. | `Cluster::pause` waits until the kernel reports the whole process stopped. The test is unchanged. |

## Found by chaos

| Symptom | Cause | Fix |
|---|---|---|
| **After a long outage with members who retried, retries waited 95 s and the backlog did not clear** (`chaos --seed 1 --seconds 90 --faults hunt`). The archive thread stayed at 100% with every replica well and connected. | The history's index named every block that mentioned a number, repeats too, and a search goes from the newest back. The k-th retry therefore decoded k blocks, until searches outlasted the members' timeouts and each timeout brought a costlier retry. | Only the request that used up a number is indexed (`repeats_of_a_number_add_no_block_to_search`). |

## Found by the storage tests and the fuzzers

| Symptom | Cause | Fix |
|---|---|---|
| After a power loss, a final block was missing from the middle of the history (a test that crashes at every disk operation). | Booting compared the snapshot with where the history *ended*. Unsynced writes can be lost in any order, so the history can end high and still have a hole. | Booting starts from the older snapshot if the history has any gap that the log can fill. |
| One append from a peer panicked a follower inside raft-rs (libFuzzer, `replica`). No correct leader sends it. | raft-rs gives every height beyond the log term 0, so a parent of term 0 matched anywhere, and the commit index passed the log's end. | Such an append is dropped. |
| A certificate at the greatest height overflowed (seeded mutations, `replica`). It needs a majority's signatures. | Adding one to a height from the network. | Nothing is added. |
| A pulse that claims 2^64 requests in flight overflowed the throttle (seeded mutations, `replica`). No correct peer sends it. | Multiplying a number from the network. | It is divided first. |

## Found in the public API

| Symptom | Cause | Fix | Found by |
|---|---|---|---|
| Forty connections without a key took a replica to 605 MB, and 4,096 were allowed. | Connections and message sizes were bounded, but not the calls that a connection leaves half sent. | Every call is counted until its response has left; strangers share 4,096 seats and push out each other (`server/src/api.rs`). | Adding up the bounds, then `strangers_who_stall_their_calls_push_out_only_each_other` |
| A replica that was cut off showed a revoked key its old state and history for as long as the cut lasted. | A read at a token checked its key against a state of any age. | [Ten seconds at most](../decisions/revocation.md). | The independent check's author, from the documents |

## Found by the simulator once its deadline was restored

| Symptom | Cause | Fix |
|---|---|---|
| With 64-byte blocks, a cluster was not back within 30 s of a blackout (one seed in 20,000). | A roll call copied the best log at one block's worth a round trip. | A quarter of the window a round trip. |
| A follower went from snapshot to Raft and back for ever (one seed in 100,000, with a leader that retains 2 KiB). | It went back to Raft straight from the snapshot if that was under 256 blocks old, but the leader retains by bytes too. At a million a second, 256 blocks are more than it retains in production. | After a snapshot it pulls what became final meanwhile, and "near" is at most half a second of blocks. |

## Found by the independent check

| Symptom | Cause | Fix |
|---|---|---|
| An account's owner could not fetch the receipt for its opening, freezing, overdraft or closing, which the contract promises. | Of the operator's commands, only an issue counted as naming an account. | All that name one count. |
| The documents said that a link of more than 16 transfers is refused and uses up its number. The gateway rejects its whole batch, and records nothing. | The text described the ledger's rule, which such a link never reaches. | The text. |

## Found by a second engineer's reading

Each was first made a failing test.

| Symptom | Cause | Fix |
|---|---|---|
| **Two equal `kestrel transfer` commands could both be told "settled" of one payment.** | The first ended in `unknown`, or was interrupted, with its request still on its way. The second inherited its client number, was offered the same sequence number, and settled. Repeating the first, as advised, then found that outcome. | A client number is withheld from later commands while a request under it is in doubt. |
| One member that replayed old numbers got every other member's retries answered `history missing`, at as many replicas as it liked. Retries are what a failover consists of. | The search for first outcomes had one queue and one bound for all, and a batch leaves the gateway's own fair bound before it gets there. | Members take turns, and none may hold more than it leaves free. The bound is in bytes. |
| The same member could keep the archive from appending for 1,024 block decodes at a time, and reads wait for appends. | A slice of searching was 32 turns of 32 steps. | It ends with the turn that brings it to 64 steps. |
| One member, or a stolen key even after its revocation, could hold every connection of a replica. | A connection that had shown a good key counted against no bound but the port's. | A member has 1,024, and one more closes its oldest. |
| One member could stop every replica's execution for a second at a time. | A block released all holds that had expired, and a member may have half a million. | [256 of each member's](../decisions/neighbours.md) a block. |
| One member's reads took the p99 of its site's transfers from 110 to 782 ms. | It could fill the execution worker's queue, with reads of 2.7 ms each. | [Turns, and a cheaper read](../decisions/neighbours.md). |
| A Python batch over 512 KiB was retried until its deadline, ended as `Unknown`, and had every replica marked unreachable for the client's other threads. | gRPC refuses it with no Kestrel problem attached, which the client took for a dead replica. | It is `Invalid` at once. |

## Found by a third reading, and by following the documents on a new machine

Each was first made a failing test.

| Symptom | Cause | Fix |
|---|---|---|
| **No backup could be taken** of replicas started as `kestrel start --config replica.toml`. It waited until its deadline. | The genesis's directory was worked out in two places, and only one knew that a bare file name has an empty parent. | Paths are absolute once the settings are read, and there is one place. |
| **`kestrel verify` called a receipt valid that had two `amount`s**, of which another program might read the forged one. The HTTP API and Python's `from_json` took such text too. | The JSON parsers keep the last of a repeated name. | A repeated name is an error. |
| A Rust `Feed` that was asked again after a page that it could not decode went on with the next page. | The page had been taken from the stream. | The stream is opened again at the cursor. |
| `member add`, `member keys add` and `hold confirm`, repeated under the number that they had printed, ended in a conflict or added a second key. | Each built its request from the present state, which the first attempt had changed. | They first ask what the number was used for. |
| `kestrel status` called a stopped cluster healthy. | Another on the same machine had taken its ports, and nothing compared the two ids. | It compares them. |
| A second `kestrel dev` in one directory left `replica.pid` files of dead processes. | It wrote them before its replicas found their directories locked. | It locks the directory first. |
| A read that a replica kept refusing ended as "has not answered". | The deadline fell in the next attempt, whose silence replaced the reason. | The reason is kept. |

The systemd unit was run then for the first time, under systemd 252 in a container, by the steps of
[operating](../../docs/deployment.md#deploying): start, restart, a kill, a vouch, a rebuild, a backup, and bad settings, which must not
be retried. It needed no mending. Eight more restrictions took `systemd-analyze security`'s exposure from 2.6 to 1.5.

## Found by running the targets for overload and failure

| Symptom | Cause | Fix | Found by |
|---|---|---|---|
| Under a long flood the other members' p99 crept from 1.1 s to over 2 s. | Each gateway in turn learnt the others' queue as a delay that is no queue, and nothing lowered it again. | No such learning while blocks queue for execution, and what was learnt decays meanwhile. | The brake's scenario, which was the first to overload for over 10 s |
| With 900 members all overloading, a second of queue stayed inside the pipeline. | Nearly all counted as light beside a heaviest member with one whole batch in flight. | The bar falls while waits stay above twice the aim. | The same, with members by Zipf's law |
| **A surge of six seconds on two cores had not cleared after ten minutes.** 82 million requests had been ordered for 3 million transfers. | Clients left gateways at which they merely queued. Their repeats were not counted once final, overflowed the search of the history, and were told to go elsewhere again. | [Lanes](../decisions/lanes.md): repeats count until they are answered, and a client stays while its gateway answers anybody. | `bench --cores 2 --surge` |
| The same surge from a faster load generator kept up 600 failovers a second. | Every gateway was too busy for its keep-alives, and each failover made one busier. | [Clients back off](../decisions/lanes.md#the-storms-second-form) after a false alarm, and merge what they send again. | The same, on a quiet machine |
| The lead wandered through badly placed sites. | One slow moment marked a leader as sluggish for 15 s. | It must last a second. | A rolling restart on a busy machine |
| A snapshot's fetch gave up although its sources were well. | Its timeout ran while it made room for the ledger. | It counts only the time that it waits. | Three slow replicas at peak |
| A stalled snapshot worker cost memory without bound. | Checkpoints queued for it, and each kept the old rows of all that changed. Ticks and peers' requests queued too, as they did for a stalled archive. | [Bounds on all three](../decisions/backpressure.md#queues-behind-a-stalled-worker). | Reading, for the same target |
| Each return of replica 1 held up every site for 100 ms. | The lead moved after 600 ms, to gain 2 ms. | [It waits until a move would have paid](../decisions/elections.md). | `kestrel-lab catchup` |

## Found on separate machines

None lost or changed an answer. The delay proxy hides the first four, since it has no congestion window; the simulator's links
have no bandwidth. The runs are in [separate machines](../measurements/separate-machines.md).

| Symptom | Cause | Fix |
|---|---|---|
| With only replicas 0, 4, 5 and 6 in touch at peak, nobody was elected in 15 s and 16 terms. | A voter sends its parcels along with its vote. They came to 8 MB, the ballot waited behind them on a link that had been idle, and the candidate timed out. Each new term sent them again. Late pulses also made sound leaders step down. | Pulses, heartbeats and ballots have a connection of their own (`a_ballot_passes_a_link_that_is_jammed`). |
| After a blackout, the lead changed seven times in 7 s. | Light members were never held back, so in an outage hundreds of them filled the pipeline. Each new leader got it all at once, lagged, and handed over. | What they put in flight together is bounded (`an_outage_does_not_let_light_members_pile_up_without_bound`). |
| The loss of three stalled the rest for 3.8 s, and a returning follower left Raft again up to five times. | raft-rs repeats a probe at every heartbeat until it is answered, and each was up to 1 MiB. It also resent what the follower had just pulled. | A probe carries one block, an append at most 64 KiB; a follower that returns is probed afresh, and waits two more round trips before it gives up. |
| The worst site's p99 was 180 to 192 ms, with a spike every ten seconds. | The machines' default was BBR, which then cuts its window to four packets for 200 ms. | Replicas ask for CUBIC on their sockets (`server/src/tcp.rs`). |
| With a bare majority, a partition's backlog took up to 15 s to clear. | The receive window of a link that had carried only votes was 60 KB. | It is [opened in advance](../decisions/tcp.md) (`a_widened_link_has_room_for_a_backlog_and_still_wakes_for_one_byte`). |
| With one packet in a thousand lost, waits grew without end at peak. | CUBIC, which was chosen to avoid BBR's spikes, cannot carry the load then. | [BBR, started anew](../decisions/tcp.md) before it pauses. Only a lossy network shows it. |
| A handover stalled everybody for a second. | Word to take over arrived after the leader had given up. | `the_lead_does_not_move_to_a_replica_whose_link_is_jammed` |
| With 10,000 members, a replica's death disturbed two sites for 5 s. | Every client that had lost a connection dialled at once, and kept dialling. | They [spread out](../decisions/client-failover.md) (`the_clients_of_a_dead_replica_do_not_all_shake_hands_at_once`). |
| A restart with 100 million accounts took 50 s. | Besides loading, it replayed 54,000 small blocks on one thread, because each was too small to share. | A long run of them is shared by stage. |
| After `chaos --seed 105 --seconds 90 --faults hunt` on one 8-core VM, 6,956 requests were still unanswered two minutes after the last fault. | Blocks that follow an outage are large and nearly all repeats, and only a few fitted the history's cache. Each retry decoded a whole block, timed out, and came again: the archive threads took 73% of the machine. | Retries have their own cache, of a block's first attempts alone. The same seed recovers in 0.9 s. `retries_read_a_block_of_repeats_once_even_if_few_such_blocks_fit_the_cache` fails if retries use the cache of whole blocks again. |


## Found by reviewing the leader's lanes

None lost or changed an answer. The figures are in virtual time, from [the scenarios](../../crates/sim/tests/scenarios/isolation.rs)
that failed first.

| Symptom | Cause | Fix |
|---|---|---|
| A flood of links of 16 made the others wait 747 ms. | A link counted as one request, so 32,000 transfers at each gateway passed as light. | It counts once for each transfer: 244 ms. |
| One member that flooded every gateway had the others' parcels dropped. | The leader's queue had one bound for all lanes, below what seven gateways hold together. | A lane may be as long as what is left, so the longest is full first. |
| A leader that had stepped down, or a candidate that had lost, reported a queue that grew for ever. Whenever it missed a leader's pulse it shrank its members' shares and slowed its beat. | It kept its lanes until the term changed. | It keeps them only while it leads or may win. |
| A linearizable read whose barrier was lost waited behind a flood. | The barrier was not sent again if any later parcel was out, even one in a heavy member's lane. | Only a later one in the shared lane replaces it. |
| A gateway that was cut off took all of 180,000 requests from 900 light members, to land on the next leader at once. | The bound on light members together, [a fix from separate machines](#found-on-separate-machines), had gone with the gateway's queue. | Once the shared lane holds half the budget, each member gets an equal part of that: 36,000. |
| During another's flood, a ping could earn an idle member a pause of up to 250 ms. Found by reading, and has no test. | The time since its last answer counted as a wait even when nothing was owed. | It counts only while something is. |
| A pulse with an absurd wait would have overflowed a sum. Likewise. | It was believed as it came. | It is believed up to a minute. |

## Round two

| What happened | Why | The fix |
|---|---|---|
| A payment was made twice by following the server's advice. | *Over bound* said "use the next number", while an earlier attempt waited at a paused gateway. The CLI also gave no advice after a revoked key, so running it again took a new number. | Every answer that is not final says to keep the number, and how to close a gap with a transfer of zero. |
| Two members capped everybody's ranges and holds, and a member that had used up its ranges was locked out for ever. | The pools were shared, and nothing freed a range. | [Limits of each member's own](../decisions/member-limits.md), and retiring clients. |
| Refused links filled every disk, and erased another member's feed. | Nothing bounded what a member added to the history over time. | [A rate and bytes of history](../decisions/member-limits.md#where-a-rate-is-kept) for each member, charged before ordering. |
| Any member could probe any account for free, and a payee could read its payers' refusals. | Other members' accounts were checked before the sender's funds, and every account that a request named could fetch its receipt. | [The order of the checks](../decisions/private-refusals.md). |
| With three replicas down and one clock an hour behind, a hold of 30 s was gone after 0.9 s. | Ledger time froze at the slow clock's, and jumped when a fifth replica returned. | [Bounds on the true time](../decisions/ledger-time.md). |
| Holds outlived their time by an hour. | The genesis took the time of the machine that ran `init`. | The genesis has time zero. |
| A power cut just after `init` could take the whole new directory. | It synced all that it had written, but not the directory above. | Every directory is made durably (`a_new_cluster_survives_a_power_cut_and_does_not_take_the_time_from_its_maker`). |
| Seed 11781: a healed majority still owed seven batches after 30 s. | One of its two gateways could reach the other but not the leader. It admitted batches and never answered one, and the other gateway's budget was too small for both. We had guessed that the next row was the cause, and it was not. | Such a gateway relays its parcels through a follower (`a_gateway_that_cannot_reach_the_leader_answers_what_it_has_admitted`). On the same schedule it then answers 168 batches, and all is paid in 24 s. |
| Seed 10967, with relaying: a gateway that was stuck catching up starved the healthy ones. | It never saw its relayed parcels final, and sent them for ever. The leader forgot a parcel once it was final, and so ordered each copy. | The rebuilt leader remembers how far it has received each gateway's batches (`a_relaying_gateway_that_never_sees_its_batch_final_has_it_ordered_once`). |
| A power cut just after a snapshot was fetched took final blocks out of the history. Found by reading. | The snapshot replaces the log, which stood in for what the history had not synced. | The history is synced before the snapshot goes on the shelf (`a_power_cut_after_a_fetch_loses_no_block_that_was_final_before_it`). |
| The first half second of a flood delayed bystanders by 100 to 300 ms more when each block grew by a few bytes. | The throttle counted a block's framing as work, so a slow executor looked fast under light load. | It counts only parcels. |
| After ten seconds of overload, a million transfers of the largest members were never answered, while the archive threads ran at 100%. | A repeat decoded and sorted the whole block of its first attempt, the cache held five such blocks, and a merged retry spans hundreds. That outlasted the client's timeout, so each gateway in turn was given the same work. | [A repeat reads only its own batch](../decisions/repeats.md), on a thread of its own (`a_repeat_reads_little_however_large_its_block`). |
| A release that changed a result called every replica diverged, and a good backup unsound. | Nothing named the rules under which a block had been executed. | [Versions of the rules](../decisions/versions.md), and golden files that fail on such a change. |
| An operation that a replica did not know vanished with the rest of its parcel. By reading, its gateway would then have answered with other requests' outcomes, or crashed. | `Block::open` did not say where it had stopped. | It does. The gateway answers the unread batch and forwards the rest again (the simulator's `batch_unread`). |
| The HTTP API answered 400 to `"rules": 7871.0`, which its own OpenAPI document allows. Found by Schemathesis. | A 32-bit field was read only from a number without a point. | Any whole number that fits is taken. |
| A stranger or one member took every replica past 4 GiB, and a few large reads or invalid batches held up everybody's transfers. | Calls were counted, but not their bytes or CPU time, and a stranger's calls not until its key had been looked at. | [Budgets](../decisions/budgets.md) (`crates/cli/tests/api/budgets.rs`, and the lab's attacks). |
| A made-up key added 200 KB/s to the history. | Its second look was a linearizable read. | It waits for the heartbeats instead (`a_made_up_key_adds_nothing_to_the_history`). |
| Bare connects to the peer port kept a restarted replica out. | They evicted its handshakes from 256 shared slots in 45 ms. | Silent sockets wait apart. |
| A reference could run as a formula after a space or a semicolon, and could command a terminal through CSV or JSON. | Only the first character was checked, and JSON escapes only the ASCII controls. | All output is escaped (`no_output_passes_on_a_payers_terminal_escapes_or_formulas`). |
| Any web page could read the admin port by DNS rebinding. | It ignored `Host`. | It answers only to addresses and its own names (`the_admin_port_answers_only_to_an_address_or_a_name_of_its_own`). |
| HTTP/2 resets wrote 100 KB/s of log. | `h2` warns of each. | Its warnings are off, and every statement that logs has a rate limit. |
| Members waited 5.8 s while the histogram showed 25 ms and `status` said "healthy". | The clock started after the wait, and health ignored latency. | [Latency counts from arrival](../decisions/seeing-abuse.md), and late members make a cluster degraded. |
| With the first budgets, a flood of handshakes kept newcomers out for 15 s or more. | Accepting queued behind the handshakes, so the kernel's backlog filled. | Accepting has a budget of its own, and handshakes begin a few at a time (`floods_of_handshakes`). |
| **A replica that moved to another host and back made a majority that had lost an acknowledged transfer.** | Its old host's boot marker still matched the disk that it had left there. | [Generations](../decisions/recovery.md), which its peers remember. |
| **Seven emptied disks started the ledger again from its genesis**, as the message about a divergence led them to. | A recovery round could not tell wiped disks from new ones. | [`kestrel bootstrap`](../decisions/bootstrap.md), once. |
| After a restore, two payments were told "settled" and one was made. A new `Sender` or logbook could do the same with a request in flight. | They took the next number from the ledger, which knows only a lower bound. | [Numbers come from whoever remembers them](../decisions/who-numbers.md). |
| An emptied logbook paid every invoice again. | A new file began wherever the ledger had got to. | A file claims its client number for ever. |
| A logbook that had just been closed was reported as locked. | A child process that was being started shared the lock. | It is unlocked before it is closed. |
| A restored cluster's receipts of old transfers were "a false proof". | They bore the old cluster's signatures. | `restore` signs the history with the new keys. |
| An expired hold, and a link with its reversal hidden, verified as "settled". No receipt named a currency. | A receipt gave a request and an outcome, and not what they meant. | [A `Fact` for each meaning](../decisions/what-proofs-say.md), and currencies in the leaves. |
| A member recovered the amount of a payment from an account next to its own in the tree. | The same row always had the same blind. | A revision in each row. |
| A payee could count its payer's requests. | Receipts showed sequence numbers. | They are sealed. |
| New connections waited up to 14 s during a flood of connections. | The flood chose P-384 for its key exchange, and evicted honest connections from the queue. | [No P-384, and a known address keeps its place](../decisions/budgets.md#letting-a-new-connection-in). |
| A gateway that had installed a snapshot never answered its 315 batches, and had them ordered 64 times (one seed in 28,000). | It sent them again under new numbers and forgot the old ones, which were still in the leader's queue. The copies put it behind again, so it renumbered before the newest came up. | A batch's old numbers stay good, so whichever copy the gateway reads first answers it. |
| Members stayed for ever with a gateway whose protocol's thread was stuck. | Keep-alives come from another thread and repeated its last status, and clients no longer leave because answers are slow. | A status that is 2 s old no longer counts as serving, on streams and at `/readyz`. |
| In an outage, a member with one batch of four was refused for overload. The outsider's check found it. | The gateway's budget fell to one transfer, and the member's attempt that had timed out was still there. | The budget has a floor. |
| A client sent nothing for 20 s to a cluster that was serving again (2 seeds of the first 400 with the real client). | Its replicas had said that they did not serve, and then lost power. It waited for their word on connections that were dead. | [A replica that does not serve is pinged every 2 s](../decisions/client-protocol.md#the-real-client-in-the-fault-simulation). |
| A client waited for ever at a gateway whose history had hung (2 seeds in 10,000). | Its batches held repeats, the gateway still said that it served, and clients no longer leave because answers are slow. | A gateway whose repeats get no work for 5 s stops serving (`members_leave_a_gateway_whose_history_is_stuck`). |
| An empty replica of 100 million accounts was killed for lack of memory while it fetched a snapshot. | It was offered a newer one, and made room for that before it dropped the first: three ledgers at once. | [It drops the first before](../decisions/incremental-snapshots.md#what-frequent-snapshots-would-have-broken). Only a run on large machines shows it; there is no small test. |
| A real overload raised no alarm. | `KestrelOverloaded` counted refusals, which clients that keep to their credit do not cause. | It also fires when `queue_delay_seconds` averages over 50 ms. In the timed simulation that is 4 ms at 87% of capacity, 280 ms with one member flooding, and 1.1 s at 130%. |
| Under loss on a busy machine, the load fell back to TCP and the p99 reached 1.2 s. | The datagrams' window shrank twice over in every late round. | It shrinks from its own size, and then waits a round. Found by `bench --loss 1 --congestion-control cubic`; see [packet loss](../decisions/packet-loss.md). |
| On paths with round trips over 115 ms, copies hardly helped. | The window took quinn's first guess of 100 ms for the path's base delay. | The base comes from samples alone. Found by `bench --loss 1` on a network with long delays. |
| **A volume that was rolled back with its boot marker lost an acknowledged transfer.** | The marker was believed wherever it was kept. | [Only on a tmpfs apart from the data](../decisions/boot-marker.md). |
| A rehearsal on the same machines, or moving the disks away and back, stopped seven intact replicas for good. | Any marker that a disk did not match counted as proof of loss. | It names its cluster, and convicts only with proof. |
| A copy of a disk could come to match the original's boot marker. Found by reading. | A life stamped the log only once it was trusted. | It stamps it first. |
| After a blackout, one slow disk or one slow clock stalled all seven. | A recovery round had a deadline, and certificates had a recent start. | Neither has. |
| **An old copy of a retired logbook paid an invoice twice.** | A name that the file lacked was reported as retired, which means never paid. | [It is unknown](../decisions/client-errors.md). Found by an audit. |
| Reads, backups and repeats failed for as long as a client's nearest replicas lacked history. | Reads asked only two replicas, and repeats came back to the nearest after a second. | [Both go on to the farther ones](../decisions/client-errors.md#reads-never-left-the-two-nearest-replicas). Found by an audit. |
| At 1% loss, the p99.9 was up to 101 ms above the floor on other seeds than the test's own. | A fragment and its one repeat were both lost twice a second, and the relay is a long way round. | [A second repeat](../decisions/packet-loss.md#a-second-repeat). Found by an audit. |
| **Outcomes and receipts were lost with one disk of three.** | A snapshot replaced a log that held the last copy of blocks which the replica had signed. | [It stores them first](../decisions/kept-tails.md). |
| A full disk could not be freed by a retention, as the runbook said. | The start wrote before retention ran, and retention wrote before it deleted. | [Retention runs first, and needs no space](../decisions/full-disk.md). |
| An idle cluster stayed *degraded* for good, with a replica that "takes 257 ms to sync a block". Found by the test of seven full disks, on a busy machine. | The average over recent blocks changed only with the next block. | It is not reported once no block has come for 10 s. |
| **A snapshot could hold a row from a later block**, and would have failed its digest when loaded. A test of checkpoints failed in 6 runs of 96, on a busy machine. | The streaming executor lets go of the tables between applying a block and committing it, and a checkpoint learned of overwritten rows only at the commit. A review by reading had missed it. | A checkpoint also reads the open block's undo record, so it no longer depends on who holds the lock. |
