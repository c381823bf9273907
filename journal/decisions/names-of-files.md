# A file's name stands for one list of rows

**Status:** current. The search for old payments [no longer ends](../bugs/files/unfinished-search.md) before the file's dates, and [two kinds of copy](copies-of-files.md) are now recognised.

**Summary:** Every file has a name, which a claim binds to its rows. Any change but added rows sends nothing, and files are never compared with each other.

## The problem

Release 0.3.0 let a file with its own ids change under its name, or have no name. So it [sought the file in other forms](admission-of-files.md): it guessed how a spreadsheet had respelt an id, read statements for stray payments, and claimed the ids of 32 rows.
After several rounds of fixes, ten rows of the known issues still came from that. It paid a row twice where a guess missed, and refused `SET-001` after `SEP-001` where one hit.

## The options

| Option | Result |
|---|---|
| More guesses | Each earlier one had added a wrong refusal |
| A name for exactly one list | The rest of a file that was short would need a new name, and rows without ids would then be paid again |
| **A name for one list that may grow at its end** | A prototype held 122 of 152 cases of files. Six paid twice, all after the command of 0.2.0 on a ledger of rules 3. The others expected an edit to be paid, or needed [totals](totals-of-files.md) |

The cost is that an edited file, or a retry of refused rows, needs a new name. A refused run calls no row unpaid, because an edited row has another id and a slow first run may still pay. Its advice is to finish the original first.

A `TxId` beside a UETR now uses up the id that it would have had alone. That replaces a search through 21 days of dates. A bank that numbers its transactions afresh each day is refused, even if it draws UETRs.

## Files of earlier releases

The ids and digests are unchanged. What is missing is a claim: 0.2.0 made none, and 0.3.0 none for unnamed CSV or for a message whose rows all have ids. Such an *old* file goes on only if every row is recorded, or with `--late`.

| The evidence | The file is |
|---|---|
| One of its first 32 made ids has paid another amount, or one of 0.3.0's row claims holds an id that it lacks | changed. `--late` does not override that |
| One of those ids or claims exists | old |
| It is dated before the last block of rules 2, or is CSV from before the last block of rules 3 once rules 4 are active | old |
| It is CSV with an id that was paid before the member's claim of its upgrade | old |
| An [unclaimed payment](#commands-that-were-not-upgraded) is linked to it | old |

The date is found by bisecting the headers, which takes one read on a ledger that never had older rules. Messages are not dated against rules 4, since 0.3.0 left claims of them, and a local `CreDtTm` would make every message of 14 hours old.

The first design had five holes, which were found by reading it:

- Under rules 3 no date shows when a member upgraded, so unnamed CSV of 0.3.0 with respelt ids was paid again under its new name. The last two rows above shrink that. Calling all such CSV old would refuse every member's first file.
- `--late` paid a message whose UETRs had been drawn again, although the claims showed that.
- A recorded prefix of an old file claimed the name, and an edited row could then be added. Such a claim now begins with `old`, and an addition to it is judged as an old file. So is one to a `list` of 0.3.0, whose later versions have no claims.
- The 32 least first claims are not 0.3.0's sample if most rows are alike, so the sample is made just as it was.
- Of two runs of one new file, the slower found the other's payments and called the file old. A refusal now reads the claims again.

Cases on real processes then broke the first of those fixes twice. It knew only English months, so it now goes by the form of a date. And it ended with rules 4, although a member may keep the command of 0.3.0 beyond them, so each member now claims its own upgrade.

## A respelt id keeps its amount

A [review](../reviews/files-and-settlements.md) broke the guess by form a third time, with `5-Jan`. Any text can be another's respelling, so the guess is gone.

| Option | Result |
|---|---|
| Call all CSV with ids old that is dated before the member's claim | Every member's first file needs `--late`, and under rules 3 every file needs `--created` |
| **Read the member's feed from the file's date to that claim, for a row's amount** | A file is old only if it could have been paid. One with no date is asked for it. A file that is made after the claim reads nothing |
| Compare the payee too | A newer directory or a corrected IBAN would hide the row |

On a ledger that retains no older rules the amount alone is not enough, or a member that had paid by program would have its first CSV refused there.

## Can a new identity be recognised?

The argument is that equal rows under a new name and new ids are the bytes of next month's payroll, that a later date is what a new file says, and that 0.2.0 did not record whose message it paid. These attempts to refute it were by reasoning.

| Attempt | Result |
|---|---|
| Refuse equal rows within some days | It would not refuse every recurring payment, so the argument overstates that. But a second equal instalment on one day is refused, and a copy that comes later is paid |
| Compare a message's `EndToEndId` and requested date | Both are the sender's to repeat or to change. One lease's two rents share them, and a new export moves the date |
| Remember every name for ever, as `--late` does | That does end the later date, but takes one of 4,096 ranges for each file. So this part follows from bounded state, and is no impossibility |
| Recover the customer from a payment of 0.2.0 | The id holds the settlement account, and the payer's IBAN reached the ledger in no form. Two histories leave equal ledgers |

So it stands for a new name with new ids, and for a later date given bounded state.

## Commands that were not upgraded

That argument does not cover what an earlier command pays with no claim, on any rules: 0.2.0's files, 0.3.0's unnamed CSV, and the `TxId` beside a UETR. The search for those was at first deleted by choice, and listed as a limit.
That was wrong, since 0.3.0 caught some of them and the ledger holds the evidence.

The obstacle was that a payment did not show who sent it, so a search would also compare this release's files with each other. Rows now go under a client number of their own, which costs no byte and needs no rule. What remains under client 0 is *unclaimed*.

| Option | Result |
|---|---|
| Have the ledger refuse the earlier commands | It cannot tell them from programs, and does nothing about what they have paid |
| Count each claim's rows off in the feed | Runs overlap, and one that crashed would cover another command's payments |
| Read the newest 10,000 entries, as 0.3.0 did | A busy account hides the payment |
| Compare amounts alone | A bank that also pays by program would need `--late` for nearly every file |
| Claim each span of the feed that was found clean | Undated CSV would be faster, but a member with programs has no clean span. It was not built |
| **Read back to the file's dates. Make each id again from the name, and compare amount and reference** | Chosen. No spelling is guessed. Up to 128 transactions with ids and references use the index of references, so an instant message reads only seconds of the feed |

Two existing cases broke the first version. A member on a line of 128 kbit/s could not read its own last file's 1,000 rows in time, so the gateway now sends only what went under client 0.
And a new pain.001 with no reference was refused for an equal amount of that morning, so such a row counts only from its `CreDtTm`.

A check by a second author found that 0.2.0 sent no reference in place of a structured one, and that a new UETR passed where there was no reference. Both are now refused.
It also found a stall: undated CSV read the whole history, in 3.4 s after 500,000 payments, and a message with no reference its whole day. So only the time since the file was made is now read without a bound.

What is left is a copy that nothing links to the payment: every id is new, and either all its dates are later than the payment, or its amount or reference differs too.
With another `TxId` in the first message, or another name for it, the ledger would hold the same and the copy would be the next instalment. `redated_message_of_an_earlier_release_is_paid_again.py` shows it.
One part is a cost and no impossibility. A payment from before the copy was made is found by its `EndToEndId`, or else only within half a second of reading, which is at least 16 pages. Release 0.3.0 read 10,000 entries.
Without that bound, a bank that pays 100 times a second under client 0 would wait six minutes for each message.
