# F10: No header covers a block's `holds_from`

**Status:** fixed.

## How it showed

The review of [F9](../retention/F9-restore-by-a-slow-clock.md) changed `holds_from` in the blocks of a backup, with no key. `kestrel audit` executed every block and called the backup sound, and `kestrel restore` took it.
That broke [P79](../../../check/promise-list.md), by which an audit fails a forged backup. On real processes, the forgery did this to the restored cluster:

- The operator's log showed the forged time.
- With times that were lowered, a payment was `too old` after 15 hours, under `retention_days = 1`. That takes blocks which were also stamped early, as in [Q6](../retention/Q6-clock-behind-ages-new-blocks.md),
  since retention never dates a block before its header's time. It happened with a right restoring clock if the history was longer than a segment. The same backup without the forgery kept the payment.
- With times that were ten years ahead, the restored blocks stayed until a block of the new cluster was past retention. A new hold expired on time.

No balance, outcome, receipt or open hold could be changed in this way, since headers cover those.

## Cause

A header committed to the block's time, requests, outcomes and openings, and to the state after it, but not to its bytes. `holds_from` reached the state only through the end of a hold.
So it was checked only if the block made a hold and was executed again, which a restore does only above the newest snapshot. Since Q6, retention relies on it in every block.

The same went for the rest of a block's bytes: each batch's key id, the parcels' tickets, the list of rules that the replicas support, and bytes that cannot be read.
A block with no request had no leaf at all, so it could be exchanged for any other such block. That includes an empty one, which retention takes to show no date.

## Fix

The leaf that [S5](S5-openings-under-no-hash.md) added for the openings now also holds the hash of the block's bytes, and every block that is not empty has that leaf.
So a backup, an audit, a restore and a replica that sends or receives history all check every byte against the header, without executing the block.

Mixing `holds_from` alone into the salt would have left out the other fields, and the blocks that have no request.

As with S5, a replica does not check its own block again when retention or the operator's log reads it. The file's keyed checksum protects it there.

## Test

`forged_holds_from_passes_an_audit.py` in `check/cases` now holds. `a_header_commits_to_every_byte_of_its_block` in `crates/node/tests/workers/forged.rs` changes each byte of a block with a request and of
one without, and exchanges empty blocks for others. The fuzzer's check of backups now demands the true bytes. `a_file_of_the_second_format_is_refused_by_name_and_left_as_it_is` covers an older history.

## Cost

`requests_root` changes for every block that is not empty. No release is sealed, so the rules are still version 1, and the golden files and the vectors were written anew.
The form of headers and receipts is unchanged, and so are their verifiers and the length of a path.

The log is now format version 5, a file of history 3, a snapshot or genesis 4, a backup 3, and the wire 4. So `start`, `audit` and `restore` refuse older files by name and leave them as they are,
and replicas of the two builds do not connect. **Nothing carries an existing ledger or backup across this change.**

Each block's bytes are hashed once more, wherever its root is computed. That was not measured by itself, but it is part of [the cost of all fixes](../../measurements/past-runs.md#what-the-audits-fixes-cost).

## A second engineer's attack

It found no wrong answer, lost data or stall.

- **Roots agree.** By reading, a block's bytes are packed once and only copied afterwards, and a founding block has neither bytes nor a leaf. Three real replicas went through kills, trial rules, rebuilds, a recovery,
  a restore and the check of another build. None logged an error, the receipts that were sampled verified, and the backups before and after the restore passed their audits.
- **No forgery passed.** One bit was flipped in each of the 1,536 bytes of five blocks below a backup's snapshot, and the checksum was mended. `audit --from-snapshot` failed every time.
- **Receipts show no more**, by reading. The block's secret salt blinds the leaf, and a block with a request has as many leaves as before.
- **Older files are refused by name and unchanged:** a data directory, a genesis, a log, a file of history, a backup, and an increment beside a new backup. The older build then ran on that directory again.

Three things differ from what the cost above says, and none loses anything:

- A first start moves an older `restored-history-*` into the data directory before it refuses the genesis. The older build still starts from there, with that history.
- An older `builds-snapshot*`, `builds-blocks-*` or superseded snapshot that is copied into a new replica's directory does not stop its start.
- `kestrel backup` of one build, run against a cluster of the other, fails with `block N is not what its header commits to` and names no version. Use the cluster's own build.
