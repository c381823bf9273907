# Z5: A refusal from a disk that was since replaced still counted

**Status:** fixed.

## How it showed

A replica gave up old blocks for good, on a peer's word that it had let them expire. That peer had since been rebuilt, held them all, and was silent.

## Cause

What peers had said of their history had no age.

## Fix

A refusal counts for five seconds. Peers that are in touch are asked again sooner than that.

## Test

`history_is_not_given_up_on_the_word_of_a_disk_that_was_since_replaced`.

## Cost

A gap is given up only once all peers answer within five seconds of each other.
