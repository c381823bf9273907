# The journal

One page for each decision: the problem, the options with their numbers, what was chosen, and the guesses that were wrong.
A page is true of the day it was written, often on a busy machine; [performance](../docs/performance.md) has the current figures.
Losers that were built are in [`experiments/`](../experiments). "The design" and "the trials" are the plan and the throwaway
prototypes that came before the first commit.

## The protocol

| | Chosen |
|---|---|
| [A leader or none](leaderless.md) | A leader, with votes sent to all. Having none would gain 9 ms at one site, and stall on the loss of any replica. |
| [The core and its workers](core-and-workers.md) | A pure state machine and four workers with first-in, first-out queues, so that the simulator runs production's code. |
| [Elections](elections.md) | Our own timers, ranked by where the leader is best placed. Parcels travel with the vote. |
| [Backpressure](backpressure.md) | The leader brakes for a straggler, and every worker's queue is bounded. Windows at the gateways came first, and lost. |
| [Lanes](lanes.md) | An overload queues at the leader, in a fair lane for each heavy member. It ended a storm of retries that fed itself. |
| [Proving an old block](no-accumulator.md) | The chain of headers up to the next certificate, and no accumulator. |

## Execution

| | Chosen |
|---|---|
| [The executor](executors.md) | One thread applies the rules in order while others decode and hash. It beat optimistic and scheduled execution. |
| [The state digest](state-digest.md) | Dense tables under Merkle trees of arity 4 with derived blinds, changed in place and undone from records. |
| [What one member can do to the others](neighbours.md) | A block releases 256 expired holds of each member, whose requests wait for the rest. A member has 16 reads at a time in front of the blocks. |

## Storage

| | Chosen |
|---|---|
| [The log](log.md) | Our own, plainly appended to, with one frame for each sync and a witness. |
| [Snapshots](snapshots.md) | At the same heights on all replicas, written in small syncs, fetched from several followers at once. |
| [Replay at boot](replay.md) | One state digest for a whole run of blocks, held against its certificate. Catching up still computes each. |
| [The history](history.md) | Segments with unsorted hash postings, at a fiftieth of the CPU of a B-tree or an LSM tree. Gaps are filled downwards. |

## The server

| | Chosen |
|---|---|
| [Threads](threads.md) | A plain thread for the protocol, apart from its sockets, with locked queues in place of channels. |
| [Links](links.md) | Each replica sends only on connections that it dialed, and drops what it cannot send. |
| [The public API](public-api.md) | One service under both gRPC and HTTP, with JSON and OpenAPI derived from the contract. |
| [Feeds and reads](feeds.md) | Readers pull pages by cursor, on one coarse tick. |
| [A revocation that a replica missed](revocation.md) | A replica answers alone for 10 s after a majority's pulses last showed it current. |
| [From member to gateway](edge.md) | One thread serves members, and the gateway tells them when to batch. |

## The client

| | Chosen |
|---|---|
| [Batching](client-batching.md) | A request goes straight into the batch that it travels in, with no task or timer of its own. |
| [Failover](client-failover.md) | Keep-alives while an answer is owed, and a spare stream that is already open. |
| [Sequence numbers](client-numbers.md) | The application's own database row, or else a logbook of payments' names. |

## Measuring

| | Chosen |
|---|---|
| [The benchmark](benchmark.md) | Rows computed from a seed and sent on a schedule, with every answer checked against the log. |
| [The delay proxy](delay-proxy.md) | A TCP proxy that sleeps in `ppoll`, since Tokio's timer would cost 3 ms of a 10 ms margin. |
| [TCP](tcp.md) | A new leader's links are cold, and CUBIC cannot bear loss. So windows are opened in advance, and BBR is renewed before it pauses. |
| [Separate machines](separate-machines.md) | The same load and faults over real TCP, which showed ten bugs that the proxy and the simulator had hidden. |
| [The baseline](baseline.md) | The first commit that did the whole job, against which later work is measured. |
| [Speed](speed.md) | One sync a block, fewer wake-ups, a beat that slows with the load, and link-time optimisation. |
| [The tail](tail.md) | Indexes are written and files freed a little at a time, freed memory is kept, the log writes over zeros, and senders write to their own sockets. |

## Finding bugs

| | Chosen |
|---|---|
| [The simulator](simulator.md) | Our own event queue, with the truth taken from the signers, and planted bugs to show its strength. |
| [Chaos](chaos.md) | Faults on real processes, checked by replaying the final log and not by searching for an order. |
| [Fuzzing](fuzzing.md) | Mutated recordings of a real cluster, with checksums mended so that they get past the door. |
| [The independent check](independent-check.md) | Written from the documents alone, in Python, against the shipped binary. |
| [Changed tests](changed-tests.md) | Each test that was changed after it failed, judged by someone who did not change it. |
| [Bugs](bugs.md) | Every one that was found: symptom, cause, fix, and what found it. |

