# An order to retire clients stops at a span that is retired

**Status:** fixed.

## How it showed

A test of the new orders retired a span with `--keep`, and later the same with a higher `--last`. `order submit` said that those clients were retired, and the new ones still paid.

## Cause

The order's first command was refused as `already_retired`, which stopped the rest. The command showed only that first refusal.

## Fix

Under rules 5 that refusal stops no order, since the state is as the order wants it. `order submit` passes over it too. For any other refusal it says which command it was, and how many were stopped.

## Test

`order_to_retire_stops_at_a_retired_span.py` holds, and `a_needless_retirement_stops_no_order_under_rules_5` has the rule.
