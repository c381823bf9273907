# The independent check

**Status:** current.

**Summary:** Written from the documents alone, in Python, against the shipped binary.

The simulator and the chaos run were written by those who wrote the system, and share its types, its client and their
reading of the rules. [`check/`](../../check/PROMISES.md) was written from the documents alone, in another language, and sees
only what a member or an operator can.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| How to find the order | Search for a linearization, as Porcupine does; or take the log as a claim and verify it | The log. A search is exponential in the hundreds of calls that an outage leaves open. Every answer names a height, so checking is one replay. Only the order is believed: each entry must have been sent, each outcome is worked out again, and real time bounds every height. |
| The client | The Python client, or bare calls | Bare calls. A client that retries and picks a healthy replica hides the answers that matter most: those of a replica that is cut off or has just come back. |
| The accounts | Many and rich, or few and poor | 48 poor ones, so that a swap of two requests changes an outcome. |
| The faults | Drawn at random, or scripted episodes | Episodes in a seeded order, one of which is random. A script knows when the cluster must stall and when it must settle, and stays within three lost disks. |
| Errors | Ignore them, or judge them | Judge them. `not_found` from a wiped replica would be as wrong as a false balance. This rule found the one bug. |

Only the chosen options were built.

## What it found

Seeds 1 to 7 at `check/run --seconds 90 --seed S`, on a machine shared with other work, each decided 619,000 to 736,000
requests in 116,000 to 145,000 calls, and every promise held. Before that it found three things:

- The owner of an account could not fetch the receipt of its opening, freezing, overdraft or closing, as the contract says
  it can. Seeds 2 and 4 failed on one call each. The system was mended, and the check now asks for such receipts often.
- The rules said that a link of over 16 transfers is refused and uses up its number. In fact its whole batch is invalid.
  The text was mended.
- Likewise for a name of over 64 bytes, found by hand.

It saw no lost, repeated, stale or speculative answer, and got in nowhere.

Three things are allowed by the documents but may surprise. A refused request can name an account that does not exist yet,
and whoever opens it later can fetch that receipt. A replica that is cut off went on serving token reads to a key whose
revocation it had not seen, which is [now bounded](revocation.md). `GetStatus` on an empty replica rejects a good key
that is newer than the genesis.

## That it can fail

53 doctored records each trip the rule that forbids them, and a test demands a doctor for every rule.

Once, by hand, the faults were also taken past the documented limits: of the only four replicas that knew some blocks, three
got back an old disk *with its old witness*, as when a virtual machine's memory is restored, and the fourth was wiped.
Seventeen rules objected, among them 1,299 acknowledged answers that were not in the log, and 73 stale reads.

The first try of that lost nothing. The proxy had only held the streams back, and delivered the forgotten blocks when it was
healed, so the `amnesia` episode was weaker than it looked. It now breaks the links.

## Overload, missed revocations and mass expiry

A second outsider listed the promises afresh, after the documents had changed, and found three that the API shows and nothing here held.

| Promise | Options | Chosen, and why |
|---|---|---|
| The others are not refused | Bound every member's load in flight from the record; or add one member that never has more than a batch of four | The one member. The record cannot tell when a gateway let go of an attempt that timed out, and in an outage the eight ordinary members are rightly refused. |
| The others are not held up | A bound on their wait; or their places in the log | Places. A wait depends on the machine. The modest member's batch must come before a part of the flood that was sent a whole round trip earlier, three times. |
| There is an overload at all | Flood until refused; or slow execution and send a fixed flood | Fixed, at 20,000 a second. The model replays about 20,000 requests a second, so an open flood would take minutes to judge. |
| Ten seconds after a revocation | Script one key around one cut; or revoke three keys a second throughout | Throughout. Every cut then catches some, on other machines too. Only a call's start is used, so a slow client cannot fail it. |

Only the chosen options were built. Besides their doctored records, the new rules were run on a binary from before those fixes
(`check/run --seconds 0 --seed 3 --rate 1000 --workers 1`). Replicas that had missed a revocation served the key too late in 12 of 140
tries, and 824 requests were decided that should now be over bound. That binary passed the flood's rules, as it should: its gateways took turns too.

The ordinary clients keep their full rate while execution is slowed. They retry after as little as 50 ms, so one run ordered 2.0 million entries
for 836,000 requests, and the flood, with its ninth share, took 54 s of the 120 allowed. For a while they eased to 1,000 a second in that episode,
to spare slow machines. That made the workload milder although the test was not wrong, and [was undone](../reviews/changed-tests/README.md).

The two new episodes take about 25 s. Judging the doctored records four at a time took their tests from 156 s to 88, on a shared machine.

## Where the check itself was wrong

| Symptom | Cause | Change |
|---|---|---|
| 88 requests in the log that no client had sent. | gRPC's Python library cancels a stream that fails under its writer, and the task died without recording its call. | The call is recorded, as happens up to twice a run. A task that vanishes fails the run. |
| Two receipts showed less than expected. | The model took an account's later owner for a party from the start. | Ownership at a height that the read can have had. |
| `unauthenticated` for a good key, from `GetStatus` on a wiped replica. | The contract says so, for this call alone. | Allowed for this call, and never for the operator. |
| `/v1/operator/balances` gave a stranger 400, not 401. | The probe left out a required parameter. | It sends it, and so reaches the check of the key. |
| Seed 5's cluster never started. | Another program took a port between the probe and the start. | Ports stay reserved for the whole run. |

## After the last fix

All on the release binary of `5578263`, with `check/run --seconds 90 --seed S` and new seeds. Each ran once, and each ended with
"Every promise held." It found no bug.

| Seeds | Where | Clients while execution is slowed | Calls | Requests decided | Late tries of a key at a replica that had missed its revocation |
|---|---|---|---|---|---|
| 101 to 109 | one machine, three at a time | eased | 115,000 to 135,000 | 768,000 to 877,000 | 191 to 299 |
| 111 to 114 | the same, four at a time | at their full rate | 144,000 to 167,000 | 793,000 to 832,000 | 151 to 263 |
| 115 to 117 | each alone on a 4-core VM | at their full rate | 153,000 to 225,000 | 808,000 to 1,129,000 | 129 to 154 |
| | [seven machines, with power loss](../measurements/separate-machines.md#the-last-commit) | never slowed | 343,275 | 2,462,235 | 46 |

At the full rate the overload episode takes about 45 s, and in seed 117 took 93. Its longest wait is allowed 120, so a slower machine may
fail there for want of patience.

Earlier, `f48e7ba` passed seeds 1 to 7 of the check as it then was.
