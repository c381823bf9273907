# A gateway of 0.4.0 made an offer without its deadline

**Status:** fixed.

**Found by:** a check of the promises on a cluster that was being upgraded.

**How it showed:** One replica still ran 0.4.0, and no signatures were required. The Python client sent an offer with a deadline, was told that it had settled, and a late acceptance paid.

**Cause:** The upgraded gateways turned the offer away until rules 5, so the client went on to the old one. Protobuf skips unknown fields, so that one ordered a plain offer. With signatures it called the batch forged instead.
Details had met the same mistake at 0.3.0. No other field of a request is new since 0.4.0.

**Fix:** A pong, and the answer to `Ping`, say `takes_deadlines`. Both clients keep a batch with a deadline from any other gateway, and treat that like the upgraded gateways' answer: they try elsewhere until their own time is up.
A client of one's own must check the field, since release 0.4.0 cannot be changed.

**Test:** `offer_loses_its_deadline_at_a_gateway_of_0_4.py`, `an_offer_with_a_deadline_waits_for_a_gateway_that_would_not_drop_it` and `test_a_deadline_is_never_sent_to_a_replica_that_would_ignore_it`.
