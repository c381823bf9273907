# A review of the fixes to retention, backups and starts

This review attacked the latest fixes for L4, L8, L11, L13, W11 and W13, at b59ad44. It found these bugs:

- [V1: A replica forgot its newest final blocks for a passing read error](../bugs/storage/V1-read-error-hides-the-newest-blocks.md)
- [V2: Payments that a recovery had given up passed an audit and a restore](../bugs/backup/V2-given-up-blocks-below-a-hole.md)
- [V3: A passing read error let a wrong verdict go unnoticed for good](../bugs/upgrades/V3-read-error-excuses-a-wrong-verdict.md)
- [V4: A bad copy of an old block stops a sound release](../bugs/upgrades/V4-bad-copy-stops-a-sound-release.md)
- [V5: Retention by age never began if the oldest block was lost everywhere](../bugs/retention/V5-hole-stops-retention-by-age.md)
- [V6: `retention_days` frees nothing on a full disk soon after a restore](../bugs/retention/V6-age-frees-nothing-after-a-restore.md)
- [V7: The upgrade guide spared the other replicas after a check that had only hashed](../bugs/upgrades/V7-upgrade-guide-trusts-a-partial-check.md)
- [V8: Increments could not fill a hole if one of them ended inside it](../bugs/backup/V8-increment-that-ends-in-a-hole.md)

## What held

- **W11.** On three processes, another build started after a rebuild, a recovery, a restore of a whole backup and one of a recent backup. Deleting `builds` let a replica start.
  The check took 0.32 s for 1.5 million transfers, on a tiny ledger with its files cached. At 60,000 transfers a second that is at best nine hours for each month that the last build ran.
- **L11.** In 2,800 runs with a crash, a power cut or a full disk at each point of the withholding, every true block came back. On a full disk the withholding fails until space is freed.
- **W13**, by reading. The history exceeds its limit by one segment and that segment's skip indexes at most.
- **The slewing of L4**, by reading. No hold expires early while the monotonic clocks keep their assumed rate. A leader whose monotonic clock is more than a ninth fast now carries the time ahead, which its peers used to correct.
- Tests failed when each of these was disabled: the withholding, the executing again, the guard on the size, the slewing, the retention clock's speed limit, and the replacing of a file at a start.

An upgrade across a change of rules, or on a full disk, was not tried. Nor was the fix for L13 undone.
