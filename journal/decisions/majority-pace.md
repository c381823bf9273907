# What sets the pace under overload

**Status:** current.

**Summary:** A majority and one spare set the pace, and any slower replica pulls blocks at its own. A broad load gets blocks of up to 12 ms, and late syncs no longer cut the load that was being carried.

## Questions for separate machines

One machine cannot answer these, since its replicas get one core each, and so have none idle.

1. With 10,000 members and more load than seven machines of 8 cores carry, for how much of the time does each of the leader's bounds keep it from cutting a block, and what does lifting each gain?
2. On the same machines, in turn with the start: what does the new pace carry under an overload, and does that fall as the overload grows?
3. Stolen cores differed too much between those runs. So what do the old and the new rules carry when they take turns within one run, with the faster executor, and is every answer right?
