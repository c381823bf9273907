# `--cut` without `--revoked`

**Status:** a second reading found both as strict as before.

`the_operator_is_shown_the_requests_and_must_choose` demanded that `--cut` alone is refused. That is now the printed command for [a key that `revocations` lists](../../bugs/recovery/cut-drops-a-payment-that-the-list-knows-to-be-final.md). The test first checks that the list alone forces a choice. It then deletes the list, and makes all its former checks.

`open_revokes_a_new_key_that_has_a_lost_keys_id.py` has gained an option for another script. Without that option it checks what it did before.
