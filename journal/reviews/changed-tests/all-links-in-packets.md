# The overload of all links, in packets

**Summary:** A scenario had lost its stricter network. That is back, as one test that passes and one that is expected to fail.

`d9274e7e` took `an_overload_of_all_links_moves_the_lead_once_at_most` off the network of packets, in which heartbeats queue behind blocks, and gave no reason. Both of its cases failed there.
That test is unchanged. Two more run its cases in packets, with the same load, time and limits.

| Links | Result |
|---|---|
| Configured | It passes, [after a fix](../../decisions/late-copies.md#five-copies-held-up-the-heartbeats). |
| Not configured | It is expected to fail, and is among the [known issues](../../../docs/known-issues.md#overloaded-links-whose-rate-is-not-configured). |

A second reader has checked this in the diff. It is stricter: the old cases and limits are unchanged, and the expected failure must be for too many elections.
