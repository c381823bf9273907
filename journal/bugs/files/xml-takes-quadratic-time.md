# A message of attributes blocked the connector for minutes

**Status:** fixed.

## How it showed

A check of the connector sent 16 MiB whose 21 elements had 65,000 attributes each. Each element took 9 s, and the hub's retries held all the connector's memory.

## Cause

The parser compares each attribute with all before it. Reading the code showed four more products of that kind: namespaces in scope times names, a header's or a group's elements times its transactions, a pacs.002's groups times its transactions, and a camt.029's cases times themselves.

## Fix

The last two are now linear. The others have budgets in proportion to the document, in `read/cost.rs`.

The parser's own `attributes_limit` leaves out namespaces. A flat limit would refuse generators that declare hundreds of those, and so files that an earlier release has paid.

## Test

The case `message_of_attributes_blocks_the_connector_for_minutes`, and the tests in `crates/files/src/read/cost.rs`.

## Cost

XML of over 32 KiB is scanned once more before it is parsed.
