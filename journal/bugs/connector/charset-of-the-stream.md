# A name with a ring broke an event

**Status:** fixed.

## How it showed

A check against the standard and common clients found it. Python's `requests` read the stream as Latin-1, in which the second byte of Å ends a line.

## Cause

The stream stated no charset, and JSON had Unicode's line ends unescaped.

## Fix

It states UTF-8, and escapes U+0085, U+2028 and U+2029.

## Test

[`name_with_a_ring_breaks_a_python_readers_event`](../../../check/cases/name_with_a_ring_breaks_a_python_readers_event.py).

## Cost

None.
