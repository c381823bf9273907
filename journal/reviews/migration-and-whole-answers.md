# Review of the migration, whole answers and genesis files

**Summary:** No acknowledged payment was lost. Two faults of `kestrel migrate` and three partial answers were fixed.

The reviewer did not write this code. Release 0.1.0 wrote each ledger, on seven real processes, with seven HTTP senders. After each migration
the payee's balance and statement were compared with the number of acknowledged payments. Each sender's last acknowledged batch, and 25 at
random, were sent again and had to get their first answers.

## What broke

1. **Expired blocks counted as lost for ever.** With retention, one replica was down for longer than the others kept their history. It held
   blocks 16 to 71, and the others began at 84. The floor became the lowest first block, 16. `status` then reported 12 lost blocks, and every
   whole backup and a statement across the gap failed. The floor now goes back only as far as the histories join. The stranded files are
   renamed, because they may be the last copy and the next start would delete them. Refusing would have been as safe, but any replica that
   has long been down would then need a manual step. The test is `blocks_that_expired_while_a_replica_was_down_do_not_count_as_lost`.
2. **Each genesis was a hard link to the plan.** Copying a second plan over the first changed the genesis of three converted replicas. The
   guard against a second plan then passed, and the cluster said healthy although those histories held another migration block. Shredding
   the plan would have destroyed the converted state. The state is now copied. The test is `overwriting_the_plan_changes_no_replica`.
3. **`ReadLog` joined two timelines.** A page now names its timeline, and a later request passes it on. A checked token would not do, since
   the clients' sessions go on after a recovery by design. A caller that passes no timeline is not protected, because `next_height` is a plain
   height and cannot carry a tag. The case is `log_joins_two_timelines`.
4. **A statement without a start, and `GetClient`, did not say what they left out.** Each has a new field. Failing with `too_old`, or a new kind
   of first row in CSV, would have broken programs that follow the documents of 0.1.0. The case is `truncated_answers_look_whole`.
5. **The OpenAPI document allowed no 409 on a read,** although `retired`, `forked` and now `recovered` have that status.

## What held

- SIGTERM and SIGKILL under load, with two replicas behind, one wiped and no boot markers.
- Three dead replicas, which followed the plan after the other four had served.
- 62 kills of one migration, at changes to its files. The old build refused each half converted replica on which it was started, and changed nothing.
- A second run, the old build afterwards, and a rehearsal on a copy.
- Three replicas wiped after the migration, five wiped before the first start and then recovered, and all seven wiped, which does not serve.
- Old data put back on all seven after new payments, which does not serve. With the old genesis too, the migration refuses.
- Two plans on one cluster. The minority stops as diverged, and the manual now gives the way out.
- Clusters that were recovered and still closed, restored, or never bootstrapped.
- A hold of 15 s, which ended after 15.6 s. `hold confirm` found a reference in a block of format 1.
- An old backup, an increment across the migration, and a new backup, each restored. Old receipts verify, and the old build verifies new ones.
- An archive of a migrated cluster, and its audit.
- The old command line and the old Python client. Only the old `backup` fails, and it names the reason.
- Twelve odd genesis files. The paging of the balances was only read.

## What remains

- A survey shows the ends of a history, and no gap inside it. If a replica that keeps everything has a gap which all the others let expire,
  the floor stays below that gap, so the gap should count as lost until `kestrel floor raise` passes it. Release 0.1.0 is degraded
  in that state too (Y6). This was read, and not run.
- A title such as "Balances in USD" above a genesis without a currency column is passed over. The totals that `init` prints say EUR.
