# One machine with a thin link

**Status:** current.

**Summary:** A replica whose peers single it out, while its link carries less than it did, stops serving and leading at once.

## The question for separate machines

The lab thins only the link between replicas, and seven replicas share its cores. On a machine whose members and feeds share the thin link too, does the lead move within 2 s, do members
leave a follower within 600 ms, and do replicas that catch up together still delay anybody?
