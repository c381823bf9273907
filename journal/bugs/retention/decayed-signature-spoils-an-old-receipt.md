# One decayed bit in one copy of the archive spoils an old receipt

**Status:** open.

## How it showed

An independent test of the operator's tools found it. The bit lies in a block's certificate. The observer serves a receipt that does not verify, and never asks the sound copy. The payment cannot be returned until the scrub reaches that pack.

## Cause

`Archive::block_of` reads a range, which passes over the object's checksum, and `StoredBlock::check` does not check signatures.

## Fix

None yet. The block's address should hold a checksum of its bytes.

## Test

[`decayed_signature_in_one_copy_spoils_an_old_receipt`](../../../check/cases/decayed_signature_in_one_copy_spoils_an_old_receipt.py) is expected to fail.
