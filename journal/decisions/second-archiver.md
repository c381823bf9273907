# The floor waits for a second archiver

**Status:** current.

**Summary:** Archivers with different keys report in the ledger how far their archives reach, and a gateway lets one free only what another has reported. A cluster with one archiver still rests on that one's word.

## The problem

No replica can see an archive. So [a thief of the archiver's key](../bugs/retention/floor-takes-one-archivers-word.md), or a store that was wrongly stated to replicate, could have the replicas delete the only copy of old blocks. A second archive did not help. The manual could only advise giving it no retention, and hoping that it was never down for long.

## One archiver cannot be checked

Take an honest archiver that stores each block and then raises the floor. A thief runs the same program with the same key, and then empties its bucket. The replicas get the same messages in both runs, and must free the blocks in the first. [That was run](../bugs/retention/floor-is-raised-without-proof.md).
A further secret that the archiver makes or keeps changes nothing. It is stolen with the machine, and where no archiver has run, the thief makes it first. A replica that reads the archive sees a bucket that is emptied afterwards, and cannot see whether it replicates. So only a second party that holds the blocks can close this.

## What was built

| Question | Chosen | Not chosen |
|---|---|---|
| Where is a report kept? | In the history, as a `SetFloor` to height zero that carries the height in place of a hash. All rules refuse and record it, like the archiver's mark. | A row for each key would need rules 5, and leave every cluster exposed until it activates them. |
| Who checks it? | The gateway, which already checks the floor's hash and the retention. It finds each other key's last report by its number. | Execution has no history. A stolen gateway together with a stolen key is therefore not stopped. |
| Who must be waited for? | Any one other key that is in force and has made a report. | Every key that has marked the ledger. An archiver of 0.4.0, or a key that was replaced and never revoked, would then stop the floor at the upgrade. |
| When does an archiver report? | At each review of the floor, if another archiver's key has marked the ledger. It must have no alarm, and hold every block from the floor on. | Always. A lone archiver would add a request each minute for nobody. |

The gateway [tells the archiver](../bugs/retention/archiver-forgets-the-others-report.md) the others' last report, and it asks for no more than that allows. Otherwise a slower second archiver would have every rise refused.

**Cost:** while one of two archivers is down the floor waits, so the disks need the same room as for a lone archiver's outage. A thief of a spare archiver's key can hold the floor back until that is revoked. Each archiver adds one refused request a minute.

## The trial that demanded two

[`always-two-archivers.patch`](../../experiments/always-two-archivers.patch) has the gateway refuse an archiver's key unless another has reported, even if there is no other.

| Case | With the patch |
|---|---|
| `stolen_archivers_key_deletes_history_past_retention.py` | It holds. |
| `one_member_pushes_out_the_others_history.py`, which runs one honest archiver as the manual says | The archiver exits with 1, and the floor stays at 1. |
| `archivers_key_raises_the_floor_without_an_archive.py`, whose last step is the very rise that the first case calls a theft, and that the manual allows | That rise is refused. |

So it closes the bug only by ending what a lone archiver is for. Every such cluster's disks would begin to fill at the upgrade, until it had a second machine with a replica's memory and a second store. The two quick ways out are both worse than the bug. One is to give the archiver the operator's key, which moves money. The other is to run both keys on one machine, which a thief takes together.
It was left out. To take it later, make it a condition of new rules, so that the operator chooses the day, and have `init` write two keys.
