# The limits on seven machines

**Summary:** The national load, an overload and faults on seven machines of 8 cores, before and after the work on speed for 0.5.0.

## The questions

One machine cannot give seven replicas 8 cores each, and its proxy hides TCP. Each question was written down before its run.

1. At b385fea5, with the collapse fixed, where does the time go at 200,000, 700,000 and a million signed operations a second? Does an overload of 1.5 million, or a blackout, still leave a backlog of minutes?
