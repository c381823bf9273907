# A check of the fixes to the core

**Summary:** Tests on real processes found three ways in which the date still gained a second day unconfirmed, and one new stall. The three ways held in one run each after a fix. The stall remains. No payment was found lost or paid twice.

## Finds

Each case held with `--control`.

| Finding | Cause | Case | Runs that failed |
|---|---|---|---|
| A replica that missed one step of the clocks follows the next, if a peer has restarted in doubt. Payments are dated 46 hours ahead | A process that starts in doubt reports no limit | `restarts_in_doubt_let_an_absent_replica_add_a_day.py` | 3 of 3 |
| It does so too if the date was ever confirmed | It knows of no confirmation until it executes a block, and so ignores its peers' limits | `restarted_replica_ignores_the_limit_of_a_confirmed_ledger.py` | 2 of 2 |
| With three voters it does so after its own restart | A limit that is taken in doubt is not saved. One peer makes the clocks agree, but a limit takes two | `third_replica_follows_the_clocks_before_it_hears_two_limits.py` | 2 of 2 |
| After two machines of five were suspended for 20 hours, a blackout of five hours needs a confirmation | They save their pause as a step, and the others take their limit | `pauses_of_a_minority_shorten_the_blackout.py` | 2 of 2, and 2 of 3 after the fix |
| After the fix, one suspended machine does that to a bare majority | Its limit counts against the majority | `pause_of_one_machine_shortens_the_blackout_of_a_bare_majority.py` | 2 of 4 |

The last two fail only if the machine saves its sum before it restarts for its lost time, so they are not steady. In three runs of the last before the fix, it never saved one.

## What held

- **The file `date-gain`.** A replica started, and wrote the file again, after it was emptied, cut, overwritten, deleted or had a byte changed.
- **A sum of 20 hours.** One replica went back to 0.4.0 and forward again. A further step was doubted, also after all had restarted. After a confirmation, two blackouts of 23 hours needed no operator.
- **Generation counters.** In one run, two replicas of three paid within a second of each try after four pauses or jumps of their clocks, and after a reboot with a wrong clock. The balance matched the answers.
- **Ids.** 817,350 ids and 596,208 repeats were answered rightly beside 0.4.0, while one history was damaged, emptied or put back.

The recorder ran five times, with about 640,000 calls and 236 faults:

| Run | Result |
|---|---|
| Beside 0.4.0, with damaged segments and wrong clocks | The judge did not know that an instruction's second way is now stopped under rules 4. Once it did, one conflict remained, which is a lead below. The known refusal of a true `since` under wrong clocks also showed. |
| Restored and frozen machines, and changes of voters | Held. |
| Full disks, floors and damage, under the trial rules | Held, once the judge counted the second ids of returns and recalls. |
| Faults of a minority only | No stall of the cluster was over 0.8 s. Two gateways were flagged: the run had released one, and split the other from the majority. The known lag of the floor showed twice. |
| Generation counters, with frozen machines and blackouts | Held, but no counter ended a doubt in it. |

## Only read

The timeline that is inferred from the history, the quota on inodes, an accused voter's entry into an epoch, and the promotion of an observer of an earlier release got no test of their own.

## Leads

- Beside 0.4.0, an instruction's second way was answered as a conflict, and is also in the log as refused. The likely cause is a repeat through a gateway of 0.4.0. It was not traced.
- Observers are told no limit. One that was added after a step, and is promoted during the doubt, may carry the date on.
- The sum is lost if a majority forms in which too few voters have seen the step.
- A restart that a generation counter causes forgets the heartbeats and votes that could expose a restored peer which has no counter.
