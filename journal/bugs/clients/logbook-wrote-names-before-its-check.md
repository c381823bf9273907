# K23: A logbook took its copy's command, or a retirement, for its own answer

**Status:** fixed.

## How it showed

In an independent test of the known bugs, a standby suspended a member under a new name. It was told the outcome of its copy's earlier, equal command, and the member went on paying.

In an independent test of the clients, a name from after a retirement was rightly called unknown, but was called retired once the file had been opened again.

## Cause

A logbook wrote a new name before it checked the ledger. It then could not tell a name that it had never sent from one that it may have sent. For a payment the id shows that, but most of the operator's commands have none.

## Fix

In both clients a new name has its number only in memory until the check has passed. It is synced then, before it is sent. If the number of such a name is used already and it has no id, the file is behind.

A Rust logbook that is dropped writes the names that await their check, since they may still be sent. It does not if its last check failed.

## What was tried or ruled out

An id for every command needs new rules, and would not help under rules 2. Checking before the names are numbered would stop a standby that rightly goes through the same list of payments as its copy.

## Test

[`standby_logbook_is_told_settled_for_a_command_never_made.py`](../../../check/cases/standby_logbook_is_told_settled_for_a_command_never_made.py) and [`reopened_logbook_calls_a_new_name_retired.py`](../../../check/cases/reopened_logbook_calls_a_new_name_retired.py). For Rust, `a_standby_is_never_told_the_outcome_of_its_copys_command` and `a_logbook_that_is_retired_while_open_calls_a_new_name_unknown`.
[`copies_of_a_logbook_share_one_commands_outcome.py`](../../../check/cases/copies_of_a_logbook_share_one_commands_outcome.py) showed a copy's command during the sync. The logbook now checks again after it.

## Cost

A standby that repeats its copy's command under the same name is stopped too.

## What remains

If two copies both pass the check and then send equal commands, one is made and both are told its outcome. A name that Rust wrote at a drop, unchecked, counts as sent.
