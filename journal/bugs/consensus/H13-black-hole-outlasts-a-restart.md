# H13: Links never cross a narrow black hole again once all of them have been down

**Status:** fixed.

## How it showed

Three replicas were down, and one of the other four was behind a path that passed frames of 600 bytes. Its links fell back to segments of 536 bytes, as [H1's fix](H1-leader-behind-a-black-hole.md#with-three-replicas-down)
intends, and a batch settled. Then that replica was restarted, or cut off for 3 s. Nothing settled in the next 45 s, and all 18 of its links stayed at 1,200 bytes. Where 1,400 bytes passed, both faults cost only 2 s.

## Cause

`use_smaller_segments` in `crates/server/src/peers/dial.rs` chose 536 bytes only while another lane to the peer was up. No handshake passed at 1,200 bytes, so once every lane was down, none came up again.

## Fix

A handshake that has stalled at 1,200 bytes is followed by one at 536, whatever the other lanes do.

## Cost

A peer that hangs for several seconds leaves its links at the least size, until either end restarts. Even before this fix, two pauses of 3 s left 24 of one replica's 36 links at 536 bytes. With every link at that size, `kestrel-lab bench --packets` carried 60,000 transfers a second. In four runs of 15 s each
on a busy machine, the leader used 0.76 to 0.85 cores, against 0.69 to 0.88 at full size. The worst site's p99 was 145 to 168 ms, against 148 to 196 ms. So any cost was lost in the noise.

## Test

`black_hole_outlasts_a_restart.py`.
