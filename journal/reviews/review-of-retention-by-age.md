# A review of retention by age

It attacked the fixes of Q6, Q7, Q11, Q12, J12 and J13 in the [index](../bugs/README.md). It found a wrong answer, [F6](../bugs/retention/F6-unread-segments-not-offered.md), and a sibling of J12, [F7](../bugs/upgrades/F7-earlier-state-with-a-bad-sector.md).
Both are fixed. A rarer form of F6, [F8](../bugs/retention/F8-undated-segments-not-offered.md), was fixed later. It found no lost data.

## What was tried

- `crates/node/tests/workers/random_ages.rs` checks random histories against the true time at which each block was made. They have pauses, early stamps, runs of empty blocks, a `holds_from` that is far ahead,
  a wall clock that steps either way, loans, reads that fail for a while, gaps, power cuts and rebuilds. Before the fix of F6, 2,685 of 5,000 did not offer young blocks that they kept.
  With a first form of that fix, which had the same rule for deleting, none of 100,000 deleted a young block or stopped its retention for good. CI runs 200.
- That first form failed seven of the simulator's 20,000 seeds. With the final one, all those of the 20,000 pass that have a retention by age.
- The dating by `holds_from` (Q6) and the rule for empty blocks (Q11) were undone in turn, and a read that fails was made to count as old. Each time, that test found a young block gone.
  Without Q12's rule, its own test still fails.
- A new build was started 1,344 times with one of the files `builds*` flipped, cut short, unreadable or replaced by another, on disks with and without room. The advice of each error was followed.
  The history kept its extent, and only F7 left a start stuck.
- Each file of another replica was copied into a directory with spared blocks, which had room, was short of room, or was at its quota. No start that refused it removed or added a file.
- With both fixes, three cases held on real processes: `clock_that_is_behind_erases_new_history.py`, `wrong_clocks_erase_history.py` and `too_old_while_those_that_keep_it_are_down.py`.

## What was not

F6 to F8 were shown only on simulated disks. The random histories have no restore, no limit on size, and no majority of wrong clocks.
The blocks that a restore adds were only read. Their `holds_from` came from the clock of the one machine that restores. Real processes later showed that this brought Q11 back, as [F9](../bugs/retention/F9-restore-by-a-slow-clock.md), which is fixed.
