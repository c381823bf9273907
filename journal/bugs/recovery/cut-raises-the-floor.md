# A cut raised the floor over its own new blocks

**Status:** fixed.

## How it showed

An independent test of the operator's tools ended the best log with a leaked key's payment, a payment that it funded, and a `floor raise --kept-in`. After `recover --cut`, the second payment was refused in a block that no replica and no backup held. No release had this bug.

## Cause

A cut copies other keys' requests into new blocks. The rise of the floor had been checked against the old blocks, and execution cannot check its hash.

## Fix

A copy leaves every rise of the floor unrecorded. Sparing those that reach no replaced block would gain only a repeat of the command.

## Test

`check/cases/cut_raises_the_floor_over_its_own_new_blocks.py`.

## Cost

The operator or the archiver must raise the floor again after such a cut.
