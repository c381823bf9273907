# A review of restored memory, elapsed time and the date

It attacked [the checks for restored memory](../decisions/restored-memory.md) and [holds in elapsed time](../decisions/elapsed-time.md). It found one loss and two wrong
answers. The first two findings were reproduced on three real processes, and the third on whole replicas in memory.

## A paused leader withdraws an acknowledged block

A leader that has lost time drops its own blocks that are not final *in its own view*. Another gateway may already have acknowledged them. So a mere pause destroyed one of a
payment's copies, and a minority of lost disks could take the rest. `kestrel recover` then said that no disk knew of a later block, and lost the payment.

| Option | Verdict |
|---|---|
| Keep the blocks. | A restored leader's log would hold other bytes under the same term and height. |
| Withdraw only those cut since the last greeting that passed. | The greeting may have been in the socket's buffer at the snapshot, and the last blocks are the ones at risk anyway. |
| **Count them as stranded.** `recover` names the disk, and `salvage` takes them back. | Chosen, since it changes no message, file or rule. `paused_leader_drops_the_last_copy.py` shows it. |
| Offer them in a roll call, if they continue the best log and match its bytes where the two overlap. | Not built. No replica that answered can hold a rival then, so it looks safe, but it changes the protocol and its model. |

**Fixed since,** by [taking the blocks back in the roll call](../decisions/restored-memory.md#wrong-guesses): if the other disks are old copies and not empty, nobody runs `recover`, and the roll call loses the payment (`paused_leader_and_old_disk_lose_payment.py`). The last option would end that.
A busy leader also still refuses a vouch.

## A paused machine spreads its old date

Heartbeats are not held back by the check of memory. So a paused machine gave its old bound on the date to a peer that had just started, restarted, and learnt the bound back.
With its own wall clock behind, no majority agreed on a better one, and a payment was dated back by the whole pause of 20 s (`paused_machine_spreads_its_old_date.py`).
A peer's bound now counts only once that peer has passed the check.

## One monotonic clock moves both times

Each replica takes the highest age of the last block and the highest date that any peer reports. One follower whose raw clock jumps by two days therefore ages all holds by two days.
The guarantees assume that no such clock gains, so this is outside them, but the check of memory does outvote such a clock, and a jump of the date cannot be undone. It was
[fixed later](../decisions/clock-jumps.md).

## What held

On three real processes, after a blackout of three days:

- `recover`, `open`, `backup` and reads worked while the date was in doubt, and `date confirm` ended the doubt.
- A statement that ended inside the blackout was interim until the confirmation, and then final with the same entries.
- A restored cluster that first started three days late took the confirmation while it was still closed.

By reading alone, no restart loop was found, since a process that restarts untrusted begins a new series of readings. Nor was a way found in which a wall clock, a pause or an election ends a hold early,
or in which a restored gateway answers for other bytes. Full disks and `migrate` were not run together with a doubt about the date.

Two smaller things were read, and not run:

- A machine that is restored to before its own last recovery exits with 78, and does not restart, if the first peer that it hears has rebooted since the snapshot.
- `migrate` confirms the date by the replicas' own clocks, so a time source that is wrong on that day moves the date without an operator's word.
