# K18: The floor takes one archiver's word

**Status:** partly fixed. It is closed where two archivers run, and open where one does.

**Found by:** a review of the stated limits.

**How it shows:** With a stolen archiver's key, or a store that was wrongly stated to replicate, the floor passes blocks that no archive holds. The replicas' retention bounds which.

**Cause:** No replica can see an archive. [An earlier trial](floor-is-raised-without-proof.md) showed that an honest archiver and a thief send the same messages, so only a second party can tell them apart.

**What was considered at first:** None of these was built then.

| Second party | Why it does not yet close the bug |
|---|---|
| The floor passes only what two archiver keys have asked for | It would stop one thief and one lost store. But a new cluster has one archiver, whose floor would never rise. If it applied only where two keys have marked the ledger, the usual cluster would stay as it is. The floor would also stop beside a second archive with no retention, which the manual advises, and after a change of key. |
| An observer reads the archive first | Most clusters have none. It would not see that a store fails to replicate. |
| A gateway challenges the archiver for stored blocks | That key can read every block, and so can answer with no archive. |

The first is the one to build. It needs each archiver to report its height in the ledger, and `init` to make two keys for two machines and two stores.

**Fix:** The first was built, with reports that need no new rules. [The decision](../../decisions/second-archiver.md) has it, and the trial that demanded a second archiver of every cluster.

**Tests:** `stolen_key_deletes_what_the_second_archiver_lacks.py` holds. `stolen_archivers_key_deletes_history_past_retention.py`, whose cluster has one archiver's key, is expected to fail.
