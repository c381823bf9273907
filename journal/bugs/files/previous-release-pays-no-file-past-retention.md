# The `file send` of 0.2.0 pays no file once the floor has risen

**Status:** stated limit. Programs of 0.2.0 are no longer served.

## How it showed

An independent test of the clients sent fresh files with that command after the floor had risen. Every row was too old.

## Cause

That command sends no `since` for a recent file, so its ids cannot be shown to be new. While the floor is 1 it sends a `since` of zero, so `floor raise` does not list its member.

## Fix

Under rules 3 the ledger's table shows that the ids are new, until it has forgotten one. After that the member must upgrade. The warning has not been tried. The case holds under rules 3, and what follows is under rules 2.

## Test

Its case went with the support for that release.
