# M5: The console showed a reference's line and paragraph separators as they were

**Status:** fixed.

## How it showed

A payment's reference held U+2028 and U+2029. The console's text had both unescaped, in the summary and in the whole receipt. Where that text is shown or pasted, they can start a new line. The command line escapes them.

## Cause

Since [A8](A8-console-passes-on-an-override.md) the console escapes Unicode's category C, and these two are in category Z.

## Fix

It escapes them too, in both places.

## Test

`console_shows_line_separators.py` in `check/cases`.
