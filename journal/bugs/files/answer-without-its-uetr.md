# An answer without its UETR was told that the offer did not exist

**Status:** fixed.

## How it showed

An independent test of payment files found it. The pacs.008 had a TxId and a UETR, and the answer repeated only the TxId.

## Cause

A TxId beside a UETR never reaches the ledger.

## Fix

The error asks for `OrgnlUETR`. Such an answer is still refused.

## What was tried or ruled out

A search by EndToEndId would guess, since references are not unique.

## Test

[`answer_by_transaction_id_finds_no_offer`](../../../check/cases/answer_by_transaction_id_finds_no_offer.py).
