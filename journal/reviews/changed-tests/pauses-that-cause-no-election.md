# The set-up of a case paused leaders too briefly to cause elections

`paused_machine_cuts_a_hold_short.py` pauses each leader until replica 0 leads, and only then makes its hold. In one CI run, replica 0 did not lead after all 40 pauses, so the hold was never tested.

On a busy machine, a pause of 1 s often stops causing elections. With a shorter first pause and the leaders printed, 5 of 16 runs kept one leader for 17 pauses in a row. The cause is probably the election timeout that stretches under load, but that was not traced.
The pauses of the set-up now grow from 1 s to 5 s. In six trial runs, every pause of 2 s or more moved the lead.

The pause of 40 s, the hold, its lifetime and the verdict are unchanged.

A second reader, who did not write the change, found the case as strict as before, and found in `peers.rs` that an election timeout stretches to at most 3 s. The changed case was not run on the code that had its bug.
