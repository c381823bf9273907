# A new id was too old if the floor rose during its search

**Status:** fixed.

## How it showed

In `new_id_is_too_old_while_the_floor_rises.py`, whole batches with a `since` of two seconds ago were too old within 22 rises of a floor that was ten seconds old. `FindPayments` failed likewise. That check takes over a minute, and is not in CI.

## Cause

The time became the height below the floor of one moment, and that height was compared with the floor of a later one.

## Fix

A height that turns out to be past retention is not believed if it came from a time. The time is compared with the date of the present floor, which the resolver reads once for each floor. A search for payments does the same before it says that it was cut short.

## Test

`a_time_is_compared_with_the_floor_that_a_search_ends_under`.
