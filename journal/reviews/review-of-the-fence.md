# A review of the logbook's fence, and of the clients' repairs

Someone who did not write them attacked the repairs to U1 to U6, U8, U9 and E6, and the [fence](../bugs/clients/W3-two-holders.md#a-payment-that-outlived-its-binding) on a logbook's batches.
None of them needs to be undone. The two cases were committed as expected to fail.

| | What happens | Cause | Test |
|---|---|---|---|
| J1 | After a second recovery, a payment that was on its way outlives its binding, and a copy of the logbook pays it too. | A gateway refuses only a *smaller* timeline. A recovery from a disk that the last one left out draws a smaller name half of the time. | `fence_admits_a_greater_timeline` |
| J2 | After a recovery, an open logbook of a retired client number is told `Invalid` of every name, until it is opened again. | A retired number is told no timeline. The anchor is kept, so the logbook goes on naming the timeline that has ended. | `retired_logbook_is_invalid_after_a_recovery` |
| J3 | Just after a session's token is lowered, it can be below a transfer that was acknowledged during the read that lowered it. | The public `token` does not wait for the next linearizable read. And in Rust, `begin_read` loads the token after it has checked that the token is complete. | None. It was only read. |

J1 was run four times on three real replicas, with two recoveries from one old disk. Two runs drew a smaller name, and paid twice. The other two paid once. The committed case makes the name up, so that it needs no luck.
J2 was shown with the Python client. The Rust client follows the same rule.

## What held

On a real replica, `/v1/batches` and `/v1/transfers` refuse a `timeline` field, so no fence is dropped in silence there. The rest was only read:

- The unary calls have no such field, and neither logbook uses them.
- A restore makes a new authority, so no open logbook reaches the new cluster, whose timeline is named zero again.
- A stream from before a recovery ends at its first batch that names a timeline, before that is admitted.
- `Invalid` does not claim that nothing was applied.
- Python checks and lowers its token under one lock, so its session reads miss nothing.
- Nothing was found in `hold confirm`, the refusal of an unsealed key, the syncs of new keys, or the dial's keep-alives.

No repair was undone to see its tests fail.

## Repairs

- **J1.** A gateway now admits a batch only in the timeline that it names. A greater name gets a retryable answer, since the gateway may be the one that lags.
- **J2.** A logbook whose number has been retired checks its file again, and then names no timeline.
- **J3.** A Rust read takes the greater of the token before and after that check. It has no test, since the race is a few instructions wide.
  The public `token` was [repaired later](../bugs/clients/J3-token-too-low.md), in a way that removes that race.

Both cases now hold.
