# A trace's offers may have details

`an_offer_that_cannot_be_sent_as_it_stands_is_refused_with_its_line` demanded that a trace with 300 bytes of details is refused, since payments had none. It now demands that of 2,049 bytes.
`a_trace_s_details_reach_lean_and_real_payees_and_rows_that_differ_in_them_conflict` shows that 1, 1,000 and 2,048 bytes are delivered.
