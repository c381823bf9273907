# Tests that followed deadlines, new fields and fixed bugs

A second reader compared these with their forms at `b385fea5`, and ran none of them. None is less strict.

| Tests | Change |
|---|---|
| The golden story and `golden/0.5.0` | The story gains deadlines, files' names and a close, so the files of the unreleased 0.5.0 were written again. Those of every release are untouched |
| The model, and the independent check of proofs | They learn the additions to rules 5. An offer with no deadline has the leaf that it had |
| Cases whose verdict went from `fails` to `holds` | Apart from [two](copies-and-late-instructions.md), only that line and their descriptions changed |
| `test_absent_token.py`, `test_references.py` | They were expected to fail, and demand the same as plain assertions |
| Tests that build a `SubmitRequest` or a `Tcp` | They follow a new field and a new argument |
| Two tests of aliases | They moved unchanged to `kestrel-types` |
| The timed simulation's costs | It has two new ones, which are zero unless a scenario sets them |

These changed with [the lookahead](../../decisions/a-blocks-way.md), and only their author has read them.

| Tests | Change |
|---|---|
| `a_stream_gives_what_one_block_at_a_time_does` | It announces blocks in place of passing a queue, leaves some out and announces false ones. That takes further draws, so its twelve seeds give other histories |
| A test of checkpoints, and one of the pool's threads | They follow the new arguments |
| The planted bug `speculative-read` | It makes the same mistake in the rewritten line |
