# Orders for what cannot be undone

**Status:** current.

**Summary:** Under rules 5, raising the floor, retiring clients and confirming the date take an order where approvals are required. An archiver's key, the withdrawal of one order and the freeing of retired ranges do not.

## The problem

[One full key could do all three](../bugs/security/one-key-does-what-cannot-be-undone.md). An earlier attempt only added them to the list of commands that need approvals. The commands then had no way to write an order, so it was dropped.

## What needed more than the list

| Problem | Chosen | Not chosen |
|---|---|---|
| An order waits while the date is in doubt, since only the date shows whether it has expired. So no order could confirm the date. | An order that only confirms the date does not wait. An expired one gains its holder nothing, since a confirmation counts only while the clocks are within a day of it. | Leaving the date to one key. With four wrong clocks, that key could carry the date ahead for good. |
| The archiver raises the floor unattended. | Its key needs no order. Gateways bound it by the replicas' retention and the other archivers' reports. | Letting the full key do what an archiver's may. Execution has no history, so it could not tell the two apart. |
| One request frees 256 ranges, and an order cannot know how many it will take. A refused command also stops its order. | Only barring takes the order. Any full key may then free the ranges of a span that is wholly retired. | Putting enough requests into the order. The last would be refused, and the order reported so. |
| A command with `--keep` has several spans, and [one that was retired already stopped the rest](../bugs/rules/order-stops-at-a-retired-span.md). | Under rules 5 that refusal stops no order. | Leaving such spans out. No read shows which spans are retired. |
| An order is withdrawn by retiring its client. | One key may retire one client of the orders' span. | An order to withdraw an order, which would race with it. |

Closing an account or a day, and revoking a member's key, cannot be undone either. They are daily work or urgent, and lose neither money nor history, so they stay with one key.

## Costs

After a blackout of over a day nothing settles until enough approvers have signed. So it is when full disks can be freed only by hand. An archiver that runs with the operator's full key raises no floor where approvals are required.
Scripts that run the three commands on such a ledger must propose, approve and submit.
