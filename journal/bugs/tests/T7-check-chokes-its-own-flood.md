# T7: the check's flood never settled, because the check kept abandoning it

**Status:** fixed.

## How it showed

On a very busy machine, `check/run` gave up in 2 of 4 runs with "waited 120 s in vain until a flood is held back, overtaken and settled".

It shows on demand if the episode of overload runs alone, with `SLOWDOWN_NS` at 150,000 in place of 50,000 (`--rate 2000 --workers 2`). The cluster
then executes 6,500 requests a second, which is enough. Yet only 5 of the flood's 72 batches were ever answered, and the log held 304,128 repeats of its requests.

## Cause

The check was wrong. An abandoned batch is still executed, and its repeat waits behind it. So a client that always leaves before its turn fills its own share with
repeats, and never hears an answer. Rule 4 of `Submit` forbids that: "Never leave because a reply is slow". The check left in three ways:

- All keys of a process shared one connection to each replica, and the flood's process has three keys revoked every second. A replica rightly closes a
  connection five seconds after such a revocation, and each time that abandoned the whole flood.
- No attempt waited for more than 10 s.
- Most retries were single calls, which the replica itself ends after 10 s.

Longer timeouts alone did not help: two such trials failed as before.

## Fix

- Keys that will be revoked have connections of their own.
- The flood waits for its replies as long as the check waits for anything, and retries on streams.

Other clients still give up early, on purpose, and retry as they did before.

The flood's size, the rates, the faults, the 120 s and the rule of fairness are unchanged. The 120 s that a batch has after the load's end now count from that
end, where they counted from its next failure. A flood's batch that is never replied to now fails the check, where a retry used to hide it.

## Test

`test_revoking_a_key_ends_no_call_of_another_key` in [`check/tests/test_wire.py`](../../../check/tests/test_wire.py) fails without the first change. With both,
the slowed episode above ended after 76 s.

## Review

A first form of the fix also made the other clients' retries wait longer while answers were slow. That eased the load in every episode, so it was taken out.
The slowed episode was run twice with it and twice without, on 32 cores that other work shared:

| Load average | With the longer waits | Without them |
|---|---|---|
| Falling from about 100 to 35 | Ended after 59 s | Ended after 76 s |
| Over 100 | Gave up after 120 s | Gave up after 120 s |

At a load average of over 100, the episode as CI runs it ended after 82 s without them. So a machine that is busy enough can still make it give up.

Since gateways hold no more than drains (`6b39f051`), the episode ran three times in a row with `--rate 2000 --workers 2 --signed`, with the whole check on two cores and a load average of over 100.
It took 33, 34 and 37 s, and every promise held. The build before that commit was not run in the same way.

## Cost

None to Kestrel. The check's ordinary clients no longer lose their connections every few seconds to revocations. They still lose them to faults, and
the revoked keys of different members still share theirs.
