# Tests that changed when renaming stopped changing ids

**Status:** checked by a second reading.

**Summary:** One case expected a renamed message to pay rows whose ids were in use. It now expects a refusal.

In `corrected_file_is_paid_again`, the second customer's message has another reference, and keeps all five of its expectations. Three steps are new: an equal message is refused under a new name,
it is paid under a new MsgId, and a row of the second message that is added to the first is not called settled. [The bug](../../bugs/files/renamed-messages.md) gives the reason.

`crates/files/tests/claims.txt` keeps its lines, and pins three more claims. The planted bugs `file-id-has-amount` and `file-series-not-looked-up` moved with their code, and keep their tests.

## The second reading

The case is as strict: each step still pins its exit code and its sum, and the message that it used to send is now a step of its own. No pinned claim has changed.
