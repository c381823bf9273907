# Offers expired unread behind nginx

**Status:** fixed.

## How it showed

A check against the standard and common clients found it. With its default settings, nginx passed on no byte of a quiet stream in 100 s.

## Cause

The stream did not forbid buffering.

## Fix

It sends `X-Accel-Buffering: no` and `Cache-Control`. An empty `Last-Event-ID` counts as none, and the probes take HEAD.

## Test

[`offers_expire_unread_behind_nginx`](../../../check/cases/offers_expire_unread_behind_nginx.py) checks the headers, since CI has no nginx.

## Cost

None.