## Round two

| | Chosen |
|---|---|
| [Members' limits](member-limits.md) | no shared pools; spans of clients are retired; every gateway charges every final block to a token bucket |
| [Admission](admission.md) | one record for each member and one decision, in a pure crate; a batch within its credit waits and is not refused |
| [What a refusal may tell](private-refusals.md) | to learn that another's account can be paid, pay it |
| [Blind spots](blind-spots.md) | oracles for time, feeds, receipts and retention; power cuts that lose names |
| [Ledger time](ledger-time.md) | bounds on the true time, held over on the monotonic clock |
| [A long history](long-history.md) | A tree of skip indexes over the segments, named by height. A backup is an increment by starting where the last one ended. |
| [Answering a repeat](repeats.md) | The index names a piece of a block that can be read alone, and lookups have a thread of their own, with turns of equal work. |
| [Versions of the rules](versions.md) | named in each header, attested by the leader, activated through the log, and pinned by golden files |
| [When digests differ](verdicts.md) | The build may be what is wrong: a verdict is a certificate in the log, which each start checks again, and a disputed header withholds votes |
| [Who pays for a connection](budgets.md) | CPU time and memory are measured and charged to the strangers or to a member; members' certificates |
| [The attacks](attacks.md) | 28 attackers in processes of their own, and what each did before and after the defences |
| [What the operator sees](seeing-abuse.md) | latency dated back by the thread's lag; late members are counted; a Misra-Gries sketch names the heaviest |
| [A replica that moves away and comes back](recovery.md) | Peers remember the log position of each replica's last recovery, and a restart asks three of them. |
| [A cluster comes into being once](bootstrap.md) | A majority of empty disks refuses to serve. The key that bootstraps it is bound to those disks, and used up. |
| [Checking the protocol exhaustively](model-check.md) | A small model in stateright, in which each bug must be found within the bounds that the protocol passes. |
| [Who may choose a number](who-numbers.md) | Only somebody who remembers every number given out. The ledger may veto, and never offers. A restore signs the history again. |
| [What a proof says](what-proofs-say.md) | A type for each meaning, currencies in the leaves, and blinds that never repeat. |
| [Packet loss](packet-loss.md) | While packets are being lost, messages go as QUIC datagrams, three times directly and once through a third replica. TCP repairs the rest. |
| [Incremental snapshots](incremental-snapshots.md) | Changed rows are a layer on the last snapshot but one, and each snapshot rewrites the oldest chunks in proportion. |
| [A client protocol for banks](client-protocol.md) | The gateway decides and the client obeys: a credit, one `Retry`, and rules for failing over that are all in the .proto. |
| [One flow controller](flow-control.md) | reported capacity times a gain that follows delay; a fair queue; credit |
| [Failing over in two hops](succession.md) | Pre-votes and votes are sent unasked. Votes that can be taken back were faster, and lost. |

## Round three

| | Chosen |
|---|---|
| [How far to trust the boot marker](boot-marker.md) | It stays, but is believed only in memory, and convicts a disk only with proof. |
| [The way out of a lost majority](lost-majority.md) | One command moves every replica to a new timeline, and the ordinary recovery round copies the best log. |
| [A third review of recovery](third-recovery-review.md) | What `recover` tells members, retention that differs between replicas, and full disks. |
| [A fifth review of recovery](fifth-recovery-review.md) | Files that were left out of a recovery spread from one replica to the others. |
| [A sixth review of recovery](sixth-recovery-review.md) | Files of a later timeline that was given up still spread, and the runbook for a restore has gaps. |
| [A seventh review of recovery](seventh-recovery-review.md) | The old cluster's history could replace a restored cluster's own, and a power cut could strand blocks. A start now checks every file first, and continues its log from the history. |
| [Telling timelines apart](timelines.md) | Each timeline has its own range of terms and lists its branch points, so every block and certificate shows whether it belongs. |
| [Streaming blocks through the executor](streaming-executor.md) | One thread applies while others decode the next block and hash the last. The controller keeps two blocks in it, and has a plain window. |
| [A required core](contract.md) | Five rules are required and the rest are options. Cancelling a stream abandons its batches, and nothing is looked up for them. |
| [What a client may conclude](client-errors.md) | A name that a retired logbook lacks is unknown, and never unpaid. A read connects to more replicas until one can answer. |
| [Running the tests on many seeds](many-seeds.md) | CI runs 20,000 fault seeds, a third of them through the transport, and 1,600 overloads. The timed scenarios take any seed. |
| [Signed blocks under a snapshot](kept-tails.md) | The log above the final height is stored before a fetch, and enters the history once the chain of headers proves it. |
| [Copying history](copying-history.md) | A sliding window of pieces from several peers, paced to half the link and checked from the top. |
| [Freeing a full disk](full-disk.md) | Retention runs before a start writes anything, and records its floor by a rename. |
| [Hard bounds at the edge](hard-bounds.md) | What a library may be given is bounded outright, and a backstop acts on measured memory. What balance proofs still showed was [closed later](bug-S6-admitted-exposures.md). |
| [A review of the hard bounds](hard-bounds-review.md) | Four findings and their fixes. A response's headers are bounded, accepting never pauses for all, and the backstop closes at most one heavy member for each step of growth. A second review's six findings are fixed too. |

## The bugs of the last audit

L is for lost data, S for security, W for wrong answers, H for hangs and crashes, and T for unsteady tests. The other letters are for what the check of the promises and the reviews found afterwards.
What is open is also among the [known issues](../README.md#known-issues). The numbers have gaps, and E1 to E14 in [the list of promises](../check/promise-list.md#exceptions) are exceptions, not these bugs.

| | |
|---|---|
| [L1: A member planted a block in its own requests, and the cluster executed it](bug-L1-planted-block.md) | fixed |
| [L2: After a failed sync of the history, the next reboot lost final blocks](bug-L2-failed-sync.md) | fixed |
| [L3: Another disk's floor deleted the history](bug-L3-strangers-floor.md) | fixed |
| [L4: Clocks that were ahead for some seconds deleted the history](bug-L4-wrong-clocks.md) | partly fixed |
| [L4: the simulator's oracle rejected a retention that lags after a pause](bug-L4-retention-lags-after-a-pause.md) | fixed |
| [L5: linearizable reads wrote history past every limit](bug-L5-reads-erase-history.md) | fixed |
| [L6: A replica that was replaced while it still ran was believed again](bug-L6-replaced-replica.md) | fixed |
| [L7: A log that was cut short passed for sound](bug-L7-log-cut-short.md) | fixed |
| [L8: Copies of the history decayed while `kestrel status` said healthy](bug-L8-copies-decay-unseen.md) | fixed |
| [L9: History was called too old while the replicas that kept it were down](bug-L9-too-old-while-keepers-are-down.md) | fixed |
| [L10: A salvage gave up sound blocks for one bit in an index](bug-L10-salvage-and-a-damaged-index.md) | fixed |
| [L11: A history file of another timeline, or of the cluster before a restore, was taken](bug-L11-history-put-back.md) | fixed |
| [L12: One passing read error at a peer made a rebuilt replica give up history](bug-L12-read-error-at-a-peer.md) | fixed |
| [L13: One block that was lost everywhere stranded all older ones](bug-L13-one-lost-block.md) | fixed |
| [L14: A skip index was finished from blocks that had been given up](bug-L14-skip-index-of-blocks-given-up.md) | fixed |
| [S1: one connection grew a replica without bound](bug-S1-unbounded-connection.md) | fixed |
| [S2: A replica's TLS key alone moved money and read payments](bug-S2-tls-key-alone.md) | fixed |
| [S3: a revoked key paid between two steps of the restore runbook](bug-S3-lost-revocations.md) | partly fixed |
| [S4: one member pinned more TCP memory than a machine has](bug-S4-kernel-memory.md) | fixed |
| [S5: No header covered the balances and owners that statements show](bug-S5-openings-under-no-hash.md) | fixed |
| [S6: Three exposures that the documents admitted](bug-S6-admitted-exposures.md) | partly fixed |
| [S7: the guides exposed a key, and advised too little memory](bug-S7-unsafe-advice.md) | fixed |
| [S8: A stranger kept restarted replicas apart](bug-S8-stranger-keeps-replicas-apart.md) | fixed |
| [S9: a key paid without a valid certificate, although one was required](bug-S9-members-certificates.md) | fixed |
| [W1: a statement that ended past retention showed a false balance](bug-W1-statement-past-retention.md) | fixed |
| [W2: a replica that lagged gave an empty page and called it the last](bug-W2-short-page-at-a-lagging-replica.md) | fixed |
| [W3: two holders of one logbook or lease were told a false "settled", or paid twice](bug-W3-two-holders.md) | partly fixed |
| [W4: the command line moved money, and then exited as a failure or without its number](bug-W4-command-line-endings.md) | fixed |
| [W5: a restarted client's read missed its own transfer](bug-W5-restarted-client.md) | fixed |
| [W6: `kestrel feed` missed a transfer that had just been acknowledged](bug-W6-feed-command.md) | fixed |
| [W6: a replica with a hung disk served an empty feed](bug-W6-hung-disk.md) | fixed |
| [W7: after `recover`, an old cursor skipped payments in silence](bug-W7-cursors-after-recovery.md) | fixed |
| [W7: after a recovery, a lost payment's receipt still verified](bug-W7-lost-receipts.md) | partly fixed |
| [W8: a repeated command acted again](bug-W8-repeated-commands.md) | fixed |
| [W9: the minimal client dropped the rest of a file, and exited with 0](bug-W9-minimal-client.md) | fixed |
| [W10: `status` said that nothing acknowledged was lost when it was](bug-W10-nothing-is-lost.md) | fixed |
| [W11: a release that was rolled back served on results that it could not reproduce](bug-W11-rollback-past-a-snapshot.md) | partly fixed |
| [W12: at the limit on ranges, a batch was decided back to front](bug-W12-batch-order.md) | fixed |
| [W13: `kestrel request` called the operator's number unused](bug-W13-request-of-the-operator.md) | fixed |
| [W13: `retention_mib = N` kept as little as N - 32](bug-W13-retention-kept-less.md) | fixed |
| [W13: three small wrong answers of the server](bug-W13-server-answers.md) | fixed |
| [W14: a misspelt genesis column turned yen into euros](bug-W14-genesis-columns.md) | fixed |
| [W15: `status` said healthy while disks hung or certificates had ended](bug-W15-healthy-when-it-is-not.md) | fixed |
| [H1: A leader whose large packets were lost stayed in office for ever](bug-H1-leader-behind-a-black-hole.md) | partly fixed |
| [H2: After a pause of 40 s the leader cut no block for 200 s](bug-H2-no-block-after-a-pause.md) | fixed |
| [H3: No broken link came back while the first name server was down](bug-H3-silent-name-server.md) | fixed |
| [H4: No leader is elected although four replicas all reach one of them](bug-H4-no-leader-with-one-link-down.md) | fixed |
| [H5: a stall, an interrupt or a bad argument broke the Python client for all its threads](bug-H5-python-client.md) | fixed |
| [H6: a reader that paused held up the rest of its member](bug-H6-paused-readers.md) | fixed |
| [H7: Full links were choked by the replicas' own resends](bug-H7-full-links.md) | fixed |
| [H8: A long stall made a block too large to send](bug-H8-barriers-fill-a-block.md) | fixed |
| [H9: a full `witness_dir` stopped a replica](bug-H9-full-witness-dir.md) | fixed |
| [H10: After `kestrel recover`, an honest disk was refused](bug-H10-honest-disk-refused-after-recover.md) | fixed |
| [H11: A leader that woke from a pause said that it served](bug-H11-leader-wakes-and-serves.md) | partly fixed |
| [H11: Gateways let in half a minute's worth of retries behind a narrow window](bug-H11-retries-behind-a-narrow-window.md) | fixed |
| [H12: an early Ctrl-C left `kestrel dev` refusing its directory](bug-H12-dev-early-interrupt.md) | fixed |
| [H12: A retention that freed a long history took quadratic time](bug-H12-quadratic-retention.md) | fixed |
| [H12: four small ways in which a replica stayed down or hung](bug-H12-server-stays-down.md) | fixed |
| [I1, I4 and I5: earlier states filled a disk and stayed on it, and a foreign one ended the copying](bug-I1-earlier-states-on-a-full-disk.md) | fixed |
| [I2 and I3: a retention clock that began above missing blocks was still given to peers](bug-I2-guessed-clock-is-shared.md) | fixed |
| [H13: Links never cross a narrow black hole again once all of them have been down](bug-H13-black-hole-outlasts-a-restart.md) | fixed |
| [H14: Two stale rejections stopped a leader's appends to a follower for good](bug-H14-probe-below-what-matched.md) | fixed |
| [I6: A rebuilt replica fetches far more than its retention](bug-I6-rebuild-fetches-past-retention.md) | fixed |
| [F5: A key's mark outlasts its revocation](bug-F5-mark-outlasts-a-revocation.md) | fixed |
| [I7: A clock that began at the end of a segment ages that segment's earlier blocks elsewhere](bug-I7-clock-begins-at-a-segments-end.md) | fixed |
| [I8: A start on a full disk writes an index before retention has freed anything](bug-I8-start-indexes-before-it-frees.md) | partly fixed |
| [I9: A guess that was taken above the floor passes for a sound clock after damage](bug-I9-taken-guess-loses-its-beginning.md) | fixed |
| [I10: A peer's retention clock with the greatest height stopped a replica](bug-I10-peers-clock-overflows.md) | fixed |
| [J10: The spared blocks grow far beyond the history](bug-J10-spared-blocks-outgrow-the-history.md) | fixed |
| [J11: A start on a full disk needs space before it removes the spared blocks](bug-J11-start-needs-space-before-it-frees-spared-blocks.md) | fixed |
| [J12: A bad sector in a spared file stops an upgrade, and the error forbids the remedy](bug-J12-spared-file-with-a-bad-sector.md) | fixed |
| [J13: A start removes the spared files before it refuses another's manifest](bug-J13-refused-start-removes-spared-files.md) | fixed |
| [F7: A bad sector in an earlier state stops an upgrade, and the error forbids the remedy](bug-F7-earlier-state-with-a-bad-sector.md) | fixed |
| [N2: `hold confirm` under a used number said "settled" of another hold](bug-N2-confirmation-under-a-used-number.md) | fixed |
| [N3: `kestrel feed` without a cursor fails once the history's start is gone](bug-N3-feed-past-retention.md) | fixed |
| [N4: one flipped bit in a logbook paid an invoice twice](bug-N4-flipped-bit-in-a-logbook.md) | fixed |
| [N6: a call that timed out was told "no majority answered in time" by a cluster that served](bug-N6-timeout-blames-a-majority.md) | fixed |
| [D1: A revoked key paid through a machine that a recovery had not closed](bug-D1-old-machine-is-not-closed.md) | fixed |
| [D2: A client gives the wrong reason while the cluster is closed to members](bug-D2-closed-cluster-gives-the-wrong-reason.md) | fixed |
| [F1: A machine that joins a closed cluster honours the key of an earlier closing](bug-F1-joiner-keeps-an-older-closing.md) | fixed |
| [F2: A mark that was left behind lets a leaked key be added again](bug-F2-stale-pending-mark.md) | fixed |
| [F3: A machine that joins a closed cluster serves before it has closed itself](bug-F3-joiner-serves-before-it-is-closed.md) | fixed |
| [F4: A machine that cannot write its closing is open after a restart](bug-F4-joiner-that-cannot-write.md) | fixed |
| [G1: After a network had flapped, there was no leader for up to 35 s](bug-G1-no-leader-after-flapping.md) | fixed |
| [G2: A candidate never finished copying a log over a thin link](bug-G2-log-copied-over-a-thin-link.md) | fixed |
| [G3: No test noticed three bugs that were planted in the copy of a log](bug-G3-untested-rules-of-the-copy.md) | fixed |
| [J1: After a second recovery, a logbook's payment passed the fence and was made twice](bug-J1-fence-admits-a-greater-timeline.md) | fixed |
| [J2: After a recovery, a retired logbook was told `Invalid` of every name](bug-J2-retired-logbook-after-a-recovery.md) | fixed |
| [K1: `kestrel init --genesis` printed a key if it was given the key's file](bug-K1-key-quoted-as-a-column.md) | fixed |
| [K2: Strangers left closed sockets with the kernel at the peer port](bug-K2-closed-sockets-at-the-peer-port.md) | fixed |
| [K3: One balance proof let a neighbour see when its owner next paid](bug-K3-one-proof-shows-the-next-payment.md) | fixed |
| [K4: Balance proofs held up everybody's transfers](bug-K4-proofs-hold-up-transfers.md) | fixed |
| [M1: A replica that had moved was never believed while its old process ran](bug-M1-twin-is-never-believed.md) | fixed |
| [M2: A lost copy of the timeline was not written again](bug-M2-lost-copy-of-the-timeline.md) | fixed |
| [M3: One copy of a logbook went by its star and another by its binding, and both paid](bug-M3-star-against-a-binding.md) | fixed |
| [M4: A command that died while it wrote a new key left an empty key file](bug-M4-empty-key-file.md) | fixed |
| [M5: The console showed a reference's line and paragraph separators as they were](bug-M5-console-passes-on-a-line-separator.md) | fixed |
| [X3: the fix for W7 refused cursors of blocks that were kept](bug-X3-honest-cursors-refused.md) | fixed |
| [B1: A retired logbook sent its payments without a fence](bug-B1-retired-logbook-has-no-fence.md) | fixed |
| [X4: after `restore`, a cursor from above the backup skips payments in silence](bug-X4-cursor-after-restore.md) | fixed |
| [B3: A payment waited for a timeline that had ended](bug-B3-greater-timeline-waits.md) | fixed |
| [B2: One peer's guess at the retention clock aged another replica's history](bug-B2-one-peers-clock-ages-history.md) | fixed |
| [E1: A start panicked while it set blocks aside](bug-E1-start-panics-setting-blocks-aside.md) | fixed |
| [E2: A leader sent its backlog again without bound](bug-E2-backlog-sent-without-bound.md) | fixed |
| [Q1: A second process of a replica ended every recovery round](bug-Q1-stray-process-ends-recovery-rounds.md) | fixed |
| [Q2: A dead replica and long round trips were taken for a full link](bug-Q2-dead-replica-taken-for-a-full-link.md) | fixed |
| [Q3: One faulty gateway unseated one leader after another](bug-Q3-gateway-unseats-every-leader.md) | fixed |
| [Q4: A few short pauses were taken for a full link](bug-Q4-pauses-taken-for-a-full-link.md) | fixed |
| [E6: the clients waited for up to 30 s on a dial to a machine that had lost power](bug-E6-dial-outlives-a-power-cut.md) | fixed |
| [E6: the simulator's machines never reset a connection after a power cut](bug-E6-simulator-had-no-resets.md) | fixed |
| [E6: the Python client waits for up to 30 s on its first ping to a machine that has lost power](bug-E6-first-ping-outlives-a-power-cut.md) | fixed |
| [Q5: a replica fetched one snapshot after another](bug-Q5-snapshot-chase.md) | fixed |
| [Q6: One clock that is behind makes retention delete payments that are seconds old](bug-Q6-clock-behind-ages-new-blocks.md) | partly fixed |
| [Q7: Four unreadable segments stop retention by age](bug-Q7-unreadable-segments-stop-retention.md) | fixed |
| [Q8: A bad sector in a file that the start has deleted stops an upgrade once](bug-Q8-deleted-file-stops-an-upgrade.md) | fixed |
| [Q9: Batches that are refused use the execution thread](bug-Q9-refused-batches-use-execution.md) | fixed |
| [Q10: Valid batches that are refused still use the execution thread](bug-Q10-valid-refused-batches-use-execution.md) | fixed |
| [Q11: A new leader's empty block made retention take young blocks](bug-Q11-empty-block-ages-history.md) | fixed |
| [Q12: Young segments that begin with an empty block are not offered](bug-Q12-young-segments-not-offered.md) | fixed |
| [F6: Young blocks that retention had not read were called too old](bug-F6-unread-segments-not-offered.md) | fixed |
| [F8: Young segments that show no date are not offered](bug-F8-undated-segments-not-offered.md) | fixed |
| [F9: A restore by a clock that is behind makes retention take young blocks](bug-F9-restore-by-a-slow-clock.md) | fixed |
| [F10: No header covers a block's `holds_from`](bug-F10-holds-from-under-no-hash.md) | fixed |
| [F11: A replica offers its peers a gap that every replica lacks](bug-F11-gap-on-offer.md) | fixed |
| [R1: A rebuilt replica deleted history early](bug-R1-rebuilt-replica-deletes-history-early.md) | fixed |
| [R2: Statements of blocks that were kept were called too old](bug-R2-statements-beside-a-gap.md) | fixed |
| [R3: A retry was too old although a peer answered it](bug-R3-too-old-although-a-peer-answers.md) | fixed |
| [R4: Frequent restarts stopped a retention by age above a hole](bug-R4-restarts-stop-retention-above-a-hole.md) | fixed |
| [R5: An unrelated kept file and a gap stopped every upgrade](bug-R5-kept-file-stops-an-upgrade.md) | fixed |
| [R6: After a read error in a build's first start, the service was not restarted](bug-R6-read-error-is-not-restarted.md) | fixed |
| [R7: One bad sector in a copy of the timeline stopped every start](bug-R7-bad-sector-in-a-copy-of-the-timeline.md) | fixed |
| [R8: A replica still forgot its newest final blocks for a passing read error](bug-R8-bad-sector-in-a-file-filled-downwards.md) | fixed |
| [R9: `kestrel status` said healthy while every whole backup failed](bug-R9-healthy-while-backups-fail.md) | fixed |
| [U1: after a recovery, the copy of a logbook that had lost stopped the one that had won](bug-U1-logbook-after-a-recovery.md) | fixed |
| [U2: after two recoveries, a copy of a logbook was told "settled" of the other's payment](bug-U2-loser-told-settled-after-two-recoveries.md) | fixed |
| [U3: a copy of a logbook that had lost opened again past retention, and paid twice](bug-U3-loser-opens-past-retention.md) | fixed |
| [U4: an open logbook paid nothing while one replica was down](bug-U4-logbook-stalls-while-a-keeper-is-down.md) | fixed |
| [U5: a replica started with a `tls.key` that had no sealed line](bug-U5-unsealed-tls-key.md) | fixed |
| [U6: `hold confirm` guessed when its search of the feed gave up](bug-U6-confirmation-guessed.md) | fixed |
| [U7: `kestrel feed` said that history was no longer kept while a replica that was down kept it](bug-U7-feed-says-history-is-gone.md) | fixed |
| [U8: a client that stayed open through a recovery could not read](bug-U8-void-token.md) | fixed |
| [J3: a client's token was briefly too low after a recovery](bug-J3-token-too-low.md) | fixed |
| [U9: a power cut could take the only copy of a new key](bug-U9-keys-not-synced.md) | fixed |
| [V1: A replica forgot its newest final blocks for a passing read error](bug-V1-read-error-hides-the-newest-blocks.md) | fixed |
| [V2: Payments that a recovery had given up passed an audit and a restore](bug-V2-given-up-blocks-below-a-hole.md) | fixed |
| [V3: A passing read error let a wrong verdict go unnoticed for good](bug-V3-read-error-excuses-a-wrong-verdict.md) | fixed |
| [V4: A bad copy of an old block stops a sound release](bug-V4-bad-copy-stops-a-sound-release.md) | open |
| [V5: Retention by age never began if the oldest block was lost everywhere](bug-V5-hole-stops-retention-by-age.md) | fixed |
| [V6: `retention_days` frees nothing on a full disk soon after a restore](bug-V6-age-frees-nothing-after-a-restore.md) | open |
| [V7: The upgrade guide spared the other replicas after a check that had only hashed](bug-V7-upgrade-guide-trusts-a-partial-check.md) | fixed |
| [V8: Increments could not fill a hole if one of them ended inside it](bug-V8-increment-that-ends-in-a-hole.md) | fixed |
| [O3: A retry from an expired gap was sent after a block that did not hold it](bug-O3-wrong-reason-for-a-retry.md) | fixed |
| [Y10: A leader that large packets did not reach stayed in office again](bug-Y10-abandoned-batches-hide-a-black-hole.md) | fixed |
| [Y1: A client stayed with a replica that was closed to members](bug-Y1-closed-replica-keeps-its-clients.md) | fixed |
| [Y2: A replica that was closed to members said that it served](bug-Y2-closed-replica-says-that-it-serves.md) | fixed |
| [Y3: `tuning.link_mbit = 0` stalled the cluster](bug-Y3-link-of-zero.md) | fixed |
| [Y4: Without a majority, a replica that was told to stop answered nothing that it held](bug-Y4-drain-without-a-majority.md) | fixed |
| [Y5: A secret was logged when its file was named as the settings or the profile](bug-Y5-secret-in-a-parse-error.md) | fixed |
| [Y6: A gap that every peer had let expire stayed open](bug-Y6-gap-that-every-peer-let-expire.md) | open |
| [Y7: After a recovery, a disk that lost its log and its file `timeline` was refused](bug-Y7-disk-that-loses-its-timeline.md) | open |
| [Y8: A drain told a batch that it had recorded nothing, and it was recorded](bug-Y8-turned-away-but-recorded.md) | fixed |
| [Y9: A recovery told a batch that it had recorded nothing, and it was recorded](bug-Y9-recovered-batch-is-recorded.md) | fixed |
| [Z1: Two processes of one replica took the same generation](bug-Z1-one-generation-twice.md) | fixed |
| [Z2: Strangers pinned the kernel's memory in sockets that the replica had closed](bug-Z2-closed-sockets.md) | fixed |
| [Z3: A statement with no start left out payments in silence](bug-Z3-short-statement.md) | fixed |
| [Z4: `backup --accept-missing` left out blocks that a running replica held](bug-Z4-backup-skips-too-far.md) | fixed |
| [Z5: A refusal from a disk that was since replaced still counted](bug-Z5-refusal-of-a-replaced-disk.md) | fixed |
| [Z6: The Schemathesis test failed although every response was right](bug-Z6-schemathesis-health-check.md) | fixed |
| [A5: `kestrel recover` waited for a replica that it had already told](bug-A5-recover-waits-for-a-told-replica.md) | fixed |
| [A1: The Python client sent a request whose sequence number was `None` under number 0](bug-A1-none-as-a-number.md) | fixed |
| [A2: After a recovery, `kestrel member keys add` put a leaked key back in force](bug-A2-leaked-key-added-again.md) | fixed |
| [A3: A restore kept the name of the timeline](bug-A3-restore-keeps-the-timelines-name.md) | fixed |
| [A4: A closed replica showed its console to a revoked key of the operator's](bug-A4-console-of-a-closed-replica.md) | fixed |
| [A6: A number next to a used one is stopped behind one that is over bound](bug-A6-neighbour-behind-over-bound.md) | open |
| [A7: The admin port keeps a connection that has shown a revoked key](bug-A7-admin-port-keeps-a-revoked-connection.md) | fixed |
| [A8: The console shows a reference unescaped in the whole receipt](bug-A8-console-passes-on-an-override.md) | fixed |
| [K5: A wrong setting is called a failing disk](bug-K5-wrong-setting-is-called-a-failing-disk.md) | fixed |
| [K6: A statement with two starts is called too old](bug-K6-statement-with-two-starts.md) | fixed |
| [G4: A bank's single payments keep it from reading](bug-G4-payments-starve-reads.md) | fixed |
| [G5: A stray file in `/dev/shm` stops `status` and `recover`](bug-G5-stray-file-stops-recover.md) | fixed |
| [C1: A logbook that was made after a loss left no mark, so the old file paid a name again](bug-C1-new-file-leaves-no-mark.md) | fixed |
| [C2: A logbook called a payment retired that had been made](bug-C2-binding-called-retired.md) | fixed |
| [C3: A payment that was kept without its mark passed for a copy's own](bug-C3-payment-without-its-mark.md) | fixed |
| [C4: Past retention, a retired logbook looked up every binding and erased its stars](bug-C4-retired-logbook-past-retention.md) | fixed |
| [C5: An honest logbook was refused after a mark that was never recorded](bug-C5-mark-that-was-never-sent.md) | fixed |
| [C6: A closed logbook sent a mark, and so shut its own file out](bug-C6-closed-logbook-sends-a-mark.md) | fixed |
| [C7: A late thread of a Python logbook wrote a lost binding's star under the new stamp](bug-C7-late-star.md) | fixed |
| [C8: Under gevent, a stalled dial made the process's other sockets non-blocking](bug-C8-keep-alives-under-gevent.md) | fixed |
| [C9: The fence let a batch go to a deposed leader that was newer than the last final block](bug-C9-fence-takes-too-low-a-term.md) | fixed |
| [C10: A logbook's star counts again after its mark is lost](bug-C10-earlier-sum-comes-back.md) | fixed |
| [C11: A key's mark outlasts a revocation from another machine](bug-C11-mark-outlasts-a-revocation-elsewhere.md) | fixed |
| [C12: A repeated opening takes back the sum that a logbook's stamp had dropped](bug-C12-repeated-opening-takes-a-sum-back.md) | fixed |
| [C13: An opening that spans a recovery writes a star under the old stamp](bug-C13-opening-spans-a-recovery.md) | fixed |
| [C14: A child process kept a closed Python logbook locked](bug-C14-child-keeps-the-lock.md) | fixed |
| [S10: A restored cluster stopped requiring members' certificates](bug-S10-restore-drops-certificates.md) | fixed |
| [T1: two tests of the backstop failed on a busy machine](bug-T1-unanswered-pings.md) | fixed |
| [T2: tests of `kestrel recover` raced a survivor that still led](bug-T2-recover-races-the-leader.md) | fixed |
| [T3: a test gave a backup 10 s, and took the majority away](bug-T3-backup-without-a-majority.md) | fixed |
| [T4: a cluster whose machines were all starved made no progress](bug-T4-starved-tests.md) | fixed |
| [T5: two tests of attacks fail on a starved machine](bug-T5-newcomers-on-starved-cores.md) | open |
| [T6: a test of a member's reads failed now and then](bug-T6-reads-on-the-execution-thread.md) | fixed |
| [T7: the check's flood never settled, because the check kept abandoning it](bug-T7-check-chokes-its-own-flood.md) | fixed |
| [T8: nine tests could say `ok` without running](bug-T8-tests-that-did-not-run.md) | fixed |
| [T9: Schemathesis failed inside Python itself](bug-T9-schemathesis-threads.md) | fixed |
| [T10: a backup with holes gives up blocks that another replica can prove](bug-T10-backup-takes-one-replicas-certificates.md) | fixed |
| [T11: two tests gave a replica a fixed time to refuse its files](bug-T11-slow-refusal.md) | fixed |
| [T12: a test damaged a snapshot that was not there yet](bug-T12-no-snapshot-to-damage.md) | fixed |
| [T13: a test's replica got a port that was taken for UDP](bug-T13-port-taken-for-udp.md) | fixed |
| [T14: the test of churn saw a long outage, and a slow backup, on starved cores](bug-T14-outage-on-starved-cores.md) | open |
| [T15: the test of idle connections could not end in one of its ways](bug-T15-count-that-comes-late.md) | fixed |
| [T16: a test asked a replica for its reason while a peer was silent](bug-T16-readiness-in-a-silence.md) | fixed |
| [T17: a test cut off a replica that no longer led](bug-T17-lead-moves-before-the-cut.md) | fixed |
| [T18: the storm's judge rejected true errors after a recovery](bug-T18-judge-rejects-a-void-token.md) | fixed |
| [Losses that no replica can detect](bug-undetectable-losses.md) | open |

Each fix was attacked by someone who did not write it. A finding that got no number of its own is on the page of the bug whose fix it was in.

- [A review of the first repairs](review-of-repairs.md)
- [A review of the fixes to retention, backups and starts](review-of-store-fixes.md)
- [A review of the repairs at the edge](review-of-the-edge.md)
- [A review of the links' windows and four other fixes](review-of-link-windows.md)
- [A review of the tree for balance proofs, and of the fixes at the edge](review-of-balance-proofs.md)
- [A second review of the fixes to retention, backups and starts](second-review-of-store-fixes.md)
- [A review of three changes to the election](review-of-the-election.md)
- [A review of the logbook's fence, and of the clients' repairs](review-of-the-fence.md)
- [A review of the last repairs](review-of-the-last-repairs.md)
- [A review of the logbook's marks](review-of-the-marks.md)
- [A review of retention by age](review-of-retention-by-age.md)
