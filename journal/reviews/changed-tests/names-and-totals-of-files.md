# Tests that changed with the names and totals of files

**Summary:** Cases of files now name CSV and state its total. Those that expected an edit to be paid expect a refusal, and then follow its advice.

The reasons are in [names](../../decisions/names-of-files.md) and [totals](../../decisions/totals-of-files.md).

| Tests | The change | Why it is as strict |
|---|---|---|
| All that use `Office.send` | CSV is named by its path and gets the total of its rows, unless the case gives those. A directory lists every account | The kit fails on any table that is not plain, so a damaged one cannot get its own wrong total |
| Those that call `file send` themselves, and `operating/files.rs` | They give a name and a total | No limit, timing or count of rows changed |
| 15 cases of split, cut and mistitled CSV | They use `Office.misread`, with the total that the file means | The damaged file must exit with 1 and pay nothing. Its sound twin must then pay exactly, under the same name. Most demanded only that nothing wrong be paid |
| `edited_list_refuses…`, `many_refused_like_rows…`, `message_without_one_of_two…`, `name_past_retention…`, `offer_in_conflict…`, `only_an_offer_that_has_failed…`, `refused_second_instalment…`, `retried_row…`, `row_added_above…`, `unpaid_transaction…`, `id_with_a_cyrillic_suffix…` | The edit or retry goes under a new name, or the row goes below | Each demands the same payments in the end, and most also demand the refusal |
| `unnamed_list_beside_a_slow_run…`, `unnamed_file_with_rewritten_ids…` | A file with no name is refused | The race is still run with a name, in `renumbered_list_beside_a_slow_run…` |
| 14 cases in which 0.2.0 pays first | 0.2.0 founds and runs the ledger, which is then upgraded. An unfinished file is finished with `--late` | **They are weaker in one way:** they ran the command of 0.2.0 against the newest rules. What is lost there is the expected failure `file_of_an_unupgraded_sender_is_paid_again.py` |
| `corrected_iban_claims_a_row…`, `second_customer_is_refused_after_the_previous_release` | They hoped for an answer that the ledger cannot know | They demand PDNG with the place, or a refusal whose advice pays |
| `files_of_the_previous_release_are_paid_once` | It runs both earlier releases, and upgrades to rules 3 and to rules 4 | It has more files. It no longer has 0.2.0 send after this build, which `previous_release_pays_this_builds_file_again` does |
| Unit tests of titles, split amounts and cuts, and two rows of the genesis test | They tested guesses that are deleted | New ones demand that the total refuse such rows, and that their twins be read |
| `claims.txt` | Four claims that are no longer made have gone, but for the id of one that is still read | The other lines are unchanged, and so is `ids.txt` |
| `a_row_is_not_shifted_onto_an_id…` | The rest is paid only with `--late` | The shifted file is refused even with it |
| `file_cut_in_its_last_uetr_is_paid_twice` | Its member first sends another file | Its id was otherwise paid before the member's upgrade, which refused the sound twin as old |

## The check

A reviewer who wrote none of this read the changes to the cases that use `files_kit.py`, to `operating/files.rs` and to the genesis tests. They are as strict, but for the weakness that the table admits.
Each case of damaged CSV demands that its sound twin pay exactly, and each refused edit is followed by a way on that pays. No case that held at 0.3.0 is now expected to fail.

That reviewer then changed one unit test, which nobody else has checked. `what_a_total_cannot_show_is_refused` read `1;7;Mill;203;305;` as sound, though those are also the bytes of a split name. It now demands a refusal, and that two twins be read.
