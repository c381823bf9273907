# The last changes to tests for release 0.3.0

**Summary:** A second reader found all as strict as before, but for one more excused seed and one reopened bug. An excuse in the logbook's stories was too wide, and is now pinned to its two seeds.

| Test | Change | Verdict |
|---|---|---|
| `decayed_inherited_pack_is_called_a_fork.py` | Its bucket [picks packs by their term](../../bugs/tests/case-assumed-an-order-of-packs.md). | As strict. It fails on 0.2.0. |
| `open_revokes_the_key_that_replaced_a_named_one.py` | It gained a branch for another case. | As strict. It fails without its fix. |
| `next_observer_gets_the_key_that_an_order_removed.py` | It repeats the removal if the command says to. | As strict. It fails without its fix. |
| Fault seed 6849 | It is listed as failing. | One more seed is excused. Its trace has the shape of H18, though the reader did not see which way the clocks moved. |
| `check/tests/test_doctored.py` | It doctors a record for the rule on returns. | Stricter. It was read, and not run. |
| `test_refusal_stories.py` | It excused any old name that was decided twice after a recovery. | Too wide. It now demands exactly seeds 47 and 348, as the reader advised. With two or more files, it still excuses every `LogbookError`. |
| `a_cut_settles_nothing_that_had_not_settled_and_keeps_each_refusal` | It demands that a cut leaves a rise of the floor unrecorded. | As strict. |
| `crates/files/tests/claims.txt` | It pins a new form of the claims, which no release has made. | As strict. |
| `only_an_offer_that_has_failed_is_made_again.py` | It became an expected failure when [a part of its fix was taken out](../../bugs/files/regenerated-ids.md). | The script is as strict, and its bug is open. |
