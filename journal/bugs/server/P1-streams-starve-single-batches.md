# A member's streams can starve its single batches

**Status:** open.

**Summary:** At a gateway with very little room, a member's single batches were refused as overloaded for 30 s, while its own stream kept repeating requests that were over bound.

Fault seed 259 showed it at `ac8456ee`, the only one of 2,000. Later changes have redrawn that seed. No answer was wrong.

One of the two healed gateways was cut off from the leader. The other had 2,048 bytes for all batches, and answered 2,273 requests with `over_bound`, which the real client sends again without end.
The trace shows member 1 refused for load at both. The likely cause is that `Member::decide` keeps room for a stream's waiting batches, and none for a single batch that it has refused.
That was not confirmed by a fix. A client that backs off further with each `over_bound` would also leave room.
