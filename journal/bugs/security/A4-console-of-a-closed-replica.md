# A4: A closed replica showed its console to a revoked key of the operator's

**Status:** fixed.

## How it showed

Between `kestrel recover` and `kestrel open`, `/console/overview` answered a key of the operator's whose revocation had been lost. It shows the replicas' reports, and no account or amount.

## Cause

The console checked the key against the ledger, and left the [closing](../recovery/S3-lost-revocations.md) to the API, through which the overview does not go.

## Fix

The console makes that check too, and answers 503 with the reason.

## Test

`a_closed_replica_shows_its_console_to_one_key_only` in `crates/cli/tests/operating`, and `check/cases/closed_console_honours_a_revoked_key.py`, which first showed it.
