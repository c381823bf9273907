# Short blocks under any load

**Status:** current.

**Summary:** A block holds 4 ms of execution, and the leader's executor holds three blocks.
