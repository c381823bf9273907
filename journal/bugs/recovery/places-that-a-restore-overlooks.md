# `recover` and `restore` overlooked places that the ledger knew of

**Status:** fixed.

An independent test of the operator's tools refuted the stated limit that they give up only what they cannot see. In each of these, the command exited with 0 and gave up an acknowledged payment that another medium held.

| What was overlooked | Cause | Fix | Test |
|---|---|---|---|
| A second archive | One named location satisfied all marks. | Each archive records its archivers' keys, and each marked key in force needs an archive. Those that record none count as one together, since nothing tells them from copies. | both `*_overlooks_a_second_archive.py` |
| A mark in the kept log | Only the final state was asked. | The best log's other blocks count too. | `recover_overlooks_the_archivers_mark_in_the_log.py` |
| A mark that a retirement erased | A retired client has used no number. | An archiver's key in force whose mark's client is retired counts as marked. | `retirement_erases_the_archivers_mark.py` |
| An archive that was moved | The abandoned copy stood for it. | A copy that ends below the floor accounts for no key. One that was abandoned later than that still does. | `recover_takes_an_abandoned_copy_for_the_archive.py` |
| An observer that the profile predates | `recover` asked only those of the profile. | The roster of the furthest disk's state counts too. | `recover_overlooks_an_observer_that_its_profile_predates.py` |
| A stopped observer | Only voters had to be found. | Observers and released voters must be found or named as lost. | `restore_overlooks_a_stopped_observer.py` |
| A voter that the profile predates | The voters came from the profile. | The source's roster counts too, once the source is verified. | `restore_overlooks_voters_that_its_profile_predates.py` |
| A disk copied one level too deep, or in part | Any directory that was not empty counted as compared. | It needs that replica's log, with no part missing. | both `restore_takes_*_copy_for_the_disk.py` |

An attack on these fixes found three holes in them.

| Hole | Fix | Test |
|---|---|---|
| A lost copy of the first archive stood for the second, since it named no key. | A location that was not read excuses a key only if no other names any. | `recover_takes_a_lost_copy_for_the_second_archive.py` |
| A revoked key's mark was dropped, although its archive went on under a key whose mark was lost. | It counts while a later archiver's key is in force and unmarked. | `recover_overlooks_an_archive_whose_key_was_replaced.py` |
| A copy that ends inside the log looked whole. | The history's manifest and a segment must be there too. A copy that lacks only the ends of both still passes, as an old one does. | `restore_takes_a_copy_that_ends_inside_the_log.py` |

The first test also noticed that a lost or cut record of a settlement or a withdrawal makes that due again, which nothing said. Only the central bank's records show it, so both commands and both guides now say to compare them.

## Cost

A restore of a cluster with observers needs them in `--lost`, and so does a disk with a damaged log. An archive that 0.4.0 wrote under several keys, or a wide retirement of the operator's clients, makes the commands ask for an archive that does not exist. `--without-archive 0:KEY` answers that in both.
