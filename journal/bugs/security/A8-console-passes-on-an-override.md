# A8: The console shows a reference unescaped in the whole receipt

**Status:** fixed.

## How it showed

The check of 8904a52 looked up, in Chromium, a payment whose reference held HTML and U+202E, the right-to-left override. The HTML was escaped everywhere, and the summary spelt out the override.
But the JSON under "The receipt, for kestrel verify" held it as it was. A payer can thus have the rest of its own reference shown backwards there. `kestrel receipt` escapes it.

## Cause

`show` in `crates/server/console/receipt.js` uses `JSON.stringify` alone, which escapes only the control characters of ASCII.

## Fix

The console escapes such characters in the whole receipt too, which stays valid JSON.

## Test

`console_shows_a_reference_unescaped.py` in `check/cases`.
