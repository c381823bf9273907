# Y5: A secret was logged when its file was named as the settings or the profile

## How it showed

`kestrel start --config replica-0/signing.key` logged the signing key, and `--profile keys/operator.key` printed the operator's key.

## Cause

The TOML parser's error quotes the line that it could not read.

## Fix

None yet. The error could give the line's number without its text.

## Test

`a_secret_given_as_settings_is_logged.py` in `check/cases` is expected to fail.

## Still open

All of it.
