# Y5: A secret was logged when its file was named as the settings or the profile

**Status:** fixed.

## How it showed

`kestrel start --config replica-0/signing.key` logged the signing key, and `--profile keys/operator.key` printed the operator's key.

## Cause

The TOML parser's error quotes the line that it could not read.

## Fix

The error gives the line's number and what was wrong, without its text. The Python client's parser never quoted it.
[K1](K1-key-quoted-as-a-column.md) is the same fault in `kestrel init --genesis`.

## Test

`a_key_that_is_taken_for_the_settings_is_not_quoted`, `a_key_that_is_taken_for_a_profile_is_not_quoted`, and `a_secret_given_as_settings_is_logged.py` in `check/cases`.

## Cost

None.
