# Where the time goes

**Summary:** To be filled in from the runs.

## The question for separate machines

On one machine, 10,000 members wait 10 s at 300,000 operations a second, while threads wait for cores twice as long as they run. Is that the sharing of 32 cores, or the design?
Seven machines of 8 cores, which is the national size, can tell, and show the rate at which each replica's own machine binds.

The second question is how much of the idle time there the leader's flow control can recover. One machine cannot tell, since its replicas take each other's cores.
