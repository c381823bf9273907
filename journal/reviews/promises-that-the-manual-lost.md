# Promises that the shorter manual lost

**Summary:** Of 39 promises that were weaker or gone in the manual of 0.4.0, those that the product keeps are back. Each of 29 contradictions is ended, or is an open bug.

The manuals of `e79a9a1c` (0.3.0) and `59f1f8d7` (0.4.0) were compared, and each difference was checked at `2d5012a28`. The reviewer wrote none of that code.
The tests below were found by name and not run again. *Tried* means that the commands were run against one replica.

## Restored

| | The promise | What shows it |
|---|---|---|
| W16 | Default limits allow a file of a million | The burst is 1.6 million transfers |
| W20 | A backup survives its source, and exits with 0 only once verified | `copies_and_backups_survive_the_death_of_their_sources_under_load` |
| W21 | An audit takes backups in any order, and writes nothing | `archive/src/verify.rs` sorts them. No test |
| W22 | Dropped replicas and removed observers are shut out promptly | `GRACE` in `server/src/peers/topology.rs`. No test times it |
| W23 | A copying replica is ready only while five hold the history | `must_wait_for`, and `replacing_ready_replicas_loses_history.py` |
| W24 | A logbook syncs a refusal before it reports it | `record_refusal`, and `replayed_logbook_pays_a_refused_name.py` |
| W25 | A lying follower moves the times by seconds | `a_followers_reports_move_an_honest_leaders_times_by_seconds_at_most` |
| W26 | A closed day is the same everywhere | Its header commits to it |
| W27 | Every successful answer to a key has a token | `edge/src/{http,grpc}/mod.rs` |
| W28 | JSON means what gRPC does; health and reflection | `cli/tests/api/stream.rs`. The table of statuses stays out, since the OpenAPI document and `problem.proto` have the codes |
| W29 | Clients take the date from a certified header | `client/src/dating.rs` |
| W30 | Vanished objects, earlier timelines, read errors and lasting alarms | `vanished_snapshot_passes_scrub_and_audit.py`, `scrub_misses_the_first_snapshot_of_an_earlier_timeline.py`, `scrub_sets_a_sound_pack_aside_after_one_bad_read.py` |
| W31 | No credentials, no contact; a tmpfs is no device | `a_bucket_without_credentials_is_refused`, and `storage/location.rs` |
| W32 | A restore's history must arrive; no lost number is given out again | `a_restored_cluster_does_not_serve_without_the_history_that_it_was_given`, `a_lease_that_is_rolled_back_as_far_as_the_ledger_gives_out_no_number_twice` |
| W33 | `status` is not healthy during a repair | `admin/diagnosis/storage.rs` |
| W34 | `CtrlSum`, two encodings, a row of totals, namespace prefixes | `files/src/read/tests.rs` and `check_unmixed`. The last two were tried |
| W35 | A confirmed hold and a link's leg can be returned | Tried |
| W36 | `open_account` is turned away; certificates warn 30 days ahead | `with_accounts_max`, `RENEW_WITHIN` |
| W37 | A migration can be interrupted | `a_migration_that_is_interrupted_at_each_step_is_finished_by_the_next` |
| W38 | CI follows the runbooks and the guides | `cli/tests/operating`, `test_documents.py` |
| W39 | The speed of a rollback | The page on performance |

## Not restored

- **The changelog of 0.4.0 gives the change and its step:** W1, W3, W5 to W11, W14, W15, and the title of W34.
- **It lacked them,** and their lines were drafted for it: W2 (new causes of late holds), W12 (a catch-up's share), W13 (the send interval), details in the limits of W16, and W17 (sizing).
- **W4** is a promise again in what matters: a gateway passes over a gap only once every voter lacks those blocks.
- **W18** was a measurement, and the slower successors of its cases are published.
- **W19:** the revoked key, the operator's logbooks, the jumping clock and the wrong result are open bugs again, or fixed. The rest are argued in [five arguments](five-arguments.md) and [undetectable losses](../bugs/recovery/undetectable-losses.md).

## Contradictions

- **Ended before this check:** C3, C9, C11, C25 and C28.
- **The wrong page was corrected:** C10, C12 (in the proto too), C13, C15, C16, C19, C21, C22, C24 and C29.
- **The promise now names its exception:** C1, C2, C5, C14, C17, C18, C26 and C27.
- **C6 and C7** have a section on the page on performance. No figure there is of the present build. One run of it, on four threads at a load average of 130, gave gains of 0.84 without a fee account and 1.22 to 1.35 with one, and 26 ms for the rollback.
- **C8:** the README's figure is of 12 s on a new ledger, and the page on performance says so.
- **C23:** 115 MB/s is one replica with five days of ids, and 420 to 430 is seven new ones. The sizing now says that a new ledger writes half as much.
- **Still faults:** C20 is the open bug of the operator's ranges. In C4, a page of `ListOffers` can show an offer that has ended by its height, while over 8,192 are open. That is documented, and has no test that is expected to fail.
