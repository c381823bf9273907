# The simulator's check of proofs below the floor, and its dice for the relaxed interval

**Status:** not yet checked by a reviewer who did not write these changes.

**Summary:** One excuse of the history's oracle asked peers for evidence that they had rightly deleted. One setting has dice of its own.

| Test | Change | Why it is as strict |
|---|---|---|
| `check_history` | In a swamped run, a replica's newest block may lack its proof if that block is below the floor. | It already might if a peer proved that block by later ones, but no peer proves a block below the floor. In seed 2130, block 6 became final with block 7, and the floor was 46. The run ended 3 ms after a snapshot, before the archive had heard of that or of the floor. The replica said "try again". Runs that are not swamped, and blocks from the floor on, are checked as before. No trace changes. |
| The scenarios of the fault seeds | The relaxed interval is drawn with its own dice. | It has the same two values, with the same chances. The seeds that tests name stand for their old scenarios again: see [H11](../../bugs/consensus/H11-leader-wakes-and-serves.md). |
