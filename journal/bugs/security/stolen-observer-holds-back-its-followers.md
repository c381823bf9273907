# A stolen observer can keep its followers on an old state

**Status:** open.

## How it showed

A review of the observers found it in the code. It has not been run.

## Cause

`Observer::on_heartbeat` takes any peer's confirmation of a survey, and keeps the least height. A client trusts every observer in its profile.

## Fix

None was made. Taking confirmations only from voters changes the protocol, and an observer that reaches only other observers could then answer no read. To keep that working, voters would have to sign confirmations for observers to pass on, which needs a new message between replicas.

## Test

None. It needs an observer that lies.
