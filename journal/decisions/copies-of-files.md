# Copies of a file that its name does not show

**Status:** current.

**Summary:** The ledger's state remembers a member's last 1,024 files, so a renewed date pays none of them again. Rows with no ids are claimed for 20 hours, so a new name needs `--again`.

## The problem

[A file's name](names-of-files.md) is a claim in the history, which retention deletes. Past that, only the file's date says that it is old, and a script that gives `--created now` renews the date. A payroll that is sent twice in one afternoon under two names was paid twice too.
Both were listed as limits. An audit of the known issues found the first to be a matter of cost, and the second to have a usual guard.

## A renewed date

| Option | Result |
|---|---|
| A table of names in the state | Not built. It is a new table in the digest, the snapshots and the model, and needs a bound of its own |
| A sequence number for each file, as `--late` has | Each takes one of 4,096 ranges for ever, so a bank could send that many files |
| Keep the claims in the table of ids | That table is a ring, which forgets in the order of the log |
| Look in the archive | Not every ledger has one, and a read of it may fail for hours |
| **A sequence number for each file, in a window** | Chosen. The number is a count of the member's files above a hash of the name. A new one makes the ledger forget those that are 1,024 counts older. There is no new state, the member's limit on ranges bounds it, and the rule finds the oldest in one step |

The command reads the window, and repeats a number that has its hash. The ledger then answers as for any repeat: with its first outcome, or as too old. The hash covers the first row's parties and amount, since two customers may use one `MsgId`. Its 35 bits refuse a new file by chance once in 30 million.
The ledger cannot count a client's ranges cheaply, which ruled out forgetting by their number. The command instead chooses a count that leaves only a quarter of the member's ranges in the window.
It first counted in fixed steps. An independent test showed that files which are sent at once share a count, so they filled three quarters of the ranges for good. It also found that the connector did not remember a pain.001 with ids, that a file which grew or had `--again` left no claim of its rows, and that a file which was refused for its name did. The client's number was at first 2^53 - 1, which a program may well have chosen.

A file with 1,024 later ones is still paid again under a later date, and so is one that was first sent before rules 5 or by an earlier release.

## A new name

| Option | Result |
|---|---|
| Refuse equal rows for as long as they are retained | It refuses next week's payroll |
| For 24 hours | A daily file that comes a minute early is refused |
| **For 20 hours** | Chosen. The claim's id has the rows' digest and the ledger's day, and yesterday's is looked up |
| Also where the rows have ids | Not built. An id is the sender's word that a row is new |
| Also for a pacs.008 | Not built. Two customers' payments may well be equal |
| No way out but a changed reference | A retry of rows that were all refused is equal too, and so is a second instalment. Hence `--again` |

Earlier releases make no such claim, so [their payments are compared](../bugs/files/copy-of-an-old-file.md) with the rows.

Two copies that race across midnight in UTC can both pass. So can the copy of a file that was itself let through by a claim of the same day in UTC which was over 20 hours old.

## The cost

The first run of a file takes up to two more trips through the ledger, and two more reads through the log. That was not timed. A script that pays equal rows twice in a day must give `--again`: [about ten cases did](../reviews/changed-tests/copies-and-late-instructions.md).
