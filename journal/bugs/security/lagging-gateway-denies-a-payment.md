# A gateway that lagged denied the retry of a settled payment

**Status:** fixed.

An independent test of [another fix](bearer-key-writes-history.md) found this, and no release had it. Bearer keys were allowed again while a follower was paused. It then told a settled payment's retry `not_permitted`, which is final.

The gateway judged by the policy that it had last executed. A single batch is now denied only after a linearizable read of the policy.
A stream cannot wait for that, so its unsigned batches go to execution, within a small limit on history. Beyond it they get a retryable error. An expired signature is still denied at once, since the date only rises.

The test is `lagging_gateway_denies_a_permitted_payment.py`.
