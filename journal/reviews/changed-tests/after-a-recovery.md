# Tests changed for instructions from before a recovery

| Test | Change | Why |
|---|---|---|
| `connector_outlasts_a_recovery_and_retention.py` | It demands 409 for a lost payment, and then sends it with `after-recovery`. The sums that it demands are the same. | The ledger [cannot tell](../../decisions/instructions-from-before-a-recovery.md) a lost payment from a lost refusal. |
| `files_cannot_be_sent_again_after_a_recovery.py` | Its two new files are dated after the recovery. A third, undated, gets a new row under `--after-recovery`. | The kit dated the message 5 s back, which was before the recovery, and the CSV had no date. |
| `claims_never_change` | It calls `of_alias` and `of_payers`. `claims.txt` is unchanged. | They replace `of_uetr` and `renaming`. |

An independent reading found each as strict as before, and asked for the undated file.
