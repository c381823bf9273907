# A key that was added as an archiver's was a full key

**Status:** fixed.

## How it showed

An independent test of the operator's tools gave `member keys add 0 --archiver` an existing file with an ordinary id. The key then issued money.

## Cause

Only its id makes a key an archiver's, and only the member of an existing file was checked.

## Fix

The file must hold the kind of key that `--archiver` or `--signing` asks for. `order show` now says that an archiver's key is one.

## Test

`check/cases/archiver_key_from_a_file_is_a_full_key.py`.
