# The outside check called a batch reordered when one request had been decided before

**Status:** fixed.

`outside-rotations` broke "a batch is executed in order, in one block" for 1 of 13,966 batches. Its 61 answers began with the places 9744:0, 9744:1, 9743:4 and 9744:3.

## Cause

The ledger was right. The workload sometimes sends a rival, which is meant to be another request under one of a batch's numbers. Some rivals differ only in their details, which are drawn again.
Here the original and the rival both drew the one byte `0x94`, so they were the same request. The rival went alone to replica 2, and was refused at 9743:4.
The log has the whole batch in order at 9744:0 to 9744:60, with a repeat at 9744:2. Promise 4 demands that a repeat is told the first attempt's place.

The judge assumed that no request is sent in two batches, unless they are equal or one is sent after the other's answer.

## Fix

A request may now have an earlier place if the log has it there in a smaller batch, and a client sent it in a batch of that size.
Every other request must still follow all that precede it, that one included, and lie in the last of their blocks. So a request that is passed over and left to its copy is still caught.
The workload and its seeds are unchanged. Drawing until the details differ would also have ended the failures, but the judge would have stayed wrong about a lawful client.

`check/tests/test_batch_order.py` has five true logs and nine false ones. The failed run's record now holds every promise, and just one of its answers uses the exception.
Of 14,580 splits and swaps of neighbours in that record's answers, the rule accepts only the two that swap the repeat. Those give a request another's place, which the rule for promise 4 forbids.

## How often

Details have one byte in 3 of 19 draws, so two draws are equal once in 10,300. The record has 221 rivals, of which 22 drew their details again, and 5 of those were decided first.
That makes about one failure in 2,000 such runs, or roughly one in 500 runs of CI, which has three of them and some smaller ones.
This takes the draws to be independent. The seeds are fixed and only timing varies the use of their numbers, so seed 3 may draw this copy far more often. That was not measured.

## The neighbouring rules

They were read for the same assumption, and none needed a change.

| Rule | With a rival that is a copy |
|---|---|
| A conflict is with another operation; every answer is the first attempt's | They compare the requests' bytes, and expect no conflict of a rival. |
| A request comes after all that was told before it; nothing is acknowledged without a majority | They count from the first sending of either. |
| A batch of another timeline records nothing | The log may hold the request, since the true batch has it too. |
| A member waits for its holds, and its ranges stop at its limit | The judge may take the copy for the batch. That matters only at the limit of ranges, and the one member that reaches it sends no rivals. |
| A flawed batch changes nothing | The flawed request and the proper one have different references. |
| A return waits only until its gateway has looked again | Returns and notices have no rivals, and their copies are counted. |
