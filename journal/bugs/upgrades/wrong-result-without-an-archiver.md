# A cluster with a wrong result is called healthy

**Status:** open.

## How it showed

A review of the known issues found it. Four replicas share a faulty release, and a snapshot passes its wrong block before they are rolled back. With no archiver, nothing executes that block again. `status` only warns that there is no archiver.

## Cause

A replica trusts its certified snapshot.

## Fix

None yet. After a rollback, `status` should not say *healthy* until an audit has passed.

## Test

[`wrong_results_go_unnoticed_without_an_archiver`](../../../check/cases/wrong_results_go_unnoticed_without_an_archiver.py) is expected to fail.
