# W13: `retention_mib = N` kept as little as N - 32

**Status:** fixed.

## How it showed

A retention of 16 MiB kept under 8, and one of 33 MiB under 1. The guide to members' limits counts on all of it being kept.

## Cause

Retention took the oldest segment of 32 MiB as soon as the history was larger than the setting.

## Fix

The history may now exceed the setting by four segments before one is taken, and a segment is at most a 32nd of the setting.

That still kept less when a segment was larger: one from before the setting, or one with a very large block. So no segment is now taken for the size if less than the setting would be left, and the
replica goes on offering such a segment to its peers' clients.

## Test

`retention_by_size_keeps_at_least_what_was_asked_for`, `retention_that_is_set_late_keeps_at_least_what_was_asked_for` and
`large_blocks_neither_take_the_history_below_what_was_asked_for_nor_hide_it_from_peers`.

## Cost

The history takes up to an eighth more disk than `retention_mib`, and at most 128 MiB more.
After a small setting is made, it may take one old segment of 32 MiB more. So to free a full disk, the setting must lie at least that far below what the history holds.
