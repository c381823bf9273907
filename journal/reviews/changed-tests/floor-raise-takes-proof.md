# Tests changed for the options of `floor raise`

[`--yes` is gone](../../bugs/retention/floor-is-raised-without-proof.md). Every test that gave it now gives `--give-up`, which does just what `--yes` did. The test of the
refusal looks for the new option in the message. Nothing else in them has changed. A second reading is still to come.
