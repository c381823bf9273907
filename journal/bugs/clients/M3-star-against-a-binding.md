# M3: One copy of a logbook went by its star and another by its binding, and both paid

**Status:** fixed.

## How it showed

1. Two copies of a logbook each send a binding under the same number. B's is final, and B writes its star. A's reaches only a deposed leader.
2. A recovery keeps that leader's log, and so A's binding.
3. B is told that the binding is too old. It believes its star, sends the mark, and pays an invoice under the number that the binding covers.
4. A is shown the binding, and finds that it is its own. It goes on, and pays the invoice under its next number.

This was run with the Rust client on three real replicas, where the invoice was paid twice, and with the Python client on the stand-in ledger. Both tests set up step 1 directly.

It needs no gap and no disk that comes back, so undoing [Y6](../retention/Y6-gap-that-every-peer-let-expire.md) would not have helped. A replica does not tell its peers of blocks that its retention is about to take,
and it still answers from them. So with the same retention everywhere, one replica can say `too old` while another answers.

Two forms need no such disagreement, and were shown on the stand-in ledger. In one, retention passes while A is between its check and its mark. In the other, A checks the binding, writes its stamp and fails to send the mark.
It later takes B's mark for its own, and believes a star that it wrote after an earlier recovery.

## Cause

A star shows that a binding was final once, and not that the kept log holds that one. The mark was meant to let only the first copy go on. But all copies send the same mark, and a copy that can read its own binding ignores the marks.

## Fix

In both clients, an opening that is about to send a mark, and has only a star for its last binding, first uses one more number. This *pledge* is made from the hash of that group of names. It is odd, and marks are even.
The ledger keeps used numbers for ever, so no history is needed to see it. A file that lacks the group of a pledge is refused.

The opening starts again after its pledge, and every opening looks for pledges again after its mark. So of two that run at once, one sees the other's pledge or mark. Both may then be refused.

| Option that lost | |
|---|---|
| Never taking a `too old` back | No replica can promise that of a disk or a backup that comes back, and it would leave the last two forms. |
| The group's hash in the mark's reference | It passes retention too. |
| Believing no star after a loss | It refuses every honest logbook after a restore from a `--recent` backup. |

## Test

`a_binding_that_only_some_replicas_call_too_old_lets_one_copy_go_on` in `crates/cli/tests/operating`, and `clients/python/tests/test_pledges.py`. Only Python has tests of openings that overtake each other.

Random histories were run on the stand-in ledger, with timeouts, openings that overtake each other, any earlier log kept or restored, and `too old` at random. With two or three copies, 8 of 40,000 paid twice or shared a number before the fix, and none of 400,000 after it.

## Cost

A logbook whose last binding is past retention at its first opening after a recovery or a restore takes one more range, leaves one more refused request, and makes its reads twice.
Every opening that sends a mark makes one more linearizable read. The file's format is the same. An earlier build of a client takes a pledge for a mark, and is not stopped by it.

## A retirement hid the pledge

The ledger forgets which numbers a retired client has used. If the operator retired the number between steps 3 and 4, A saw no pledge. It could send no new payment, but it was told the outcome of B's payment for a name of its own.
It could also be told `Conflict`, or `Retired` for a name that B had paid under another number, which is a licence to pay it again.

**Fix.** A pledge is a refused request, so the member's feed still shows it. It stands before B's payment. It also stands after A's last binding, since A binds nothing more once it can see a pledge of B's.
So a retired logbook reads the feed from its last binding up to a decision before it passes that on. For `Conflict` and `Retired` it reads up to the height at which it learned of the retirement.
A pledge of a group that the file lacks is an error. So is a feed that cannot be read, or a recovery during the reading. A file that was made in the present timeline needs none of this.

| Option that lost | |
|---|---|
| A second pledge, under a number that A can look up | Once any history is past retention, a retired client's unused numbers are `too old`. So is a pledge at a replica that has dropped it, and A cannot tell the two apart. A feed has no gaps. |
| Answering only for groups that have a star | A may have a star too, from after a mark that a recovery lost. |
| Refusing every retired logbook after a loss | It would undo [J2](J2-retired-logbook-after-a-recovery.md). |

**Test.** `test_a_retirement_does_not_hide_the_other_copys_pledge` and those after it in `test_pledges.py`. For Rust, on three real replicas, the end of the test above, and `a_sole_logbook_that_is_retired_after_a_recovery_gets_its_answers`.

The random histories were run again with the Python client, now with retirements, recoveries in the middle of a call, and logbooks that stay open. With two or three copies, 83 of 80,000 gave a wrong answer without the reading of the feed, and none of 200,000 with it.

**Cost.** Only a retired logbook that is older than the last recovery or restore pays anything. It reads that part of the feed once for each opening, and makes one linearizable read for each page.
That is usually a few blocks. For `Conflict`, `Retired` or a payment that was sent long after the last binding it can be much of the member's feed, and a call can then outlast the client's deadline, which holds for each read.
If that part of the feed is no longer whole, an honest logbook gets the feed's error in place of those answers. Decisions from before its last binding need no feed.
