# Round millions were paid as thousands

**Status:** fixed.

## How it showed

An independent test of the clients and files had `1'250,000` and `1250,000` paid as 1250.00.

## Cause

Three digits after a mark were doubted only if at most three stood before it, and excess zeros are forgiven.

## Fix

They are also doubted after an apostrophe, and after a comma that follows plain digits.

## Test

`check/cases/three_zeros_after_a_mark_pay_a_thousandth.py`.

## Cost

An export that writes three decimals in those forms is refused, unless its currency has three.
