# `archive resolve` brought back a broken snapshot

**Status:** fixed.

## How it showed

An independent test of the archive's fixes resolved the alarm of a snapshot whose part was still lost. `restore` worked before that, and failed after it. No release had this bug.

## Cause

The command listed the snapshot's head again without reading its parts.

## Fix

It lists the head only if every part has a sound copy. Otherwise the snapshot stays in `damaged/`, and readers start from the one before.

## Test

`check/cases/resolve_brings_back_a_broken_snapshot.py`.

## Cost

The command reads the whole snapshot.
