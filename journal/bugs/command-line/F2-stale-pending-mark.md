# F2: A mark that was left behind lets a leaked key be added again

**Status:** fixed.

## How it showed

`kestrel member add` was killed after its key had settled, and was repeated with success. The key leaked and was revoked, and a recovery lost all of that. The member was admitted again under
a new `--seq`, and the leaked key was in force again.

## Cause

The fix for [A2](../security/A2-leaked-key-added-again.md) trusts a key file that has a `.pending` mark. A repeat of `member add` that finds the key in force returns without removing the mark. A run of either
command that is never repeated leaves it too. And the mark does not say which number it belongs to, so any `--client` and `--seq` will do.

## Fix

That repeat removes the mark, and the mark holds the command's number. So an old key file is used unasked only by a repeat of the very command that made it, which never got its answer.

## Test

`check/cases/stale_mark_brings_a_revoked_key_back.py`.
