# One claim in `claims_never_change` has another name

The claim of a message's id is [no longer named by its date](../../bugs/files/exported-again-a-day-later.md), so one line of `claims.txt` changed. No release has made that claim, and the rows' own ids are as they were.

A second reading found it as strict as before.
