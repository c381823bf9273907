# The last check of the promises of release 0.3.0

**Summary:** No record that could be judged showed a lost or a second payment. One storm left a record that could not be judged.

An independent test of the core ran seven voters of `302132bc` eight times, with 448,302 calls under 400 faults and operator's actions. Those included upgrades from 0.2.0, rollbacks, changes of the voters and power cuts.
Its own checker objected to all 3,200 doctored answers. It found the known reordering of batches under rules 2, and three searches that missed a funding or a withdrawal at replicas of 0.2.0.
That checker was first relaxed for five behaviours. Four are in the documents or the code, and one was inferred.

These runs then used `09073a60`, on a busy machine. The replicas' code has not changed since, but the command line's has.

| Check | Options | Calls | Verdict |
|---|---|---|---|
| `check/run`, seed 9401 | `--signed --rotations` | 76,912 | Held |
| `check/run`, seed 9402 | `--signed --observers` | 70,742 | Held |
| `check/run`, seed 9403 | `--storm --seconds 180 --disasters 0.3 --retaining 3` | 286,108 | None |
| That test's recorder | Changes of the voters, reboots, clocks and cuts | 65,087 | Held |
| That test's recorder | An upgrade from 0.2.0 | 53,909 | Before rules 3, two batches were reordered and five searches were wrong. Whether replicas of 0.2.0 gave those was not checked. |

Two earlier runs of the upgrade were set up wrongly. They began under rules 3, so a replica that was rolled back to 0.2.0 rightly stopped.

## The storm without a verdict

Its judge crashed on a missing header. With that passed over, it reported nine rules as broken.
The record lacks most headers from 5,220 on, because the check's own reader kept asking for header 2,792, which was below the floor. That reader goes back 500 blocks at each attempt of a recovery.
That the objections all follow from the missing headers is inferred, and not shown. The reader is not fixed.
