# K60: Withdrawals and settlements used a currency up for good

**Status:** fixed under rules 3.

## How it showed

A review of returns and the close found it. At 10^16 minor units a day, issues and settlements would stop after two and a half years.

## Cause

To rule out overflow, all that had ever been withdrawn or settled counted against the currency's 2^63, although positions reflect only the net amounts.

## Fix

Once that count is more than the room that is left, the close of a day replaces it with what is outstanding. That is the debt beyond overdraft limits, plus the furthest that any member's net funding lies outside zero and the currency's money.
Such a close reads every account. A ledger must close a day to get the room back, and a position that is never settled keeps its part.

## What was tried or ruled out

Setting the count to zero would not be sound. Money that was issued to one member and withdrawn by another stays in both positions until they are settled.

## Test

`a_close_gives_back_the_room_of_money_that_has_left`, `a_close_keeps_the_room_that_a_position_still_needs`.
