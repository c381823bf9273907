# Review of payment ids, logbooks, offers and funding

**Status:** six findings are fixed, and one is a [stated limit](../../docs/known-issues.md#what-follows-from-the-design).

**Summary:** The rules held. The defects were in the conversion of old logbooks, the search's cursor, `since` and the command line's advice.

## Findings

| What happened | Cause | End | Test |
|---|---|---|---|
| A member could learn that another had used a reference, and at which height. | A search stopped at the next match, visible or not, once its page was full or it had scanned 65,536 requests. The cursor named that place. | Fixed. The server reads on by itself, and a page ends just after its hundredth place. | `test_a_search_shows_nothing_of_others_references` |
| A checked token as `since` turned the guard off, so an id past retention counted as new. A search with it found nothing of a settled payment. | The guide suggests a read token. A checked one was taken as a height of about 2^62. | Fixed. It stands for its height. | `a_checked_token_given_as_since_stands_for_its_height` |
| A retired logbook of 0.1.0 got none of its answers. After a recovery, a copy that had lost was told `Retired` for a paid name. | Such a file is never converted, so it sent ids that its payments lack, and nothing looked for pledges. | Fixed in the first timeline. In a later one the file is refused. | `a_retired_logbook_of_the_last_release_gets_its_answers`, and two in `test_old_logbooks.py` |
| A payment of 0.1.0 that arrived after the conversion shut its own file out for good. | It has no id, so the checksum differed. | Fixed in the first timeline, where its binding shows whose it is. | `a_payment_of_the_last_release_may_arrive_after_its_logbook_is_converted`, and one in Python |
| `offer make` could not be repeated as it advised. A repeated transfer could be recorded without its id. | The advice left out the random id. | Fixed. | `a_command_that_is_repeated_as_it_advises_keeps_its_id` |
| A standby of 0.1.0 that stayed open was told that an unpaid name had settled, and paid another name twice. | The new client sends no binding. | Fixed. Only an upgrade step had forbidden it. A converted file now uses up the next binding's number. That request has an id, so an equal copy can tell it from a binding even past retention. | `test_a_conversion_stops_an_old_process_that_has_a_copy_open` |
| A member with a cap of zero withdraws its overdraft through a second account. | Neither step counts against a cap. | Fixed. The state has each member's total balance, which bounds a withdrawal. | `an_overdraft_is_not_withdrawn_through_a_second_account` |

## Seen in the code, and not reproduced

- A search still takes longer if others have used its reference. One for a very common reference, with no `payer`, must now finish a page within one deadline.
- Any other `since` above the ledger's height, such as a time, is believed.
- An offer that is repeated while it is open, but past retention and forgotten by the table, is refused as `invalid_offer`. It can still be accepted. So retain more than an offer's lifetime.
- A logbook compares only its highest 1,024 ranges.
- In Rust, a refusal that arrives after its `Logbook` was dropped is reported as unknown, since it cannot be synced.

## What held

Files that the real Python client of 0.1.0 wrote were converted, and no name was paid again. That ran on a new ledger, and not on a migrated one.

The rest was only read:

- The table of ids and the gateway's search cover every height between them, also while filters load and the floor rises.
- A full table makes another member's dated id fail only above two million ids a second.
- Every end of an offer releases its funds and its cap, and only its payee learns anything from an answer.
- A live feed falls back to the history whenever its window has a gap, and both take their places from one function.
- An issue with an id needs the same approvals as one without.
