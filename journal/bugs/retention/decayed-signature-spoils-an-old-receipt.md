# One decayed bit in one copy of the archive spoils an old receipt

**Status:** fixed.

## How it showed

An independent test of the operator's tools found it. The bit lies in a block's certificate. The observer serves a receipt that does not verify, and never asks the sound copy. The payment cannot be returned until the scrub reaches that pack.

## Cause

`Archive::block_of` reads a range, which passes over the object's checksum, and `StoredBlock::check` does not check signatures.

## Fix

The observer verifies the certificate of each block that it fetches, and asks the next copy if that fails. If no copy has it sound, the block counts as having none, and the next certificate above proves it.

A checksum in the block's address was the first plan. It would have left every index of 0.4.0 unprotected, and 0.4.0 could not have read the new addresses after a rollback. Verifying four signatures costs far less than the request to a bucket.

## Test

[`decayed_signature_in_one_copy_spoils_an_old_receipt`](../../../check/cases/decayed_signature_in_one_copy_spoils_an_old_receipt.py) holds, and so does [`observer_starts_beside_a_hung_copy`](../../../check/cases/observer_starts_beside_a_hung_copy.py), in which no copy is sound.
