# One malformed offer id stopped every thread of a Python client

**Status:** fixed.

## How it showed

An independent test of the clients found that `accept(1, "invoice-7")` on a signing client killed the client's own threads again and again. No payment of any thread left until that call's deadline.

## Cause

A batch is signed by whichever thread sends it. That thread caught only two kinds of exception, and parsing the id raised a third.

## Fix

Any exception in signing fails that batch alone, as `Invalid`. Parsing the id earlier would have fixed this input and left the next.

## Test

[`bad_offer_id_stops_the_python_client.py`](../../../check/cases/bad_offer_id_stops_the_python_client.py) fails on 0.2.0, and holds now.

## Cost

There is none.
