# An event of a live feed could wait a second

**Status:** fixed.

## How it showed

Reading the code showed it. It was not seen on real processes.

## Cause

A lane reads how far the feeds are cleared, and then takes a page. An event that was pushed and made due in between lost that mark, and waited for the next event or the next empty page.

## Fix

Events that a page leaves behind stay due.

## Test

`an_event_that_falls_due_while_a_page_is_taken_stays_due` in `crates/edge/src/service/event_queue.rs`.
