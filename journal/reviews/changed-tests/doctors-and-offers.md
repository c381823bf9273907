# Doctored records that hold offers

**Summary:** The doctors of `check/tests/test_doctored.py` that alter an answer or a receipt now pick one of a request. New doctors alter those of offers.

They used to pick the last in the record. If that was an answer to an offer or the receipt of an event, another rule objected, or the altered field had no meaning.
Each must still make its own rule object. A second reader has checked that in the diff.
