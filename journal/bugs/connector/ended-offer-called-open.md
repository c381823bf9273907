# A second connector called an ended offer open

**Status:** fixed.

## How it showed

It was a known issue. The repeat of an accepted offer got `offered` at another connector than had made it.

## Cause

A repeat was known by a place at or below the process's own token, which was stale.

## Fix

The token is taken after a message's claims, whose answers bring it up to date. An offer in JSON lasts for what is left of its time, so its repeat differs, the ledger calls it a conflict, and that marks it as a repeat. One whose time has not begun, as from a fast clock, passes a barrier first.

A mark in the gateway's answer would have changed `Decision` and the protocol, and gateways of 0.4.0 would have needed this anyway.

## Test

[`second_connector_calls_an_ended_offer_open`](../../../check/cases/second_connector_calls_an_ended_offer_open.py) tries all three.

## Cost

An offer in JSON that is dated ahead of the connector's clock takes one more trip. Two connectors whose clocks read the same millisecond for the first attempt and for the repeat would still say `offered`.
