# An attack on the client port's fixes and the shares of a gateway

**Summary:** No crash, gap or starvation. One lead is partly fixed, one is a cost, and one has been fixed since.

| Lead | Outcome |
|---|---|
| A caller that returns its connection's window only at exactly zero stalled twice, with 1 and 43 bytes left, beside 20 or 100 streams. | Partly fixed, and such a stall still occurs with 1 to 3 bytes left. Each stream that goes through `h2` kept [a byte of the window](../bugs/server/idle-stream-stalls-small-windows.md). |
| A single call of 500 KiB beside 60 heavy members was refused in 5 of 9 tries. On 0.4.0 it was in none of 6. | A cost. Sixty such batches fit in 32 MiB, and not in the 24 that are now common. The refusal is retryable, and keeps the member's place if it returns within half a second. |
| By reading: a statement's search for one accepted offer's details has no bound, if the offer is below the floor and has many notices. | [Fixed](../bugs/retention/search-for-an-offers-details-has-no-bound.md) since. |
