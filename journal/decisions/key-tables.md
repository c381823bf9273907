# Verifying from a table for each key

**Status:** current.

**Summary:** Each signature is checked by itself from a comb table of its key, eight at a time with AVX-512 IFMA. The library decides whatever the tables do not accept.
