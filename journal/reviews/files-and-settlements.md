# A second review of files, settlement models and the new indexes

**Summary:** Two ways in which CSV paid wrongly are ended. Nothing was found in the settlement models, or in making the indexes of 0.2.0 again.

The reviewer wrote none of the code under review, but did write both fixes, which nobody else has attacked.

## Findings

| Finding | Shown by | The fix |
|---|---|---|
| Unnamed CSV of 0.3.0 was paid again if its ids were respelt in a form that the guess lacked, such as `5-Jan`, `WAHR` or `INV-1` for `inv-1`. Under rules 4 no form was sought at all | `unnamed_file_with_any_respelt_id_is_paid_again.py`: rows of 3.00 paid 6.00 under both rules | [An amount shows it](../decisions/names-of-files.md#a-respelt-id-keeps-its-amount), and the guess is deleted |
| A text that splits, in a row that omits its blank last cell, paid another account with a right total. This was known for a file in which every row does so, but one row among sound ones was enough | `split_text_in_a_short_row_pays_another_account.py` | A row is refused if a later cell could be its account. Moving that column before the text changes no id |

## What still pays twice

Each of these was run. In none did the earlier release record anything that the copy still has, but for its parties, amount and reference.

- An earlier release paid a `TxId` beside a UETR. It comes again under a new `MsgId`, with no UETR or another. The earlier commands pay the first of those copies again too.
- Release 0.2.0 paid a message. It is exported again after the upgrade, with new UETRs and a new `CreDtTm`.
- The command of 0.2.0 sends a message after rules 2 have ended, and its ids then change: `file_of_an_unupgraded_sender_is_paid_again.py`. The search for amounts could end this one too. It is not applied to messages, since a local `CreDtTm` counts from 14 hours earlier, and a busy bank's new messages would need `--late` for that long.

## What held

| Attack | Result |
|---|---|
| A replica with four sealed segments of 0.2.0 was killed at each of its first 13 renames, 7 unlinks, 7 `fdatasync`s and 9 `fsync`s under this release. After about half of the kills, 0.3.0 ran on the disk next | In all 36 runs it served again, and found all 37 withdrawals by id. This release then found each by its reference. No power cut was tried |
| 84 variants of the guide's CSV and pain.001, as people save them, before the two fixes | None was misread. 62 gave the expected result, and the rest were refused with their cause. The ordinary ones among those have an unknown column, an amount with an exponent, or a title and no currency |
| A second settlement, a withdrawal of unsettled credit, credit that is passed on, and each change of model within a day | By reading the rules and their tests only: no payee gets its money twice once a model is chosen |

The changed tests have their verdicts in their own pages.
