# A restored machine that one uptime accused voted on

**Status:** fixed.

## How it showed

An independent test of the fixes to time had only one of three rebooted peers accuse a restored machine. It elected another of them, and an acknowledged number settled again.

## Cause

It dropped only its accuser's messages, and a majority needs no link between two followers.

## Fix

While an accusation stands, it takes in only heartbeats, without their votes and certificates.

## Test

`check/cases/accused_machine_votes_on_and_loses_a_payment.py`.

## Cost

A sound replica pauses for a heartbeat's round trip when a peer has moved to a host with a longer uptime.
