# Three limits of files that stay

**Status:** current.

**Summary:** A renewed date past retention, equal rows under a new name, and details before rules 4 were examined again. The options were judged by the code and its tests, and none was built.

| The limit | Option | Why not |
|---|---|---|
| A file is paid again under its old name past retention, if `--created` is renewed | Use up a sequence number for each name, as `--late` does | It takes one of 4,096 ranges for ever, which a connector would use up within minutes |
| | Have each run record the earlier names again | A monthly payroll makes no run within a retention of days |
| | A table of names in the state, at 16 bytes each | It would work, but needs new rules and a new table in the snapshot. A connector claims a name for each message, so only files could enter it, and a `MsgId` could no longer be used again past retention |
| Equal rows under a new name and new ids are paid again | Claim the rows' digest for a day, and ask for `--again` | It refuses the second equal instalment, which the manual allows and `file_of_an_unupgraded_sender_is_paid_again` demands, and a copy on the next day is still paid |
| Before rules 4, a message is paid without its details, with a warning | Demand `--without-details` | Every message has parties, so a member that upgraded its command before the operator had activated rules 4 could send none. No money is at stake, and every new ledger has those rules |
