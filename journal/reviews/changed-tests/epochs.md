# Tests that changed with epochs

**Status:** checked by a second reader, from the tests as they stand.

**Summary:** The log's pinned digest changed, and two simulator or ledger fixtures learnt of epochs. No older fault test's limits or seeds changed.

| Test | Change | Why |
|---|---|---|
| The log's `the_format_is_pinned` | A new digest | Version 6, which is unreleased, gained the tenure, the handovers and the record of entry. |
| `the_traffic_meets_every_rule` | A scripted block supplies two new refusals. | The random traffic closes no epoch. |
| `Marks::counts` | It omits the marks of epochs unless they were reached. | Only one family of seeds changes the voters. |

## A second reader's verdict

Each is as strict. The two refusals come from executing a block in both the ledger and the model, and are not exempt. The pinned log holds no handover, so the bytes of that record are not pinned there.
