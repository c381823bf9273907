# W15: `status` said healthy while disks hung or certificates had ended

**Status:** fixed.

## How it showed

Three of seven disks hung, and `status` said "healthy, 3 more may fail". One more failure stalled the cluster. All replicas' certificates ended, so
no member could connect, and `status`, `/readyz` and the alerts stayed green. All members' certificates ended after two years with no warning.

## Cause

While the others certify, blocks become final at a replica whose disk hangs, and every test for a slow disk looked at blocks that were not final or
at syncs that had ended. Links outlive their certificates, and nothing in a running replica looked at its own or at a member's.

## Fix

- A replica counts as spare only if it serves, and its oldest write has waited under 2 s. `status` names any other. The new metric `sync_wait_seconds` feeds `KestrelSlowDisk` and `KestrelNothingToSpare`.
- A replica whose certificate has ended, by the median of the replicas' clocks, is not ready and exports `serving` as 0. `status` says how to get out of that.
- A replica notes when the certificates that members show it end. `status` warns 30 days before a member's or a replica's does, and so does the new alert `KestrelMemberCertificateExpiring`.

## Test

The last two tests of `crates/server/src/diagnosis/tests.rs` and of `crates/cli/tests/operating/certificates.rs`, and the last of `deploy/alerts.test.yml`.

## Cost

Reports have two new fields. `status` says degraded from 30 days before a certificate ends. A replica cannot warn of the certificate of a member that has not
connected to it since it started.

## Review

A review hung only the history's files of one replica, and `status` still said healthy, since its log went on syncing. The wait for the disk now
also counts how long final blocks have waited with none entering the history. `status_does_not_count_on_a_replica_whose_history_hangs` shows it.

The review then hung only the history's syncs, and `status` stayed healthy. The history is synced when a snapshot is taken or a segment is sealed, so
until then no sync hangs, and the replica is sound. Once one did hang, it was seen only if another block became final behind it, which on an idle
ledger none does. The wait now also counts how long the archive worker has been in its current round.
`status_sees_a_hung_sync_of_the_history_on_an_idle_ledger` shows it.

A replica whose snapshots hung was not named either, and its log grew without bound. The wait now also counts a round of the snapshot worker that has lasted for over 5 s.
`status_names_a_replica_whose_snapshots_hang` shows it.
