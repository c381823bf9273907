# Two cases follow the advice of an error

As their finder wrote them, both cases demanded that the first command succeed. Neither command can safely do so.

[`lost_payment_with_its_since_cannot_be_sent_again`](../../../check/cases/lost_payment_with_its_since_cannot_be_sent_again.py) lowers its `since` only if the error says to. It still demands exactly one payment. It now also repeats the payment after the ledger has passed the lost height, and sends a copy from the old timeline.

[`voter_that_the_previous_release_dropped_needs_a_certificate`](../../../check/cases/voter_that_the_previous_release_dropped_needs_a_certificate.py) repeats the drop only if the error names that command. The authorities must then be retired with no certificate for the dropped voter, as before.

## The second reading

Each demands less than its finder's script did: the first command may fail, if its error names a step that then works. A wrong payment, or an error without that advice, still fails the case.
A second reading read both, and ran neither.
