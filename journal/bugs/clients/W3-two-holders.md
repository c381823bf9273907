# W3: two holders of one logbook or lease were told a false "settled", or paid twice

**Status:** fixed. A lease now [names its timeline](../../decisions/binding-to-timelines.md#leases). A sender that is cloned with its memory has [its own page](restored-sender.md).

The claims, bindings, marks and stars on this page have since been [replaced by payment ids](../../decisions/logbooks-on-ids.md).

## How it showed

A standby opened an up-to-date copy of a logbook. Both gave the next number to equal payments, both were told "settled", and one was made. An old copy did
the same while a payment was in flight, and so did a copy of the command line's lease directory. A forked Python process added a name that its parent
did not know of, so after a restart the later names had other numbers, and one was paid twice. A check of the promises also found that one flipped bit in a name paid it twice.

## Cause

Every copy of a logbook made the same claim, and nothing in the ledger said which name a number stood for. Its lines had no checksum.
A recovery could also forget which copy had won, while that copy stayed open and went on believing it.
A lease was believed whenever the ledger agreed on its next number, which it does for every copy.

## Fix

**The logbook**, in both clients. Each line carries a hash that is chained to all before it. Before a payment is sent, that hash is recorded in the ledger, as the
reference of a transfer of nothing. These *bindings* count up from 2^52 under the logbook's own client number, and each is sent only after the one before it is
recorded. Where two copies differ, the ledger records one binding and tells the other `conflict`, so only one copy ever sends under a number. Names that are
written while a binding is on its way share the next. An opening checks the file against the ledger's last binding. The Python logbook also refuses to work after a fork.

A recovery keeps a first part of the log. So while the ledger has the one of a logbook's bindings that stands last in the log, the *anchor*, it has them all. The logbook
looks the anchor up, linearizably, before it sends a payment and again before it believes the answer. If the anchor is gone, it checks the file as an opening does, binds what is
missing in order, and sends the payment again. A [later repair](U1-logbook-after-a-recovery.md) has it ask for the timeline first, and look before it binds.

| Option that lost | |
|---|---|
| The name's hash in the payment's reference | It is the payer's own field, and a release has none. It would not stop one name being paid under two numbers. |
| Sending the binding again, in place of looking it up | After a recovery that records it anew, with no regard to the bindings below it. |
| A new claim at each opening | The earlier holder goes on, with numbers that the later one gives out too. |

**The lease.** Its holder makes an empty file when it ends, and writes that file's inode and change time, and the machine's boot id, beside the numbers. No program can give a copy those, so
a copy takes a new client number. A machine that is cloned with its memory keeps all three, and so does a file system that is rolled back without a reboot. So a holder
that goes on first spends the next number on a transfer of nothing with a random reference. The ledger records one such claim, and any other holder takes a new client number.

## Test

In `crates/cli/tests/client/numbering.rs`: `of_two_holders_of_a_logbook_only_one_pays`, `an_old_copy_of_a_logbook_takes_no_number_that_may_be_in_flight` and
`a_copy_of_a_lease_gives_out_no_number_of_the_original`. For the claim, `a_lease_that_is_rolled_back_with_its_file_system_gives_out_no_number_twice` and
`of_two_equal_leases_that_are_taken_at_once_only_one_goes_on`. For a recovery, `a_logbook_that_stays_open_through_a_recovery_shares_no_number` in `crates/cli/tests/operating`.
For Python, `test_two_holders.py` and `test_forgetting.py` in `clients/python/tests`.

## Cost

- A new name takes four round trips where it took one, and a known name three. Two of them are reads, which in Rust all waiting payments share. Each has the client's whole deadline.
- The reads are linearizable, and a member gets only [ten barriers a second](../../../docs/limits.md#linearizable-reads) at a gateway. In the [review's](../../reviews/review-of-the-edge.md) one run, on a busy machine with three replicas on
  loopback, a Python logbook fell from 81 to 16 payments a second with one thread, and from 282 to 165 with 128.
- A command without `--client` and `--seq` takes one more round trip, and leaves a refused request in the feed and the history, unless it takes a new client number. Its numbers go 1, 3, 5.
- The member's feed and history get one more refused request for each group of names, which is one for each payment if they are sent one at a time. A logbook takes two ranges of numbers.
- The logbook's format changed. A file of an older version is refused, and left as it is.
- A lease does not outlast a reboot, so each reboot costs a client number for each lease in use.

## Review

A review broke the first version in three ways. `clients/python/tests/test_forgetting.py` has a test of each, and for Rust there are
`without_its_history_only_the_copy_of_a_logbook_that_won_opens` and `a_bad_last_line_stays_until_a_new_name_takes_its_place`.

- A copy that had lost a binding opened again once that was past retention. The winner now marks the group in its file, and without the mark such a file is refused.
  So is an honest one that was closed, or whose process died, just before the mark, if it then stayed closed for the whole retention.
- A last line that a power cut had spoiled refused the file for good, and a refused opening had already cut off a last line that was only damaged. A bad last line now
  counts as torn unless the ledger has bound it, and it is cut off only when a new name takes its place.
- At the limit on ranges, a logbook opened and then could not pay. A new one now takes both its ranges when it opens.

## A payment that outlived its binding

A payment that was on its way during a recovery could be applied after the recovery had lost its binding. A copy that gave the same name another number then paid it a second time.

No client can prevent that alone, since the copy cannot know of the payment, and the sender may be stalled after its last look. But the ledger's rules need not change either. A batch can now name a
timeline, as a *fencing token*, and a gateway refuses it in any later one. A stream that has carried such a batch ends when its replica enters a new timeline, and the replica already fails the batches that it holds then.
Both logbooks name, in each binding and payment, the timeline in which they last checked the file. After a refusal they check it again, and send again only what is bound.
So a binding cannot go astray either, and needs no look after it.

The tests are `check/cases/payment_outlives_its_binding.py`, `no_payment_is_applied_without_its_binding_after_a_recovery` in `crates/cli/tests/operating`, and
`test_a_payment_that_outlives_its_binding_is_not_made_by_the_copy_too`. The cost is one more optional field in `Batch`. A replica of an earlier build ignores it.

## A payment that the application sent itself

An application could take a number from Python's `Logbook.seq`, or from Rust's `Numbered::seq`, and send the payment itself. That send named no timeline, so it could outlive its binding, and a copy paid the name again.

The logbook's own `Client` could add the fence. But a number can also go to another client, another process or the HTTP API, which has no fence, and a gateway cannot tell a logbook's client number from any other.
So a logbook now gives out no numbers. Python's `seq` raises a `LogbookError` that points to `submit`. Rust's `Logbook::number` returns a `Named`, which can only be sent.

The tests are `test_a_payment_that_the_application_sends_itself_is_not_made_by_the_copy_too`, and an example on `Named` that must not compile.
The cost is that an application which used those numbers must change. It finds a payment in the feed by the place in its decision, or by its reference.

## A copy that was idle until past retention

A recovery lost one copy's last binding, and the other copy made its own under that number. The first stayed unused until that was past retention. It could then not compare, believed its star, and paid a name
that the other had paid. A restore did the same, and if the client number was retired the copy was told `Retired`, which is a licence to pay anew.

The ledger forgets requests, but never which numbers are used. So after any recovery or restore ([even in a new file](C1-new-file-leaves-no-mark.md)), an opening first uses one more number, that timeline's *mark*. It is a hash of the
cluster's id and the timeline's name. The file's heading holds the sum of the marks that it has seen. If the ledger's marks have another sum, a copy may have gone on, and the stars do not count.
The heading is synced before the mark is sent, and after the stars of lost groups are gone.

| Option that lost | |
|---|---|
| Believing stars only in the timeline in which they were written | It refuses every honest logbook after a restore from a `--recent` backup, just when it must send its lost payments again. |
| Counting the marks down from 2^52, which takes no range | A second recovery can lose one copy's mark, and the other copy then takes the same number. |

The tests are `test_past_retention_a_copy_that_was_idle_since_before_a_recovery_pays_nothing_twice` and the four after `restore` in `test_forgetting.py`,
and `without_its_history_a_copy_of_a_logbook_that_was_idle_since_a_loss_is_refused` in `crates/cli/tests/backup.rs`. The costs:

- The format is version 4.
- A logbook takes one more range, and leaves one more refused request, for each recovery or restore after which it is used. At the member's limit on ranges it waits until the operator raises that.
  A file whose very first opening failed also takes one more.
- An honest logbook is refused if its last binding is past retention *and* a second loss has taken a mark after which it [went on](C5-mark-that-was-never-sent.md), as when one `--recent` backup is restored twice. Its owner must go on with a new file and client number.
- A retired client number is shown no marks. Once its last binding is past retention, all its names are `TooOld`.

## A payment that was kept without its binding

A leader that is cut off goes on ordering for a moment, and its log [can be the one that is kept](../recovery/S3-lost-revocations.md#a-deposed-leaders-last-blocks). In eight trials of eight on three real replicas, such a log
held a request that was sent after another had been acknowledged, and lacked that other. So it can hold a payment without its binding. A copy that had written as many names of its own, as during the outage,
was then told that payment's outcome for another name, and paid the first name again.

An opening now notices a used number that no binding covers. Only a file with a star over that number goes on, and it keeps the star until it has bound the name again.
The test is `a_payment_that_is_kept_without_its_binding_is_not_made_by_the_copy_too`, in `crates/cli/tests/operating` and in `test_forgetting.py`. It sets that state up directly.
The cost is that the honest file is refused too, if a power cut has just taken that star.

## A deposed leader's log that passed for a copy's own

That check missed a log which held one copy's binding and the other's payment, or a binding and its payment without the mark before them. The copy then paid a name again.

So the fence now names a height too, `Batch.after_height`. Both logbooks give that of their last check of the file, or of the last binding or mark since. A gateway that does not have that height as final sends the client to another.
One that has it may still take an old leader for the present one, so it also passes nothing on to a leader whose term is below that of its [newest certificate](C9-fence-takes-too-low-a-term.md). Every leader from that term on holds the block.
A linearizable read before each batch would do the same, but would cost a trip through the log.

`a_deposed_leader_orders_no_batch_that_relies_on_a_block_which_it_lacks` in `crates/cli/tests/operating` shows the gateway's half on three real replicas. The rule on terms has only a unit test, `nothing_goes_to_a_leader_that_may_lack_what_a_batch_relies_on`.
The logbooks' half is shown by `test_a_deposed_leaders_log_that_passes_for_a_copys_own_pays_nothing_twice` in `test_forgetting.py`, against a stand-in ledger, and by `a_fence_names_the_height_of_the_check_and_of_all_that_was_recorded_since` in Rust.
That the clients send the height is shown by `test_the_height_of_a_fence_reaches_the_replicas` and `each_batch_carries_its_own_fence_whenever_it_is_sent`.

The cost is one more field in `Batch`, which a replica of an earlier build ignores. A logbook that moves to a gateway which lags waits 100 ms and moves on. Payments of different groups no longer share a batch.

## A conflict that was none

In Rust, a copy that had lost was told `Conflict`, even for a name that it had paid itself and that a recovery had kept. From any other call that error says that the payment was not made.
The logbook had passed on the conflict of its *binding*, and used the same error for a failed check of the file. Both are now `Error::Logbook`, which says that the payment may have been made.
Python already raised `LogbookError`. The tests are `a_copy_of_a_logbook_that_lost_is_told_no_conflict_for_a_payment_that_was_kept`, in `crates/cli/tests/operating` and in `test_forgetting.py`.

## What remains

These have no fix in a client, because nothing that is left knows of the first use.

- A recovery forgets a lease's last claims, *and* the lease's machine is rolled back or cloned, with its seal, to just that point. Ledger and machine are then exactly as they were
  before the lost request, so its number is given out again. Only a new client number for every command would avoid that, and a member has 4,096.
  The expected failure is `a_lease_that_is_rolled_back_as_far_as_the_ledger_gives_out_no_number_twice` in `crates/cli/tests/operating`.
- A process is cloned with its memory while it holds a `Sender`, or a lease that it has claimed. Both send equal requests under equal numbers, and the ledger must take the second for a retry.
