# Second review of payment ids and offers

**Status:** three findings are fixed.

**Summary:** The [first review's](review-of-ids-and-offers.md) fixes held. Three wrong answers remained, at the edge of retention and in `since`.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A repeat of an open offer was refused for good as `invalid_offer`, and the offer could still be accepted. A payer that then used a new id paid twice. | The offer had outlived the ledger's table and the retained history, so the repeat counted as new. | The id of an open offer is used. The repeat is too old. | `an_offer_past_retention_keeps_its_id_while_it_is_open_or_its_end_is_retained` |
| An id was offered again while the first offer's end was still retained. A repeated answer to the second offer is then told of the first one's end, such as `offer_rejected` for money that was paid. | The gateway searched only for the request that had used the id. | A retained end counts as a use too. | the same |
| A time given as `since` was believed. A search then said that a settled payment did not exist. A gateway that is being rebuilt would also pass over every gap, and pay a retained id again. | Nothing compared `since` with the ledger's height. | One that is over 100,000 blocks above a serving gateway's height is invalid. | `a_time_given_as_since_is_refused` |

## What is left

- A wrong `since` within those 100,000 blocks is believed, since a gateway may lag.
- If an offer that is past retention ends between a repeat's search and its execution, the repeat counts as new, and two ends of one id are retained.

## What held

These were only read: the search's pages and cursors, the logbook's fence and its late payments, the filters' coverage while they load and are trimmed,
the seam between live feeds and the history, and each end of an offer.
