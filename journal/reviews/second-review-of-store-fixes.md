# A second review of the fixes to retention, backups and starts

This review attacked the repairs that followed [the first](review-of-store-fixes.md), and those of Y6, Y7 and E1, at 086c38a. It found these bugs:

- [R1: A rebuilt replica deleted history early](../bugs/retention/R1-rebuilt-replica-deletes-history-early.md)
- [R2: Statements of blocks that were kept were called too old](../bugs/retention/R2-statements-beside-a-gap.md)
- [R3: A retry was too old although a peer answered it](../bugs/retention/R3-too-old-although-a-peer-answers.md)
- [R4: Frequent restarts stopped a retention by age above a hole](../bugs/retention/R4-restarts-stop-retention-above-a-hole.md)
- [R5: An unrelated kept file and a gap stopped every upgrade](../bugs/upgrades/R5-kept-file-stops-an-upgrade.md)
- [R6: After a read error in a build's first start, the service was not restarted](../bugs/upgrades/R6-read-error-is-not-restarted.md)
- [R7: One bad sector in a copy of the timeline stopped every start](../bugs/recovery/R7-bad-sector-in-a-copy-of-the-timeline.md)
- [R8: A replica still forgot its newest final blocks for a passing read error](../bugs/storage/R8-bad-sector-in-a-file-filled-downwards.md)
- [R9: `kestrel status` said healthy while every whole backup failed](../bugs/backup/R9-healthy-while-backups-fail.md)

The first fixes for V5 and Y6 were undone after this review.

The third copy of the timeline makes Y7 rarer, and does not fix it. A backup that ends in blocks which a recovery gave up passed an audit and a restore by itself, with no warning, even under the new profile.
Both commands now warn of that.

## What held

- **Backups with holes.** 4,904 random sets were cut and spliced from five real backups around one recovery. None passed with a block that is not an ancestor of its last header, none of the 2,400
  honest sets was refused, and the missing heights were always exact. This ran the check that `audit` and `restore` share. Two recoveries and restored clusters were only read.
- **E1.** In 5,000 random layouts of the history, setting blocks aside neither panicked nor lost a lower block.
- **The tests.** Those of V1, V3, V5, Y6, Y7 and E1 each fail when the fix is undone.
