# A client's own token passed on a fork below the floor

**Status:** fixed.

## How it showed

A review of the known issues found it. The ledger has lost a block that a client saw, and its floor has passed that height. The client's next read succeeded with no sign, as did a bare gRPC call with that token.

## Cause

The header is gone, so only the height was checked. A lasting refusal would stop every idle client.

## Fix

The gateway refuses such a token. The clients then read again without it, and tell their caller once: Python by a warning, and Rust by `take_unchecked_token`.

| Option | Verdict |
|---|---|
| Keep the tokens of expired blocks | That is 170 MB a day at 500 blocks a second, which a rebuilt replica would lack. |
| Refuse with `too_old`, as HTTP does | The clients of 0.4.0 would fail, and a lookup would take that for the answer about its payment. |
| **Refuse with `invalid`** | Those clients already read again without a token that is invalid. |
| Fail the client's read once | The connector and `file send` would have to handle that in every read. |

The Python client of 0.4.0 presents its older tokens in a `GetMember` that names no member, and after a refusal would do so for ever. That one call still checks only the height, and the present clients name the member.

## Test

`own_token_passes_on_a_fork_below_the_floor.py`, `clients_own_token_passes_below_the_floor_in_silence.py` and `a_token_past_retention_is_told_once_and_the_read_goes_on`.

## Cost

One linearizable read after an idle time that is longer than the retention. A bare gRPC program that keeps a token as long must read again without it.
