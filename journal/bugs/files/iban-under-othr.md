# A listed IBAN under `Othr` paid the settlement account

**Status:** fixed.

## How it showed

An independent test of the clients and files gave a payee's IBAN as its number, beside the BIC.

## Cause

Only the element `IBAN` was looked up among the IBANs.

## Fix

A number that is a listed IBAN names that account. The row's id is as it was.

## Test

`check/cases/listed_iban_under_othr_pays_the_settlement_account.py`.

## Cost

None.
