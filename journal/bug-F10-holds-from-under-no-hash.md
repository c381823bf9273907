# F10: No header covers a block's `holds_from`

## How it showed

The review of [F9](bug-F9-restore-by-a-slow-clock.md) changed `holds_from` in the blocks of a backup, with no key. `kestrel audit` executed every block and called the backup sound, and `kestrel restore` took it.
That breaks [P79](../check/promise-list.md), by which an audit fails a forged backup. On real processes, the forgery did this to the restored cluster:

- The operator's log showed the forged time.
- With times that were lowered, a payment was `too old` after 15 hours, under `retention_days = 1`. That takes blocks which were also stamped early, as in [Q6](bug-Q6-clock-behind-ages-new-blocks.md),
  since retention never dates a block before its header's time. It happened with a right restoring clock if the history was longer than a segment. The same backup without the forgery kept the payment.
- With times that were ten years ahead, the restored blocks stayed until a block of the new cluster was past retention. A new hold expired on time.

No balance, outcome, receipt or open hold can be changed in this way, since headers cover those.

## Cause

A header commits to the block's time, requests, outcomes and openings, and to the state after it, but not to its bytes. `holds_from` reaches the state only through the end of a hold.
So it is checked only if the block made a hold and is executed again, which a restore does only above the newest snapshot. Since Q6, retention relies on it in every block.

## Still open

No fix was built, since none can keep the formats. The true block and the forged one have the same header and certificate, and either could have been ordered, so an audit has nothing to tell them apart by.
A restore that ignored the time would bring Q6 and F9 back for honest backups. One that replaced it would put a wrong time in the log of every restored cluster.

The fix is to hash `holds_from` into the block's tree, as [S5](bug-S5-openings-under-no-hash.md) did with the openings. That changes `requests_root`, so it needs new rules, and it would not protect the blocks that exist.
Until then, keep backups where nobody can rewrite them.

## Test

`forged_holds_from_passes_an_audit.py` in `check/cases` is expected to fail.
