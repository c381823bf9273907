# Three sound files were refused

**Status:** fixed.

## How it showed

An independent test of the clients and files found that an address over two lines, the title `Q1 2027,3 payments`, and a pacs.002 that accepts a group but rejects its only transaction were refused. Release 0.2.0 reads them.

## Cause

The guards against swallowed rows, rows above the header and unlisted transactions were too wide.

## Fix

A swallowed row must have two values, a cell with a long word is no value, and a group's acceptance covers no others if its count shows that all are listed.

## Test

`check/cases/sound_files_of_the_previous_release_are_refused.py`.

## Cost

None.
