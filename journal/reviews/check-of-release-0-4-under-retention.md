# A check of the core, the connector and the operator's tools of 0.4.0

**Summary:** Three independent checks on real processes found 16 faults in 0.4.0, and none that loses a payment in the core. A fourth found four in the repairs of recovery.

| Part | What was found | What held |
|---|---|---|
| The core | [A corrupt row is read as a balance](../bugs/server/corrupt-row-is-read.md). | Runs with power cuts, restored machines and large states showed nothing. |
| Clients and connectors | Eight faults, all in plain use. An answer reached another bank's payment past retention, new payments were called too old as the floor rose, and three stalls came from one queue of reads. | Three storms of about 200 s with the floor rising every few seconds, but no partitions, closes or recoveries. An export of 644,800 rows across the floor. |
| The operator's tools | Seven faults. `restore` and `recover` overlooked later payments in logs and snapshots, a backup that the floor overtook was refused, and observers lost their indexes or gave a false receipt. | Three storms with observers and an archive, but no network cuts, and 63 backups from them. Cuts across closes, and `archive fill` across a change of voters. |
| The repairs of recovery | Stale readings outvoted an accuser, a corrected clock did not end a stall, `restore` overlooked a copied disk, and `recover` an observer of 0.4.0. | The repairs of storage were only read. |

The faults are described under [bugs](../bugs/README.md). Those that are still open are in the [known issues](../../docs/known-issues.md).

## Its leads

| Lead | Outcome |
|---|---|
| `GET /v1/messages` with no cursor got 410 in 54 of 325 tries of 0.4.0 while the floor rose three times a second. | [Fixed](../bugs/retention/floor-passes-a-statements-end.md). |
| `export --follow --archive` exits with 1 at once if the bucket answers 503. | [Fixed](../bugs/command-line/export-gives-up-on-a-busy-bucket.md). |
| One repeat of a retained pacs.004 got 409. Its name's claim may have lain below the floor. | Not followed. |
| An observer that lags may give the old floor, so that a client which prefers it calls a new id too old. | Ruled out by reading. The client learns the floor from a feed with no cursor, which is linearizable at an observer too. |
| After two recoveries, `export` may name the earlier one's height as the one to delete above. | By reading, it names the highest branch point below the cursor. That is never too low. If it is too high, the next start is refused too, and names the lower one. |
| A new observer of a restored ledger may index the whole archive. | By reading, it did. Each pass now moves the start of an index that ends before the period. That was not run. |
| A real S3 server, and a connector across a recovery under retention, were not tried. | Not followed. |
