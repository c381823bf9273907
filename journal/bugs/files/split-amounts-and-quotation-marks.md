# A blank cell hid a split amount, and quotation marks were missed

**Status:** fixed.

## How it showed

An independent test of the fixes to files had `1,250, ` paid as 1.00 before a blank currency. It also had sound rows with quotation marks refused as split.

## Cause

The currency was not trimmed. Quotation marks were sought by searching a line for text, which matched other cells, and counted no line that ends in a carriage return.

## Fix

The cell is trimmed, and the parser of CSV says which bytes belong to the two cells.

## Test

The tests of split amounts in `crates/files/src/read/tests.rs`.

## Cost

A file with such a row is decoded twice.
