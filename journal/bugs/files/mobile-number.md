# A mobile number was paid as an account

**Status:** fixed.

Rust's parser of integers takes a plus sign, so the payee `+205` was the ledger's account 205. So were such members and accounts in a message, a directory and a genesis.
Beside a BIC it is now a customer of that bank, and elsewhere it is refused. `0205` beside a BIC that lists 205 may be either, and is refused too.
A payment id is still made from the number without its sign, so that what an earlier release paid is a conflict and is not paid again.

The test is `mobile_number_is_paid_as_an_account.py`.
