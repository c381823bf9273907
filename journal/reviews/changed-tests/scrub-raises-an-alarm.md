# Tests changed for the scrub's alarm and the survey's runs

| Test | Change | Why |
|---|---|---|
| `a_snapshot_lost_everywhere_gives_way_to_the_one_before` | It keeps every demand. It now also demands that a second run fails too, and then accepts the alarm before its next round. | It relied on [a scrub that left no alarm](../../bugs/retention/second-scrub-passes-a-lost-snapshot.md). |
| The two tests of the floor in `migrate/decide.rs` | The same tables, with the same results. Each history is given as a run of heights. | [A survey lists its runs](../../bugs/upgrades/migration-misplaces-the-floor.md). |
| The golden test of a history of format 1 | It demands one unbroken run from block 1 to the end, where it demanded only the two ends. | The same. |
| The planted bug `constant-boot-id` | The same bug, on the line as it now reads. | That line was reworded. |

## The second reading

The tables and the planted bug mean what they meant, and the other two tests are stricter.
