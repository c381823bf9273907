# Decisions

Each page gives the problem, the options with their numbers, what was chosen, and the guesses that were wrong.

<!-- `check/docs --write` generates the rest of this page. -->

## Current

| Decision | What was chosen |
|---|---|
| [A block's way through a replica's threads](a-blocks-way.md) | The applying thread keeps its core, finds its blocks prepared and its pages faulted in, and no longer keeps a list of offers for each payer. The ledger alone then executes two million signed operations a second on eight contended cores, where it executed 0.8. Inside a replica on shared hosts it has about a million, where it had 0.7. |
| [A gateway in a crowd](a-gateway-in-a-crowd.md) | Lanes and the resolver give a backlog half of their time, news of a lost replica goes first to the members that used it, and the backoff holds only a margin above the value at which its queue began. |
| [A million offers and acceptances a second](a-million-offers.md) | Feeds are read from blocks that are grouped by member, in turns and in columns. A spent budget drops the oldest filter of ids, and `since` bounds the search. |
| [One admission layer](admission.md) | One record for each member and one decision, in a pure crate; a batch within its credit waits and is not refused. |
| [One instruction, several ids](aliases.md) | Each way in keeps its released id, and first claims the ids that the other ways would derive. For a sender that claims nothing the gateway searches the history, and from rules 5 on the ledger uses up a second id. |
| [A growth is announced before it happens](announced-growth.md) | Under rules 4 the roster first lists a growth's newcomers as candidates. A voter that has stored that list answers no roll call until each candidate has said that it knows of no later epoch. |
| [The archive and the archiver](archive.md) | One process outside the replicas executes each block again, stores it in immutable objects that are named by their hashes, and raises the floor only after reading enough copies. |
| [The leader of a bare majority asks for the date](asking-the-date.md) | A batch of such a leader's own gateway waits until its peers have told the date, and a busy gateway among distant sites waits only for the nearest. Placement and members' choice of gateway count that round trip. |
| [The benchmark](benchmark.md) | Rows computed from a seed and sent on a schedule, with every answer checked against the log. |
| [Binding requests, leases and tokens to their ledger](binding-to-timelines.md) | Every batch names its timeline, and execution records it in no other. Leases name theirs too, and a read token can carry part of its header's hash. |
| [Blind spots of the simulator and of chaos](blind-spots.md) | Oracles for time, feeds, receipts and retention; power cuts that lose names. |
| [Blocks of 2 ms under a heavy load](block-interval.md) | Above 150,000 transfers a second, a replica with four cores no longer relaxes the block interval to 4 ms. That takes the daily peak's p99 from 133 to 130 ms, for 0.4 cores. Lighter loads are unchanged. |
| [A cluster comes into being once](bootstrap.md) | A majority of empty disks refuses to serve. The key that bootstraps it is bound to those disks, and used up. |
| [Who pays for a connection](budgets.md) | CPU time and memory are measured and charged to the strangers or to a member; members' certificates. |
| [Closing a business day](business-days.md) | A payment changes one cache line for each member, and a close copies those totals into its block. The history keeps the days, and the state only how the next one opens. |
| [Chaos, and its checker](chaos.md) | Faults on real processes, checked by replaying the final log and not by searching for an order. |
| [The schedule of CI](ci.md) | The steps of `.ci/run` run side by side. Those with limits in real time get cores of their own, and the simulator runs beneath them on every core, under `SCHED_IDLE`. |
| [What a request costs the client](client-batching.md) | A request goes straight into the batch that it travels in, with no task or timer of its own. |
| [What a client may conclude](client-errors.md) | A name that a retired logbook lacks is unknown, and never unpaid. A read connects to more replicas until one can answer. |
| [A monotonic clock that jumps ahead](clock-jumps.md) | A replica that sees a gap of over a second in its own clock stamps and reports no time until a majority's clocks show the same gap. If they do not, it forgets what it has counted. |
| [Coming back with a large ledger](coming-back.md) | A fetch goes to the disk and replaces the state only afterwards, a start reads its log a run at a time, and a catch-up pulls from several peers within a budget. A snapshot from elsewhere counts only with a certified seal. |
| [The connector](connector.md) | The connector keeps no state, and makes a file's ids and claims from facts that it reads once. A message takes two trips through the ledger, since its claims must hold before it pays, and JSON takes one. |
| [A required core, and how a client abandons batches](contract.md) | Five rules are required and the rest are options. Cancelling a stream abandons its batches, and nothing is looked up for them. |
| [Copies of a file that its name does not show](copies-of-files.md) | The ledger's state remembers a member's last 1,024 files, so a renewed date pays none of them again. Rows with no ids are claimed for 20 hours, so a new name needs `--again`. |
| [A pure core and four workers](core-and-workers.md) | A pure state machine and four workers with first-in, first-out queues, so that the simulator runs production's code. |
| [Cutting a revoked key's requests out of a recovery](cutting-a-log.md) | The operator names revoked keys to `kestrel recover`, and keeps or cuts their uncertified requests. A cut replaces the log's end with one empty block of the new timeline's first term. |
| [A cheaper way through the replica](data-path.md) | Blocks of 4 ms, small blocks run to completion, coalesced votes and a beat for members' sockets take a follower from 1.31 cores to 0.74 at peak, for about 2 ms of p99. The targets of 0.6 cores and 123 ms were missed. |
| [Dates after a restore, and clocks without witnesses](dates-and-lone-clocks.md) | No command confirms a date by its own clock. Clocks that say a date before the ledger's creation cannot refuse its first block. |
| [The deadline of an offer](deadlines-of-offers.md) | From rules 5 on an offer may name a date at which it can no longer be made or answered. Its lifetime still decides when it expires. |
| [The delay proxy](delay-proxy.md) | A TCP proxy that sleeps in `ppoll`, since Tokio's timer would cost 3 ms of a 10 ms margin. |
| [Details for the payee](details.md) | Details are an opaque wrapper in the payment's block. Their hash goes into the request's stamp and seal, so no salt is sent or stored, and a receipt keeps the form that release 0.3.0 verifies. |
| [The directory, and presence](directory.md) | A member's row has a BIC and two flags, and a payment that a flag stops is refused as `unknown_payee`. Replicas notice a silent payee from final events alone, and the cluster's health does not change for it. |
| [One budget for the disk's background work](disk-budget.md) | Background work takes turns at one rate, which follows the log's syncs, and whatever must keep up has an even schedule besides. The filters of ids keep four bits for each id, since random reads, and not bytes, exhaust an old ledger's disk. |
| [Between a member and its gateway](edge.md) | One thread serves members, and the gateway tells them when to batch. |
| [Holds in elapsed time, and a date that follows a majority](elapsed-time.md) | Holds age by a lower bound on elapsed time that uses no wall clock. The date follows clocks on which a majority agrees, and jumps by over a day only once the operator confirms it. |
| [The end of rules 2](end-of-rules-2.md) | A block of rules 2 that shows every voter on 0.4.0 or later starts rules 3, with no request. Code that served only programs of 0.1.0 and 0.2.0 is deleted, and their indexes are made again once. |
| [Events that no request caused](events.md) | Execution lists a block's events. Each ending has a leaf, and a feed shows events in a list of their own. |
| [The export](export.md) | `kestrel export` decodes stored blocks on the reader's machine, and its cursor is a height with part of that header's hash. So it needs no new call, and no knowledge of timelines. |
| [Serving 900 feeds and 20,000 reads a second](feeds.md) | Readers pull pages by cursor, on one coarse tick. |
| [How links, clients and proofs follow a change of the voters](following-handovers.md) | A handover is a public proof that needs no decoding of the state. Links, clients, backups and archives each verify the chain of handovers from the founding keys, so no settings file and no profile has to change when the voters do. |
| [Fuzzing past the checksums](fuzzing.md) | Mutated recordings of a real cluster, with checksums mended so that they get past the door. |
| [Definitions that the standard generators can use](generated-clients.md) | The OpenAPI document has strict schemas for requests and open ones for answers, in forms that generators get right at their default settings. Nothing changed on the wire. |
| [Hard bounds at the edge](hard-bounds.md) | What a library may be given is bounded outright, and a backstop acts on measured memory. What balance proofs still showed was [closed later](../bugs/security/S6-admitted-exposures.md). |
| [The header keeps its form](header-keeps-its-form.md) | New values of the whole ledger go into `Globals`, under the header's `state`, so that existing verifiers keep working. |
| [History is given up only by name](history-by-name.md) | Every restore makes one survey, which only `--give-up-after` overrides. The floor passes only blocks that are verified or named, and the ledger itself shows that it has an archive. |
| [An index of payment ids that does not slow with age](id-index.md) | Sorted slices on the disk, rewritten in turn, bound a new id at one read. They are derived from the segments' own indexes, and count only for the segments from which they were made. |
| [Why an old ledger was slow, and who reads the index of ids](id-reads.md) | The 8 s of `aged` came from a throttled disk that seven replicas share, and not from the index. The seconds of `five-days` came from one thread that waited for each read. A prober now overlaps the reads, and never waits. |
| [An id is new only if the ledger can show it](ids-new-only-if-shown.md) | A number no longer exempts an id from naming `since`. After a recovery, a plain height counts as at most the last that was kept, and a time reaches the gateway as a time. |
| [Snapshots that cost by what changed](incremental-snapshots.md) | Changed rows are a layer on the last snapshot but one, and each snapshot rewrites the oldest chunks in proportion. |
| [The independent check](independent-check.md) | Written from the documents alone, in Python, against the shipped binary. |
| [Instructions from before a recovery](instructions-from-before-a-recovery.md) | The connector and `file send` pay no unrecorded instruction that is older than the last recovery, until its sender names that recovery. |
| [Keeping signed blocks when a snapshot replaces the log](kept-tails.md) | The log above the final height is stored before a fetch, and enters the history once the chain of headers proves it. |
| [A state digest without trees](keyed-sums.md) | Every header holds a keyed XOR of all rows, a background sweep seals the state, and a later header certifies the seal. A balance is proven only when a query in the log asks for it. |
| [Keys in PKCS#11 tokens](keys-in-tokens.md) | The client signs through one trait. A key that may block signs on a thread of its own, one batch at a time, and a key's file says where in which token it is. |
| [A loop on each lane in place of a task for each stream](lane-loop.md) | A lane serves its open `Submit` streams and feeds of events in groups, in one task. Events are pushed to their readers once, and leave with the next response. |
| [Four scenarios that failed on links and copies](late-copies.md) | A lasting jam disproves a configured rate, a copy's wait starts when its batch reaches the leader, a gateway queues at most 100 ms of copies, and near links open the far links' windows. |
| [Folders and names](layout.md) | The server and the history are folders that import only downwards, and code uses the field's own words. Names that users see stay. |
| [Why we kept a leader](leaderless.md) | A leader, with votes sent to all. Having none would gain 9 ms at one site, and stall on the loss of any replica. |
| [A benchmark that can show the targets](lean-benchmark.md) | Most members run the client's protocol straight on their sockets, all answers go to one audit that forgets what it has judged, and `--one-site` presigns the other sites' batches. The generator misses its target of 4 cores. |
| [Executing the national load](lean-execution.md) | The streaming executor stays. Each of its largest costs was cut in turn with no change of any result, and most of the gain came from signatures and their hashes, not from the rules. |
| [Three limits of files that stay](limits-of-files.md) | A renewed date past retention, equal rows under a new name, and details before rules 4 were examined again. The options were judged by the code and its tests, and none was built. |
| [Links between replicas, and the operator's way in](links.md) | Each replica sends only on connections that it dialed, and drops what it cannot send. |
| [Our own log, plainly appended to](log.md) | Our own, plainly appended to, with one frame for each sync and a witness. |
| [Logbooks on payment ids](logbooks-on-ids.md) | Each name is sent with a number and an id, and the ledger keeps a checksum of the ids for each range of numbers. That replaces claims, bindings, marks, pledges and stars. |
| [A long history: skip indexes, and backups as increments](long-history.md) | A tree of skip indexes over the segments, named by height. A backup is an increment by starting where the last one ended. |
| [Copies that were lost in a short partition](lost-copies.md) | A gateway that has heard no majority forgets who holds its copies. Otherwise a new leader counts on copies that never arrived, and a backlog drains at a quarter of the usual rate. |
| [The way out of a lost majority](lost-majority.md) | One command moves every replica to a new timeline, and the ordinary recovery round copies the best log. |
| [Bounding the times of a leader that lies](lying-leader.md) | While a majority of the clocks agree, voters refuse blocks whose date or elapsed time has run over 90 s ahead of them, and no peer's report counts for more than they allow. |
| [A majority of witnesses](majority-of-witnesses.md) | A replica believes a rebooted peer's reading of its clock, and takes a new boot date, only once a majority has borne that clock out. The boot date allows for drift, but not for time spent in doubt. |
| [What sets the pace under overload](majority-pace.md) | A majority and one spare set the pace, a broad load gets blocks of up to 12 ms, and late syncs no longer cut the load that was being carried. That carried 13% more on seven machines. A million a second is still not carried. |
| [Running the tests on many seeds](many-seeds.md) | CI runs 20,000 fault seeds, a third of them through the transport, and 1,600 overloads. The timed scenarios take any seed. |
| [Lanes, groups of signatures, and a framer beside `h2`](member-lanes.md) | Each member's connection keeps to one thread, signatures are checked in groups, and most messages of `Submit` and `Feed` bypass `h2`, which still keeps the send windows. |
| [Limits of each member's own](member-limits.md) | No shared pools; spans of clients are retired; every gateway charges every final block to a token bucket. |
| [Migrating a ledger of 0.1.0](migration.md) | One plan, made from a majority's logs by frozen rules, adds one block and gives every replica the state after it as a new genesis. |
| [Checking the protocol exhaustively](model-check.md) | A small model in stateright, in which each bug must be found within the bounds that the protocol passes. |
| [A file's name stands for one list of rows](names-of-files.md) | Every file has a name, which a claim binds to its rows. Any change but added rows sends nothing, and files are never compared with each other. |
| [Naming a payment](naming-a-payment.md) | One lookup finds a payment by its payer and id. A message carries only the names that lead back to its payment, and the reader's own connector supplies those of an earlier one. |
| [What one member can do to the others](neighbours.md) | A block releases 256 expired holds of each member, whose requests wait for the rest. A member has 16 reads at a time in front of the blocks. |
| [Headers carry no accumulator](no-accumulator.md) | The chain of headers up to the next certificate, and no accumulator. |
| [Notices](notices.md) | A notice takes the same evidence as a return, so only a payment's two members can send one about it. Its event fits the existing row, and the API gives notices and closes in lists of their own, to readers that ask. |
| [Observers](observers.md) | An observer is a catch-up that never ends. It asks for everything that it gets, and learns how recent it is from surveys that a current peer confirms. So it needs no new way to move blocks, and no voter waits for it. |
| [Offers that the payee accepts](offers.md) | The offer's row is all that makes an answer count. A repeated answer is resolved from the history. |
| [Old archives, other buckets, and a machine's limits](old-archives.md) | Each time limit covers a step of fixed size, each caller lists only the part of the archive that it needs, and the scrub keeps a position in each copy. The layout of blocks and snapshots is unchanged. |
| [One floor, as ledger state](one-floor.md) | Replicas delete history only below one first retained height, which `set_floor` raises through the log. A nearly full majority refuses members, a ballast file lets a full disk start, and `/readyz` waits for copies of the history. |
| [One machine that lags, hangs or is rebuilt](one-machine-fails.md) | Only an overload is slowed for a straggler. A replica whose executor or disk has hung for 200 ms stops serving and hands over. Bulk takes what payments leave of a link. A national rebuild takes about four minutes by arithmetic, and has not been run. With seven replicas on one disk, a rebuild at the daily peak still misses its target by seconds. |
| [Orders for what cannot be undone](orders-for-what-cannot-be-undone.md) | Under rules 5, raising the floor, retiring clients and confirming the date take an order where approvals are required. An archiver's key, the withdrawal of one order and the freeing of retired ranges do not. |
| [What binds spreading and failover on real processes](paces-on-busy-machines.md) | At a million a second the executor and waits for a core bind, and not the links. Paces now make up for late timers, which has gained only in simulation. Five latency targets are still missed. |
| [Packages, and one JSON form](packages.md) | debhelper packs the release binary into two Debian packages that restart nothing and own no data. The containers are tested without an engine. The command line writes the contract's messages as its JSON. |
| [The parties of a message, as details](parties-in-details.md) | Each ISO 20022 transaction goes into its payment's details as canonical JSON of its elements. No schema is applied when it is sent, and the payee's message is fitted to one. |
| [What a refusal may tell](private-refusals.md) | To learn that another's account can be paid, pay it. |
| [The speed of reads](reads.md) | Feeds, statements and searches skim a stored block, and decode only their own requests. A block's receipts share one tree, and a Python logbook sends up to sixteen batches after one check. |
| [A replica that moves away and comes back](recovery.md) | Peers remember the log position of each replica's last recovery, and a restart asks three of them. |
| [Repairing the outline by segments](repairing-the-outline.md) | An observer's index of the archive may have gaps. Each pack is proven by its own certificate, a segment that is damaged or given up is dropped and filled again, and a client takes *too old* only from an observer that has the archive. |
| [Replaying the log at boot](replay.md) | One state digest for a whole run of blocks, held against its certificate. Catching up still computes each. |
| [Resolving by block](resolving-by-block.md) | Every lookup in the history is filed under the next page or block that it needs, and one read serves all that wait for it. A block that details have made large has a directory, so only its wanted pages are read. |
| [Restarts that do not slow with age](restarts-at-any-age.md) | Segments lie in volumes of a thousand, and a start reads one file of heads for each. The index of ids loads on all cores. A replica with 6.5 billion ids serves 3 to 4 s after a kill. |
| [Returns, stated currencies and identified funding](returns.md) | A return is a signed transfer that names its payment. The gateway attaches that payment's amount and date from its history, and the ledger keeps a row only for payments that were returned, for 90 days. |
| [A revocation that a replica missed](revocation.md) | A replica answers alone for 10 s after a majority's pulses last showed it current. |
| [The roster, and changing the voters](roster.md) | The voters and their keys change in one step, by closing an epoch, with no restart. In the timed simulator a change stalls 60,000 payments a second for 113 to 203 ms, also with three of seven dead. |
| [The floor waits for a second archiver](second-archiver.md) | Archivers with different keys report in the ledger how far their archives reach, and a gateway lets one free only what another has reported. A cluster with one archiver still rests on that one's word. |
| [What the operator sees of an attack](seeing-abuse.md) | Latency dated back by the thread's lag; late members are counted; a Misra-Gries sketch names the heaviest. |
| [Invariants in place of cases for settlement](settlement-invariants.md) | Under rules 5 a close, a reservation and a change of model check what must be true of the state, and no longer look for known bad histories. Each refusal comes before the central bank pays. |
| [Each member's share of a gateway](shares-of-a-gateway.md) | A gateway's memory and its readers of the history are each shared by weighted fair queueing. Light members have a reserve, and a read ends by its cost. |
| [Short blocks under any load](short-blocks.md) | A block holds 4 ms of execution, and a file leaves room in its gateway's window. That cut the others' p99 during a file from about 172 to 138 ms. The ceiling, the step and the peak's CPU time did not clearly improve, and a backlog can drain too slowly. |
| [Leaving a gateway that is sick but not dead](sick-gateways.md) | A gateway says that it is slow when it stays behind the certificates, whatever the cause, and for longer after each relapse. A client also leaves one that its spare does not list, once a batch is late. It probes for a lost packet, and avoids a gateway that keeps falling silent. |
| [The simulator](simulator.md) | Our own event queue, with the truth taken from the signers, and planted bugs to show its strength. |
| [Spending the near sites' spare time, and what still binds](spare-time.md) | Near gateways batch more under heavy load, a sweep looks twice, and votes are checked from tables. A step to a million a second then had a p99 of 148 to 149 ms on a calm, warm machine, against 153 to 155. The peak's three targets, the file's, the flood's and four million a second are still missed. |
| [Speed under loss, failover and catch-up](speed-under-faults.md) | QUIC packed small datagrams together, which made single losses look like outages, so each now has its own packet. A follower's backlog is paced, and no longer slows new blocks. The election is unchanged. |
| [Spreading batches past the leader's link](spreading.md) | A busy gateway sends the followers copies of what it forwards, named by their hash, and appends leave those bytes out. Other followers carry what its link cannot. Logs hold whole blocks. |
| [Failing over in two hops](succession.md) | Pre-votes and votes are sent unasked. Votes that can be taken back were faster, and lost. |
| [TCP between replicas](tcp.md) | A new leader's links are cold, and CUBIC cannot bear loss. So windows are opened in advance, and BBR is renewed before it pauses. |
| [One machine with a thin link](thin-links.md) | A replica whose peers single it out, while its link carries less than it did, stops serving and leading. Under overload a slow leader stays. A short queue no longer throttles a gateway, and parity goes only on the paths that lose packets. |
| [Telling timelines apart](timelines.md) | Each timeline has its own range of terms and lists its branch points, so every block and certificate shows whether it belongs. |
| [CSV states its total](totals-of-files.md) | `file send` demands the total of CSV, and a title is never interpreted. The reader refuses only what a total cannot show. |
| [What a replica may conclude when digests differ](verdicts.md) | The build may be what is wrong: a verdict is a certificate in the log, which each start checks again, and a disputed header withholds votes. |
| [The wall clock as the witness of a lone monotonic clock](wall-clock-as-witness.md) | With fewer than two peers in touch, a replica takes off its elapsed time whatever its monotonic clock has gained on its own wall clock. That can only make a hold late. |
| [A spare connection that can take a backlog](warm-spares.md) | A backlog goes to the spare oldest first, in messages that fit TCP's slow start. A busy client keeps the windows open there in both directions, with padded pings. The clients of a crowd scatter over several spares. |
| [What a proof says, and what it gives away](what-proofs-say.md) | A type for each meaning, currencies in the leaves, and blinds that never repeat. |
| [No part of an answer passes for the whole](whole-answers.md) | `statement.csv` streams the whole period. Later pages of all balances are rewound to the first page's height from the history. A statement of a period that has not ended is `interim`. `kestrel hold confirm` finds its hold's reference in the feed. |
| [Gather, decide and scatter](working-set.md) | The ledger keeps its streaming executor. A working set that several threads fill and write back gives the same results, but did not shorten the serial step enough to pay for its joins. Snapshots are now encoded on several threads. |
| [The bytes that a replica writes](written-bytes.md) | Under a heavy load a snapshot now waits for about as many requests as the state has rows. Each block is still written twice, and a signed operation still takes 118 bytes of history against a target of 100. |

## Partly replaced

| Decision | What was chosen |
|---|---|
| [Backpressure: where the queue should stand](backpressure.md) | The leader brakes for a straggler, and every worker's queue is bounded. Windows at the gateways came first, and lost. It was partly replaced by [lanes at the leader](lanes.md), and then by [the flow controller](flow-control.md). The bounds on the workers' queues remain. |
| [How far to trust the boot marker](boot-marker.md) | It stays, but is believed only in memory, and convicts a disk only with proof. It was partly replaced by [restored memory](restored-memory.md). |
| [Claims of files](claims-of-files.md) | Before any row is sent, a refused transfer of nothing binds the file's name to a digest of its rows. Rows keep the ids of 0.2.0 for ever. It was partly replaced by [names of files](names-of-files.md). |
| [When a client leaves its replica](client-failover.md) | Keep-alives while an answer is owed, and a spare stream that is already open. It was partly replaced by [the client protocol](client-protocol.md), in which the gateway decides. |
| [Sequence numbers that are hard to get wrong](client-numbers.md) | The application's own database row, or else a logbook of payments' names. It was partly replaced by [who may choose a number](who-numbers.md). |
| [A client protocol that a bank can implement](client-protocol.md) | The gateway decides and the client obeys: a credit, one `Retry`, and rules for failing over that are all in the .proto. It was partly replaced by [a required core](contract.md), which makes most of the rules optional. |
| [Copying history from several peers](copying-history.md) | A sliding window of pieces from several peers, paced to half the link and checked from the top. It was partly replaced by [one-floor](one-floor.md). |
| [A crowd under overload](crowds.md) | The send interval follows the queue up to 500 ms, a crowded gateway announces longer pauses between keep-alives, and near gateways spend their spare time on fewer signatures. It was partly replaced by [one send interval](send-interval.md), which has another backoff. |
| [A deeper pipeline on busy cores](deep-pipeline.md) | The leader takes its executor's capacity from CPU time, lets a broad load fill the pipeline twice as deep, and serves a brief queue in order. Before, its rate fell until a block passed the executor in 12 ms, with cores idle. It was partly replaced by [the pace under overload](majority-pace.md), whose depth does not follow CPU time. |
| [One rule of doubt for restored machines](doubt.md) | A replica counts in nothing while a peer's reading shows that it has lost time, and counts no peer that lacks such a reading until a witness or the wall clocks bear it out. Peers also keep the heartbeats and the vote that would expose it. It was partly replaced by [a majority of witnesses](majority-of-witnesses.md). |
| [Execution and its roofline](execution-roofline.md) | With the trees gone, execution waits mostly for memory. It hashes openings unsorted, prefetches in bursts and decodes the commonest requests directly. It was partly replaced by [executing the national load](lean-execution.md), which changed the prefetching and brought a direct decoder back. |
| [Which executor](executors.md) | One thread applies the rules in order while others decode and hash. It beat optimistic and scheduled execution. It was partly replaced by [the streaming executor](streaming-executor.md). One thread still applies the rules in order. |
| [Payment files](files.md) | `kestrel file` pays CSV and ISO 20022 files at the member's end. Each transaction's payment id follows from the file, so the command keeps no state and is safe to run again from any machine. It was partly replaced by [claims](claims-of-files.md), [names](names-of-files.md) and [totals](totals-of-files.md) of files. |
| [One flow controller](flow-control.md) | Reported capacity times a gain that follows delay; a fair queue; credit. It was partly replaced by [the streaming executor](streaming-executor.md), whose controller has a plain window, and by [the admission layer](admission.md). |
| [Freeing a full disk](full-disk.md) | Retention runs before a start writes anything, and records its floor by a rename. It was partly replaced by [one-floor](one-floor.md). |
| [Reading a genesis file](genesis-files.md) | `init` reads what spreadsheets save, refuses whatever is ambiguous, and prints each currency's total. It was partly replaced by [totals of files](totals-of-files.md). |
| [The history: segments with unsorted hash postings](history.md) | Segments with unsorted hash postings, at a fiftieth of the CPU of a B-tree or an LSM tree. Gaps are filled downwards. It was partly replaced by [skip indexes](long-history.md), for which the postings are sorted, and by [copying from several peers](copying-history.md). |
| [Verifying from a table for each key](key-tables.md) | Each signature is checked by itself from a comb table of its key, eight at a time with AVX-512 IFMA. The library decides whatever the tables do not accept. It was partly replaced by [executing the national load](lean-execution.md), which changed the tables' shape and their costs. |
| [Leaving a starved gateway, and finding the best with few handshakes](leaving-and-finding-gateways.md) | A starved gateway says so and its peers report it, unless they lag too. An idle client dials one replica and rules most others out by their round trips. A crowd that loses a replica makes only the handshakes that are due. It was partly replaced by [sick gateways](sick-gateways.md) and [warm spares](warm-spares.md). 10,000 members do not connect within 3 s. |
| [Old payments, from the archive](old-payments.md) | An observer keeps a second history that has every index and no block, and fetches each block from the archive by its address. A voter takes an old payment's receipt as the evidence for a return. It was partly replaced by [repairing the outline](repairing-the-outline.md). |
| [Packet loss](packet-loss.md) | While packets are being lost, messages go as QUIC datagrams, three times directly and once through a third replica. TCP repairs the rest. It was partly replaced by [parity](parity.md). |
| [Parity in place of copies](parity.md) | While packets are being lost, each path's datagrams are followed by Reed-Solomon parity. Groups are as short as the uplink can afford, and a relay covers outages. It was partly replaced by [thin links](thin-links.md), which confines it to the paths that lose packets. |
| [Payment ids](payment-ids.md) | The ledger remembers a minute of ids in a queue, and a gateway searches Bloom filters and an index for the older ones. Execution checks that the two cover every height. It was partly replaced by [a million offers](a-million-offers.md), which changed what a spent budget does. |
| [One meaning, two transports](public-api.md) | One service under both gRPC and HTTP, with JSON and OpenAPI derived from the contract. It was partly replaced by [budgets](budgets.md), which took the place of its limits on connections and calls. |
| [Answering a repeat without reading its block](repeats.md) | The index names a piece of a block that can be read alone, and lookups have a thread of their own, with turns of equal work. It was partly replaced by [resolving by block](resolving-by-block.md). |
| [How a replica notices that its memory has gone back](restored-memory.md) | A gateway recognises a batch by its bytes. Peers greet a replica with what they remember of its heartbeats and its clock, and a process that has forgotten either restarts by itself as untrusted. It was partly replaced by [one rule of doubt](doubt.md). |
| [One send interval, and a backoff that settles](send-interval.md) | The interval is a planned part, bounded by the gateway's floor, plus a backoff that follows the leader's standing queue and holds what worked. The Rust client counts it from a message's first request. It was partly replaced by [a gateway in a crowd](a-gateway-in-a-crowd.md), which holds less of the backoff. 300,000 signed operations a second from 10,000 members still do not fit on one machine. |
| [Settlement models](settlement-models.md) | Under rules 4 a currency is prefunded or net. A prefunded one has no settlements, and a net settlement moves the balance. The clearing guide had mixed the two, and so paid a payee twice. It was partly replaced by [the invariants of rules 5](settlement-invariants.md). |
| [Signed batches](signed-batches.md) | A member signs each batch with Ed25519, and every replica verifies it as a rule of execution. It was partly replaced by [key tables](key-tables.md), which changed the verifier and its costs. |
| [Snapshots: when, how fast, and from whom](snapshots.md) | At the same heights on all replicas, written in small syncs, fetched from several followers at once. It was partly replaced by [incremental snapshots](incremental-snapshots.md), which changed what is written and how often, and by [the disk's budget](disk-budget.md), which sets how fast. |
| [The state digest, and how the final state is read beneath speculation](state-digest.md) | Dense tables under Merkle trees of arity 4 with derived blinds, changed in place and undone from records. It was partly replaced by [keyed sums](keyed-sums.md). |
| [Streaming blocks through the executor](streaming-executor.md) | One thread applies while others decode the next block and hash the last. The controller keeps two blocks in it, and has a plain window. It was partly replaced by [a block's way](a-blocks-way.md), which prepares a block as soon as it is queued. |
| [Ten thousand members on one replica](ten-thousand-members.md) | Members evicted each other because files were reserved for strangers, and a crowd behind one address evicted its own handshakes. Both are fixed, and members get a pool of threads only while they need it. It was partly replaced by [lanes](member-lanes.md). |
| [Who waits for whom inside a replica](threads.md) | A plain thread for the protocol, apart from its sockets, with locked queues in place of channels. It was partly replaced by [senders that write to their own sockets](../measurements/tail.md), and by [running small blocks to completion](data-path.md). |
| [One judgement of the leader](unfit-leaders.md) | Gateways report where their work waits, and a leader makes way when most wait too long and another could do better. That replaces six timers. A replica that has lost the lead waits three times as long each time. It was partly replaced by [thin links](thin-links.md). |
| [Versions of the rules](versions.md) | Named in each header, attested by the leader, activated through the log, and pinned by golden files. It was partly replaced by [migration](migration.md). |
| [Who may choose a number](who-numbers.md) | Only somebody who remembers every number given out. The ledger may veto, and never offers. A restore signs the history again. It was partly replaced by [logbooks on payment ids](logbooks-on-ids.md), which send no claims. |

## Replaced

| Decision | What was chosen |
|---|---|
| [One rule for refusing a file](admission-of-files.md) | No row is sent if the ledger has the file in another form. A claim shows that, and so does a payment that has lost its row while an unpaid row could be that payment. It was replaced by [names of files](names-of-files.md). |
| [Elections and the leader's place](elections.md) | Our own timers, ranked by where the leader is best placed. Parcels travel with the vote. It was replaced by [the election in two hops](succession.md). |
| [Lanes: the queue moves to the leader](lanes.md) | An overload queues at the leader, in a fair lane for each heavy member. It ended a storm of retries that fed itself. It was replaced by [the flow controller](flow-control.md), which keeps the queue at the leader. |
| [Ledger time](ledger-time.md) | Bounds on the true time, held over on the monotonic clock. It was replaced by [elapsed time](elapsed-time.md). |
