# The test of a revoked key's payment in a recovered log

`a_revoked_keys_payment_that_a_deposed_leader_had_ordered_does_not_settle` was expected to fail. It moved from `lost_revocations.rs` to `revoked_keys.rs`, and must now pass.

| Before | Now | Why |
|---|---|---|
| The operator ran `kestrel recover`, and followed its advice. | The operator adds `--revoked`, and follows its advice. | No replica can know of the revocation: see [the decision](../../decisions/cutting-a-log.md). |
| Five attempts, in the hope that the leader ordered the theft before it stepped down. | An election timeout of 3 s, and a wait until the theft is on each survivor's disk. | An attempt in which it was never ordered would pass without testing anything. |
| Three replicas, and the balance had to be below the theft. | Three and seven replicas. Every replica must show the exact balance, with an honest payment before the theft kept, also after a restart. The history must pass an audit. | It is stricter. |

The cases and one test no longer pass `--closed` to `kestrel recover`. The flag did nothing, and is deleted.

**Checked by someone else:** the new test is stricter. An operator who names no key still gets the theft executed, after a warning that lists its key.
