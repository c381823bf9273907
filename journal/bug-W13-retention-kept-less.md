# W13: `retention_mib = N` kept as little as N - 32

## How it showed

A retention of 16 MiB kept under 8, and one of 33 MiB under 1. The guide to members' limits counts on all of it being kept.

## Cause

Retention took the oldest segment of 32 MiB as soon as the history was larger than the setting.

## Fix

The history may now exceed the setting by four segments before one is taken, and a segment is at most a 32nd of the setting.

## Test

`retention_by_size_keeps_at_least_what_was_asked_for`.

## Cost

The history takes up to an eighth more disk than `retention_mib`, and at most 128 MiB more.

## Still open

With a setting below about 512 MiB, less can be kept for a while: when segments from before the setting go, which they do whole, or when one block is larger than
a tenth of the setting. Splitting a segment would take space, which a full disk lacks. The expected failure is
`retention_that_is_set_late_keeps_at_least_what_was_asked_for`.
