# The manual's command for a key in an HSM failed, and so did a YubiHSM

**Status:** fixed. The YubiHSM is only imitated, from the source of its module.

## How it showed

Independent tests of the manual and of the standard found them.

## Cause

A bare name of a module was made absolute, and a byte order mark became part of the PIN. That token takes the curve only by its name, and finds nothing if a search names the key's type.

## Fix

A bare name is left to the loader, and the mark is dropped. The curve's name is tried after its identifier, and the type is checked after the search.

## Test

[`manuals_command_for_a_key_in_an_hsm_fails`](../../../check/cases/manuals_command_for_a_key_in_an_hsm_fails.py) and [`key_can_be_neither_made_nor_found_in_a_yubihsm`](../../../check/cases/key_can_be_neither_made_nor_found_in_a_yubihsm.py).

## Cost

One more call at each login.
