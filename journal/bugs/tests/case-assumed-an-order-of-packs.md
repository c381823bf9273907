# A case assumed that packs are written in order

**Status:** fixed.

## How it showed

`decayed_inherited_pack_is_called_a_fork.py` failed once in CI, on an assertion of its set-up.

## Cause

Its bucket took the first pack to arrive, and refused the rest. The archiver writes several packs at once, and that time the second arrived first. The archiver was right: it reports progress only for an unbroken run of blocks.

## Fix

The bucket refuses the packs that are not inherited, which it tells by the term in their names. The case demands what it did before.

## Test

The case itself.
