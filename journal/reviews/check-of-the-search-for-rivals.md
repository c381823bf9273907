# A check of the searches for rivals and copies

**Summary:** An independent test on real processes, at ad17780a2, found ten faults. Five pay twice, four refuse a sound payment, and one is a cost. Races between the ways held.

## Finds

Each case holds with `--control`.

| Finding | Case | Runs |
|---|---|---|
| A rebuilt gateway that still copies the history pays the hash of a text that 0.4.0 has paid | `rebuilt_gateway_pays_a_hash_that_0_4_paid` | 3 of 3 |
| A hash with `--currency` and a message of 0.3.0 both pay, in either order | `hash_with_a_currency_repeats_an_earlier_releases_message` | 4 of 4 |
| A hash as the id of CSV or JSON repeats what 0.4.0 paid before rules 5 | `hash_in_a_file_repeats_what_0_4_paid` | 4 of 4 |
| A copy of a file of 0.4.0 is paid if one row has a new UETR, or after 21 hours for the same day | `copy_of_a_file_of_0_4_escapes_the_comparison` | 4 of 4 |
| A copy in which one row gains a UETR pays the others again | `copy_that_gains_one_id_is_paid_again` | 3 of 3 |
| After 1.1 million texts without details, new files of 0.4.0 are too old at an upgraded gateway | `files_of_0_4_are_too_old_after_many_texts` | 2 of 2 |
| A return that is claimed under rules 4 and sent under rules 5 is a conflict with its own claim | `return_that_meets_the_activation_bars_itself` | 6 of 6 |
| A customer's pain.001 is called a copy of another customer's payment by 0.4.0 | `another_customers_file_is_called_a_copy_of_0_4s` | 4 of 4 |
| After a recovery and a stop of 23.5 hours, a file that is newer than the recovery is held back | `quiet_day_after_a_recovery_holds_new_files_back` | 3 of 3 |
| After 500,000 payments by 0.4.0, each pain.001 of one row takes about 6 s, and 3.5 s of the gateway's CPU time. With 0.4.0 it took 0.8 s and 0.4 s | `small_file_reads_a_day_of_0_4s_payments` | 2 of 2, on a busy machine |

## What held

- In 480 races under rules 5, two or three ways sent one payment or return: both releases' connectors, and Python with a text, a hash or no claims. Each took effect once, and a repeat gave each way its first answer.
- Fourteen texts with quotation marks, control characters and emoji went as JSON or a pacs.008 through 0.4.0 and as a hash, in both orders, under rules 4 and 5. In none of the 224 pairs did both settle.
- While a gateway read one member's 1.1 million payments for 12 s, another member's UUIDs, hashes and repeats took at most 36 ms. The replica then had about 400 MB.
- That member could still pay by this release's `file send`, by a text, and by a hash with a recent `since`.
- The connector of 0.4.0 refuses `without-details` for JSON, so that is no way around the search.

## Leads

These come from reading, and were not run.

- `recognised_since` takes a message's latest `IntrBkSttlmDt`, so a forgotten transaction beside a newer one may be paid again.
- One dated group makes a whole pain.001 count as dated. Rows with no ids in a group that is due "at once" may then be refused every month.
- The bound on marks is common to all members, so one may be too old well below two million.
- A replica that catches up by a snapshot may have the rebuilt gateway's fault.
- The pace of files on thin lines, the Rust library's claims and the tokens past retention were only read.
