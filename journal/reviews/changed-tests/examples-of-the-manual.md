# Tests that changed with the shorter manual

**Status:** checked by a second reader, from the diffs.

**Summary:** The manual links to its long examples and abridges their output. CI still runs each, and `clients/python/tests/outputs.md` pins the whole output.

No limit, timing or seed changed.

| Test | Change | Verdict |
|---|---|---|
| `test_the_manual_shows_the_hub_that_ran`, now `test_the_manual_links_to_the_hub_that_ran` | It demands a link to `Hub.java` where it demanded a copy. | As strict as is needed. It kept a copy from drifting, and there is no copy now. `check/docs` checks the link's target. The bounds of 40 lines and 1,500 words remain. |
| `test_the_examples_do_what_the_document_says` | It also runs `docs/sequence-numbers.md` and `outputs.md`. Four Python examples became programs in `clients/python/examples`, which the pages run and mypy checks. | As strict, after the additions below. |

## What the first version lost

An output that became `...` no longer showed these, so the old commands and their old output went into `outputs.md`:

- that a file's second run reports every row as settled, and what a wrong control sum says;
- that the amount of a camt.053 is its closing balance, and not any other;
- the creditor's name in `file incoming`, and the amount and cursor of `--into`;
- the end of an offer, a return and a notice's parties in `kestrel payment`, and the references of an expired hold and of a withdrawal;
- that the Python client's receipt proves the very payment that was sent, and not just some payment.

`pay_invoices` could have died before its first payment and still passed. Its page again demands that the second invoice settled first.

The camt.053 has another balance there, because more payments precede it. A receipt's fact and a statement's details are tested on other accounts.
