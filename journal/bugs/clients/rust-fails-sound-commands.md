# One bad call of the Rust client failed the sound ones beside it

**Status:** fixed.

## How it showed

An independent test of the Rust client opened 100 accounts in separate calls, one of them in the currency EUX. The 99 in EUR were told that their currency was invalid.

An independent test of the clients paid with `--reference ""` on a signed ledger. The command said that its key was not accepted, and no repeat ever paid.

## Cause

The client gathers calls into one batch, which a gateway refuses as a whole. The client's own check of each call lacked the gateway's rule on currencies. It also threw away what it had read, so it signed an empty reference where the gateway read none.

## Fix

`Client::check` passes each operation through the gateway's own reader, and the client signs and sends the result. It also refuses `SetFloor`, which no stream takes. A logbook and a command check an operation before they give it a number, so a bad one leaves no gap.

## Test

[`rust_fails_sound_commands_beside_a_bad_one.py`](../../../check/cases/rust_fails_sound_commands_beside_a_bad_one.py) and [`empty_reference_breaks_the_signature.py`](../../../check/cases/empty_reference_breaks_the_signature.py).

## Cost

Plain transfers skip the reader, as before. The cost for other operations was not measured.
