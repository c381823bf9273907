# What sets the pace under overload

**Status:** current.

**Summary:** Which of the leader's bounds binds under the national load, and what was changed.

## Questions for separate machines

1. With 10,000 members and more load than seven machines of 8 cores carry, for how much of the time does each of the leader's bounds keep it from cutting a block, and what does lifting each gain?
   One machine cannot say, since its replicas get one core each, and so have none idle.
2. On the same machines, in turn with the start: what does the new pace carry under an overload, and does that fall as the overload grows?
