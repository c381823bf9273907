# One return was made by the connector, and again by a command or in another spelling

**Status:** fixed.

## How it showed

An audit of the known issues found it. A partial return under one UUID was made as JSON and again by `kestrel return --id`, or as a pacs.004 in capitals. Recalls were sent twice likewise.

## Cause

The command uses the UUID itself. JSON hashes it in small letters with its payment, and a message hashes it as it is written.

## Fix

The UUID and the hashes of its four spellings are [aliases](../../decisions/aliases.md) of each other.

## Test

[`return_under_one_uuid_is_paid_by_the_connector_and_again_by_a_command`](../../../check/cases/return_under_one_uuid_is_paid_by_the_connector_and_again_by_a_command.py), [`return_with_one_id_is_paid_as_json_and_again_as_a_pacs_004`](../../../check/cases/return_with_one_id_is_paid_as_json_and_again_as_a_pacs_004.py) and [`one_instruction_is_sent_once_by_every_pair_of_ways`](../../../check/cases/one_instruction_is_sent_once_by_every_pair_of_ways.py).

## Cost

One more trip, and four claims.
