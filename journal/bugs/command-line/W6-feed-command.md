# W6: `kestrel feed` missed a transfer that had just been acknowledged

**Status:** fixed.

The other half of W6, a feed behind a hung disk, has a page of its own.

## How it showed

On a healthy cluster, 22 of 30 runs of `kestrel feed` lacked the transfer that had settled just before. Nothing in the output said that there was more.

## Cause

The command showed the first page that had any entry. A replica's feed is up to 100 ms behind its answers, so that page could end before the present.

## Fix

The command reads on until it has reached the height that was newest when it began, or has 1,024 entries. If it stops before that height, its
last line says that more may follow, and its JSON has `"more": true`.

## Test

`the_feed_command_shows_a_transfer_that_was_just_acknowledged` and `a_page_of_the_feed_command_says_whether_more_follow`, in
`crates/cli/tests/client/reading.rs`.

## Cost

The command takes longer, by up to a second for the replica's last, empty page. Its JSON has one more field.
