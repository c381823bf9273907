# Faults of one machine, on seven machines

**Summary:** The faults that had cost over 600 ms at the daily peak, repeated after the work on thin links, spares and catching up.

## The question

On one machine, seven replicas share their cores, and no fault of a link touches the members' own connections. With a machine for each replica, does any fault of one machine still cost over 600 ms, or a leader's thin link over 2 s?
