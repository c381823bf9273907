# H5: a stall, an interrupt or a bad argument broke the Python client for all its threads

**Status:** fixed.

## How it showed

1. After its own process had stood still for five seconds, the client raised `KeyError` and never dialled again.
2. A `KeyboardInterrupt`, or a timeout by `SIGALRM`, could leave every call of every thread waiting past its deadline.
3. A client number such as -5 killed the client's own threads.
4. With `deadline_s=math.inf`, `submit` raised `OverflowError` after it had queued the transfer.
5. With a deadline under a second, a quiet feed raised `Unknown` every time, and its cursor never moved. The Rust client did the same.

## Cause

1. The route hung up on a replica that had been quiet for five seconds, before it had found it silent. So it was still the gateway, and had no link.
2. The caller's thread ran the driver and gRPC, and an exception from a signal handler could land while one of their locks was held.
3. The number was first encoded by whichever thread sent the batch.
4. `Event.wait` takes no infinite timeout.
5. A replica waits a second for news before it sends an empty page, and that counted against the deadline.

## Fix

1. Only a replica that has been found silent is hung up on, as in the Rust client.
2. Signal handlers run only on the main thread. That thread now has another make each call, and waits for it in C code (`interrupts.py`). An
   interrupt ends the call's deadline, so the request is not sent again. Its outcome is unknown, as before.
3. `submit` encodes the number first, and raises `ValueError` or `TypeError` as it does for a bad sequence number. `None` no longer passes for 0.
4. A caller waits in slices. A deadline that is not a number is refused when the client is made.
5. Both clients add the replica's second to the deadline of a feed's page.

## Test

`clients/python/tests/test_callers.py` for all but the first, and `test_a_stall_of_the_clients_own_process_closes_no_gateway` in `test_rules.py`.
For Rust, `reading::a_quiet_feed_advances_under_a_deadline_of_less_than_a_second` in `crates/cli/tests/client`.

## Cost

Each call from Python's main thread starts a thread. A feed's page may take a second longer than the client's deadline.
