# A gateway that is cut off reports its peers as down

**Status:** fixed. For the first 60 ms or so it can still report up to three, since its peers fall silent one by one.

## How it showed

The sweep of overloads [found it](overloads-that-drain-too-slowly.md#what-is-left). Members whose spare was cut off left a sound gateway as soon as that missed one keep-alive.

## Cause

A replica left each silent peer out of its list of gateways, until it stopped serving itself 210 ms later.

## Fix

While it suspects a majority, it reports nobody for silence. That had been tried, and was dropped for too little evidence. It matters more now that [a report and a late batch](../../decisions/sick-gateways.md) are enough to move a member.

## Test

`a_gateway_that_is_cut_off_does_not_report_a_majority_of_its_peers_as_down`.
