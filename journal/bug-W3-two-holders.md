# W3: two holders of one logbook or lease were told a false "settled", or paid twice

## How it showed

A standby opened an up-to-date copy of a logbook. Both gave the next number to equal payments, both were told "settled", and one was made. An old copy did
the same while a payment was in flight, and so did a copy of the command line's lease directory. A forked Python process added a name that its parent
did not know of, so after a restart the later names had other numbers, and one was paid twice. A check of the promises also found that one flipped bit in a name paid it twice.

## Cause

Every copy of a logbook made the same claim, and nothing in the ledger said which name a number stood for. Its lines had no checksum.
A lease was believed whenever the ledger agreed on its next number, which it does for every copy.

## Fix

**The logbook**, in both clients. Each line carries a hash that is chained to all before it. Before a payment is sent, that hash is recorded in the ledger, as the
reference of a transfer of nothing. These *bindings* count up from 2^52 under the logbook's own client number, and each is sent only after the one before it is
recorded. Where two copies differ, the ledger records one binding and tells the other `conflict`, so only one copy ever sends under a number. Names that are
written while a binding is on its way share the next. An opening checks the file against the ledger's last binding. The Python logbook also refuses to work after a fork.

| Option that lost | |
|---|---|
| The name's hash in the payment's reference | It is the payer's own field, and a release has none. It would not stop one name being paid under two numbers. |
| A new claim at each opening | The earlier holder goes on, with numbers that the later one gives out too. |

**The lease.** Its holder makes an empty file when it ends, and writes that file's inode and change time, and the machine's boot id, beside the numbers. No program can give a copy those, so
a copy takes a new client number. A claim in the ledger would have put a refused request before every command's own.

## Test

In `crates/cli/tests/client/numbering.rs`: `of_two_holders_of_a_logbook_only_one_pays`, `an_old_copy_of_a_logbook_takes_no_number_that_may_be_in_flight` and
`a_copy_of_a_lease_gives_out_no_number_of_the_original`. For Python, `clients/python/tests/test_two_holders.py`.

## Cost

- A new name takes two round trips where it took one, and three if a binding is on its way. Each has the client's whole deadline. Python's `Logbook.seq` now waits for the ledger.
- The member's feed and history get one more refused request for each group of names, which is one for each payment if they are sent one at a time. A logbook takes two ranges of numbers.
- The logbook's format is version 3. A file of version 2 is refused, and left as it is.
- A lease does not outlast a reboot, so each reboot costs a client number for each lease in use.

## Review

A review broke the first version in three ways. `clients/python/tests/test_forgetting.py` has a test of each, and for Rust there are
`without_its_history_only_the_copy_of_a_logbook_that_won_opens` and `a_bad_last_line_stays_until_a_new_name_takes_its_place`.

- A copy that had lost a binding opened again once that was past retention. The winner now marks the group in its file, and without the mark such a file is refused.
  So is an honest one that was closed, or whose process died, just before the mark, if it then stayed closed for the whole retention.
- A last line that a power cut had spoiled refused the file for good, and a refused opening had already cut off a last line that was only damaged. A bad last line now
  counts as torn unless the ledger has bound it, and it is cut off only when a new name takes its place.
- At the limit on ranges, a logbook opened and then could not pay. A new one now takes both its ranges when it opens.

## Still open

- A lease cannot tell a copy that keeps all three marks: a virtual machine that is cloned with its memory, or a file system that is rolled back to a snapshot without a reboot.
  `a_lease_that_is_rolled_back_with_its_file_system_gives_out_no_number_twice` is expected to fail. A claim in the ledger at each hand-over would close it, and has not been tried.
- A restore or a recovery that forgets a binding forgets which copy had won. If a second copy then binds another name while the first stays open, the first may be told a false "settled".
  `test_a_holder_that_stays_open_through_a_recovery_shares_no_number` shows it, and is expected to fail.
