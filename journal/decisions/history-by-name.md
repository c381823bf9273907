# History is given up only by name

**Status:** current.

**Summary:** Every restore makes one survey, which only `--give-up-after` overrides. The floor passes only blocks that are verified or named, and the ledger itself shows that it has an archive.

## The problem

The restore that the manual showed exited with 0 beside a disk that held a later payment, and did not name it (`ends_at_gives_up_a_payment_on_the_disks.py`).
`--ends-at` meant both "the source should end here" and "give up the rest", so the careful operator who passed it switched off every comparison.
Backups, archives and disks each had their own comparison, and a backup's depended on a guess at whether this was a rehearsal. That guess had been fixed once and was still wrong.

`floor raise --yes` had the same fault. Earlier fixes had [left these open](../bugs/backup/backup-is-compared-with-nothing.md) so that old commands worked as typed. This time the commands change.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| When is a restore refused? | When a place that is there holds later requests, or cannot be read. The command names the voters of which it found nothing. | Unless a majority of the old disks was read. That is safer where the disks lie on other machines. But every restore of a cluster that is gone would then need the override, which would teach operators to pass it always. |
| What does the override name? | The source's last block, exactly. The survey still runs, and its findings are printed. | Any height, or none: a script would hold it for good, like `--yes`. |
| How does a disk show an archive? | The archiver uses up the first number of a client that is made from its key and the cluster's id, by a `SetFloor` to height 0. All rules refuse that, so it needs no new rules. | A field in the state, which would wait for rules 4. The archive's location in the ledger, which goes stale when it moves. |
| How is an archiver's key bounded? | By each gateway's own retention, or a week. The archiver computes the same bound, frees what it can, and reports the rest as an obstacle. | A bound in the ledger, which needs new rules and cannot see sizes. `retention_days = 0`, for archivers that keep nothing: 0 reads as "no limit", and a floor cannot be lowered. Those take the operator's key. |
| Is a bucket safe? | Only Amazon's, or with `--store-replicates`. | Any host under `amazonaws.com`, which includes its customers' machines. |
| A gap in a migrated history | The floor starts below it. `status` advises a backup with `--accept-missing` and a rise that names the gap. | Setting the blocks below it aside as files. [An earlier trial](../bugs/upgrades/migration-misplaces-the-floor.md) of the lower floor had failed only because a rise could not yet combine a backup with a named loss. |

The gateway measures sizes by whole segments, in the archiver's favour. An exact count would differ a little from the archiver's, which counts packs, and would then refuse every rise.

## Wrong guesses

- The mark's number was first made from the last bytes of the cluster's id. Those are the same in every restored cluster.
- The failing case of `recover` was expected to hold once the mark existed. Its archiver first ran after the surviving disk had stopped, so no mark could be there. It is now two cases, of which one is a limit.
- A ping that timed out first counted as no replica. A paused one then hid its blocks. An open port that stays silent now counts as a place that cannot be read.

## What only the lost majority knew

The argument says that what is left is the same in two histories, so that one choice must serve both. Each part was tried.

| Claim | Attempt to refute it | Result |
|---|---|---|
| The disks that are left cannot show whether the others acknowledged a block, refused its repeat, or revoked its key. | Execute only what is certified. That loses acknowledged payments, since a gateway can answer before any survivor has the certificate. Ask the members, who hold the answers. A recovery cannot wait for all of them, and a missing answer proves nothing. | It stands. `recover` now lists each uncertified request that it executes, so that members can be asked before the cluster opens. |
| An archive's bytes are the same whether or not more followed. | Sign a record of the end into the archive. An earlier copy has an earlier record, which is as valid. | It stands for the bytes, but it never justified silence. The operator must now give the end, or give up the rest. A stale `--ends-at` still passes. |
| A disk cannot show an archive. | Mark the ledger. | Refuted, except for a disk or a backup from before the archiver's first start (`recover_cannot_know_of_an_archive_that_began_later.py`). |
| A logbook that has lost its last line is the file that a crash leaves. | Keep its length elsewhere. A crash between the two writes leaves the same pair, unless the second comes before the answer. It is then a second copy, and can be lost too. | It stands. This was argued, and not run. |

## Malice, and a bug that all share

| Claim | Attempt to refute it | Result |
|---|---|---|
| A thief sends what the key's holder sends. | Bound what the holder may send. | It stands, but the harm was not bounded by it. A stolen archiver's key could delete a payment that was seconds old. It now deletes only what the replicas would not have kept. |
| Two majorities may share only one replica. | Demand five of seven. Two quorums then share three, but only two replicas may be down. | It stands as the price of surviving three lost sites. It is a choice, and no impossibility. |
| Replicas that all compute a wrong result agree. | Execute the blocks again with another release. | It stands while every program shares the bug. Once a sound release exists, an archiver finds the block, and so does `kestrel backup`, which failed at it when that was tried. A replica does not, because its start executes only the blocks above its snapshot, which is a choice of cost. `status` now says when the ledger shows no archiver. |

## Cost

A rehearsal beside a cluster that has paid since, and any deliberate return to an earlier backup, need `--give-up-after`. A restore waits 5 s for addresses that do not answer, and for its deadline at a stalled replica.
Each replica looks up 1,001 numbers ten times a second to report the mark. That was not measured.
