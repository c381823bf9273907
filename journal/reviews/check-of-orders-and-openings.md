# An attack on the fixes to the operator's tools

**Summary:** Tests on real processes found six faults in the new guards. In three, `recover` or `restore` gives up a payment without naming it, which refutes that stated limit as it is worded. In one a revoked key pays again. Pooled accounts, the checksums of rows and the orders for the date and the floor held.

## Finds

Each case failed in three runs of three, and held with `--control`.

| Finding | Cause | Case |
|---|---|---|
| Giving up a lost copy of the first archive, as the error advises, gives up the second archive unnamed | In `Marks::unaccounted`, any location with no known writer excuses one key | `recover_takes_a_lost_copy_for_the_second_archive.py` |
| A revoked key pays after a recovery, although a running observer lists it | `listed_revocations` asks only the voters | `recover_ignores_an_observers_list_of_revocations.py` |
| `restore` calls a copy compared that ends inside its log and has no other file | To `has_whole_log`, a cut looks like the end | `restore_takes_a_copy_that_ends_inside_the_log.py` |
| `recover` overlooks a second archive whose key has just been replaced | `archivers` leaves out the revoked key, and the new one's mark is lost | `recover_overlooks_an_archive_whose_key_was_replaced.py` |
| An order to retire clients stops at a span that is retired already, and says that the clients are retired. The later spans still pay | `retire_clients` writes every span into the order | `order_to_retire_stops_at_a_retired_span.py` |
| An archiver that ran once, and whose key is revoked, keeps `status` healthy after a rollback past wrong results. The faulty release is a copy with one letter changed | `note_rollback` goes by a mark that stays for ever | `archiver_that_is_gone_hides_a_rollback.py` |

These were seen in one run each, and have no case:

- After a rollback to 0.4.0 past a snapshot, `status` says healthy. That release keeps no record of builds.
- `restore` refuses an archive that 0.4.0 wrote with the operator's key and 0.5.0 then with the archiver's. Only `--give-up-after` gets past that, and it overrides every other guard.
- With all three replicas killed straight after a revocation's answer, none had listed the key in one try of nine.
- A key of the operator's that is at its limit on ranges is told to fill its gaps, and not that the key has a limit.

## What held

Each was run once.

| Part | What was tried |
|---|---|
| Pooled accounts | A hold of exactly the pool's money settled. One unit more was refused as a hold, transfer, offer, link or withdrawal. That was so beside an open hold, and after a new overdraft, its cut, a close, a restart and a restore. A return was bound too, and a change to net and back was refused |
| Checksums | Two runs of 75 s and 170,000 requests on three replicas: holds, offers, gaps, retirements, new keys and accounts, with 13,000 reads and 37 kills or pauses of the leader. One was under rules 4 beside a replica of 0.4.0. No replica stopped, and both audits passed |
| Orders | With the date in doubt and the disk nearly full, orders confirmed the date and then raised the floor. A key at its limit on ranges worked again after an ordered retirement |
| Sealed snapshots | Twelve recoveries from one disk after a raised floor, also on data of 0.4.0 and on a restored cluster. None needed `trust_snapshot_of` |
| Release 0.4.0 | Each release's `recover` and `open` worked on the other's replicas. The archiver, scrub and audit of 0.4.0 took an archive that records its writers |
| `open` | After a restore it revoked a member's key from a replica's list, refused beside a revoked approver, and opened once its advice was followed |
| Tokens past retention | Nine reads over HTTP gave `too_old`. The command line of 0.4.0 now fails on such a `--token`, and says what to do |

## By reading

The limit on flipped bits stands, but for the key of an undo record, which `final_rows` compares before it verifies the row.
The limit on unnamed payments also lacks a replica that was added after the disk or the backup ends, if the profile is as old.

## Not tried

- Searches over lost blocks, approvers' proofs and the floor between two archivers were only read.
- An observer whose admission is only in the kept log's last blocks, with an older profile. `ask_observers` reads the final state alone.
- A backup that ends at the very block which activates rules 5.
- The Python client of 0.4.0 with a token past retention.
- A faulty build that is replaced by another of the same release which has never run. `record` sees no rollback there.
