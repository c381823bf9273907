# A review of the archive and the floor

It attacked [the archive](../decisions/archive.md) and [the floor](../decisions/one-floor.md). Every finding came from reading the code, and was then given a test.
The loss of the devices under `--once`, the full cluster, the retirement and the short statement were also reproduced on real processes before their fixes.

## What broke

| Finding | Fix | Test |
|---|---|---|
| **Replacing the archive's four devices in turn lost the only copies.** `--once` never filled a new device, and exited with 0. The audit then called the rest sound. A running archiver began up to ten minutes later, and called itself well meanwhile. | Both fill it at once. The report has a problem until a whole pass has found nothing to do. | `devices_that_are_replaced_…`, two tests |
| **A restore deleted the history that it said it had kept,** if the old floor had passed it. | The floor's author met this too, and a restore now sets the floor. | `a_restored_cluster_holds_the_history_that_restore_names_…` |
| **A full cluster had no way out** if its history lay above its last snapshot. With members refused, the next was up to 45 days away. | A floor above the last snapshot brings another. | `floor_above_the_snapshot_frees_nothing.py` |
| **Retiring a span of the operator's clients ended `set_floor` for ever,** for the archiver and by hand. | A key has every client with the same low 32 bits, and the client tries four that lie far apart. Exempting one client from retirement would have broken the promise that a retired client settles nothing. | `the_floor_still_rises_after_the_operator_has_retired_its_old_clients` |
| An accepted loss hid every later one that began at the same height, as under a bucket's rule that expires old objects. The floor went on rising. | Only the same extent counts as accepted. | `a_loss_that_grows_after_it_was_accepted_is_a_new_alarm` |
| A statement's period was found by the times in the packs' names, which nothing proves. A wrong one dropped payments in silence. | The headers on both sides of each bound are checked. | `a_wrong_time_in_a_packs_name_does_not_shorten_a_statement` |
| A stalled archive showed no lag while the ledger's date was ahead of the archiver's clock. | The lag is at least the time since the last write. | `a_stalled_archive_lags_although_the_ledgers_date_is_ahead` |
| The slower of two archivers exited for good once the floor had passed it, and advised a new archive. | It starts a new session. | `a_paused_archiver_goes_on_…` |

## What held

These were read, and not run beyond their authors' tests.

- No path raises the floor past a block that was not read back from enough copies, nor across a fork or an unknown recovery.
- The ledger and each call refuse an archiver key everything else. A thief of that key can still read all and raise the floor to the newest block, which SECURITY.md now says.
- `/replaceable` counts only replicas that are trusted, serve, and have synced what they copied. Its news of a peer is at most 1.5 s old.

## What is left

- With `storage.snapshot_interval_blocks` set, a floor brings no snapshot. The simulator always sets it, so it does not run the new rule.
- A replica that sits out on a full disk takes no snapshot either. If the floor frees too little there, it needs a larger disk or a rebuild.
- An operator that retires all four of those clients must send `set_floor` through the API, under another.
- After a recovery, `fill` does not read the one pack that spans the branch point, until the archiver has stored its first blocks again.
- The archive cannot find a request by its client and number, so a retry that is too old needs a statement.
