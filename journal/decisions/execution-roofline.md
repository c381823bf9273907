# Execution and its roofline

**Status:** current.

**Summary:** With the trees gone, execution waits mostly for memory. It hashes openings unsorted, prefetches in bursts and decodes the commonest requests directly.

A uniform transfer in a block of 2,000 needs 10.7 BLAKE3 compressions, 4 random cache lines and about 350 bytes in order. On one Zen 5 core that is 115 + 34 + 20 = **170 ns**.
