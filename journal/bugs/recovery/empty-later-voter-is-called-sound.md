# `recover` called a later voter's empty disk sound

**Status:** fixed.

## How it showed

An independent test of the operator's tools emptied two voters of three, of which one had been promoted and lacked the file `handovers`. `recover` exited with 0, and said that there was nothing to recover.

## Cause

That replica took itself for an observer, and only a voter says that its disk went back.

## Fix

If no replica serves and such a disk lacks the block that promoted it, `recover` fails, and says to give it that file.
A first fix covered only a blank disk, and an independent test got round it with an old one: `recover_calls_a_new_voters_old_disk_sound.py`.

## Test

`check/cases/recover_calls_a_new_voters_empty_disk_sound.py`.

## Cost

None.
