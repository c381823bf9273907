# An account at the named bank was paid at another

**Status:** fixed. A payee that is named by its member must be in the directory.

## How it showed

An independent test of payment files found it. Account 00000301 at a national sort code, at a bank given by name, or at member 2 paid member 3.

## Cause

The reader looked only for a scheme given as `Cd`, and compared a member only if the account was listed.

## Fix

A number with any scheme, or a payee's beside a bank that is not resolved, refuses the file. A directory must list a payee at its `MmbId`, and the debtor's `MmbId` must be the sender. Senders that have a directory must now list such payees.

## What was tried or ruled out

No read shows who owns another member's account, and a transfer cannot name its payee's member. So until it has paid, the sender sees the same whether member 2 or 3 owns account 301. A fix needs a new read or a new rule in the ledger. Demanding a directory would refuse every message that names only the ledger's own numbers, which the manual allows. The second case is expected to fail.

## Test

[`account_at_the_named_bank_is_paid_at_another`](../../../check/cases/account_at_the_named_bank_is_paid_at_another.py) and [`payees_member_is_unchecked_without_a_directory`](../../../check/cases/payees_member_is_unchecked_without_a_directory.py).
