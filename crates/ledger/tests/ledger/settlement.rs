//! What rules 5 demand of closes, settlements and changes of model, as [tables](crate::rules).

use crate::rules::run;

#[test]
fn nothing_is_settled_until_the_currency_is_net_and_that_can_be_chosen_late() {
    run("
        0 cap 1 40                    => settled
        1 pay 10>20:30                => settled
        0 end 1970-01-01              => settled
        0 settle 2 1970-01-01 -30     => refused:exceeds_position
        0 settle 2 1970-01-01 0       => refused:zero_amount
        2 withdraw 20 110             => settled
        0 model net                   => refused:positions_unsettled
        0 issue 20 10                 => settled
        0 model net                   => settled
        2 withdraw 20 1               => refused:insufficient_funds
        1 pay 10>30:11                => refused:debit_cap_exceeded
        0 settle 1 1970-01-01 30 10   => settled
        0 settle 2 1970-01-01 -30 20  => settled
        1 pay 10>30:40                => settled
        account 20                    => 0 held 0 available 0
    ");
}

#[test]
fn a_close_waits_for_the_record_of_each_net_position() {
    run("
        0 model net                   => settled
        1 pay 10>20:30                => settled
        1 pay 10>30:5                 => settled
        0 end 1970-01-01              => settled
        jump 86400000
        2 pay 20>10:30                => settled
        0 end 1970-01-02              => refused:positions_unsettled
        0 settle 1 1970-01-01 20 10   => settled
        0 settle 1 1970-01-01 0       => refused:already_settled
        0 settle 3 1970-01-01 0 30    => refused:zero_amount
        0 settle 3 1970-01-01 0       => settled
        0 end 1970-01-02              => refused:positions_unsettled
        0 settle 2 1970-01-01 0       => settled
        0 settle 2 1970-01-01 -30 20  => settled
        0 end 1970-01-02              => settled
        day 3                         => 3: 105/-5 sent 0:0 received 0:0 to 105/-5
        0 settle 1 1970-01-02 0       => settled
        0 settle 2 1970-01-02 0       => settled
        jump 86400000
        0 end 1970-01-03              => refused:positions_unsettled
    ");
}

#[test]
fn a_net_credit_covers_a_transfer_but_no_reservation() {
    run("
        0 cap 2 10                    => settled
        1 pay 10>20:30                => settled
        2 hold 1 20>30:40 1000        => settled
        0 model net                   => refused:debit_cap_exceeded
        2 release 1                   => settled
        0 model net                   => settled
        2 hold 1 20>30:11 1000        => refused:debit_cap_exceeded
        2 hold 1 20>30:10 1000        => settled
        2 pay 20>30:31                => refused:debit_cap_exceeded
        2 pay 20>30:20                => settled
        0 cap 2 0                     => settled
        0 end 1970-01-01              => refused:debit_cap_exceeded
        2 confirm 1 20>30:10          => settled
        0 end 1970-01-01              => settled
    ");
}

#[test]
fn a_reservation_that_outlasts_a_prefunded_close_must_fit_the_cap_to_become_net() {
    run("
        0 model prefunded             => settled
        0 cap 2 0                     => settled
        1 pay 10>20:30                => settled
        2 hold 1 20>30:30 1000        => settled
        0 end 1970-01-01              => settled
        0 model net                   => refused:debit_cap_exceeded
        0 cap 2 30                    => settled
        0 model net                   => settled
    ");
}

#[test]
fn a_currency_becomes_prefunded_only_while_each_account_is_within_its_overdraft() {
    run("
        0 model net                   => settled
        2 pay 20>11:30                => settled
        0 end 1970-01-01              => settled
        0 settle 2 1970-01-01 30 20   => settled
        0 model prefunded             => refused:positions_unsettled
        1 pay 11>10:30                => settled
        0 settle 1 1970-01-01 -30 11  => settled
        0 model prefunded             => refused:positions_unsettled
        1 pay 10>11:30                => settled
        0 model prefunded             => settled
    ");
}

#[test]
fn a_currency_becomes_net_only_while_no_member_is_short_by_more_than_its_net_debit() {
    run("
        0 model prefunded             => settled
        0 overdraft 20 30             => settled
        1 pay 10>20:30                => settled
        2 withdraw 20 130             => settled
        2 pay 20>30:30                => settled
        0 model net                   => refused:positions_unsettled
        0 issue 20 30                 => settled
        0 model net                   => settled
    ");
}

#[test]
fn a_prefunded_close_frees_the_caps_although_the_currency_has_no_room() {
    run("
        0 model prefunded                   => settled
        0 overdraft 30 9223372036854775507  => settled
        0 cap 1 40                          => settled
        1 pay 10>20:40                      => settled
        3 pay 30>20:150                     => settled
        0 end 1970-01-01                    => settled
        1 pay 10>20:40                      => settled
        0 overdraft 30 9223372036854775500  => settled
        0 issue 10 1                        => refused:supply_exceeded
        0 overdraft 30 9223372036854775457  => settled
        0 issue 10 1                        => refused:supply_exceeded
        0 overdraft 30 9223372036854775456  => settled
        0 issue 10 1                        => settled
    ");
}

/// Member 1's credit of 30 lies in account 10, and was paid out against account 11.
const PAID_OUT_UNDER_RULES_4: &str = "
    rules 4
    0 model net                   => settled
    1 withdraw 10 100             => settled
    2 pay 20>11:30                => settled
    1 pay 11>10:30                => settled
    0 end 1970-01-01              => settled
    0 settle 2 1970-01-01 30 20   => settled
    0 settle 1 1970-01-01 -30 11  => settled
    0 model prefunded             => settled
    activate 5
";

#[test]
fn a_credit_that_rules_4_have_paid_out_cannot_be_spent_from_a_second_account() {
    for first_step in ["", "snapshot", "restore"] {
        run(&format!(
            "{PAID_OUT_UNDER_RULES_4}
            {first_step}
            1 pay 10>30:1                 => refused:insufficient_funds
            1 hold 1 10>30:1 1000         => refused:insufficient_funds
            1 withdraw 10 1               => refused:insufficient_funds
            0 issue 10 5                  => settled
            0 overdraft 10 7              => settled
            snapshot
            1 link 10>30:6 10>20:7        => refused:insufficient_funds
            1 hold 1 10>30:6 1000         => settled
            1 pay 10>20:7                 => refused:insufficient_funds
            1 pay 10>20:6                 => settled
            jump 86400000
            0 end 1970-01-02              => settled
            1 pay 10>20:1                 => refused:insufficient_funds
            1 confirm 1 10>30:6           => settled
        "
        ));
    }
}

#[test]
fn accounts_are_pooled_only_until_a_close_finds_them_covered() {
    run(&format!(
        "{PAID_OUT_UNDER_RULES_4}
        1 pay 10>11:30                => settled
        jump 86400000
        0 end 1970-01-02              => settled
        0 overdraft 11 20             => settled
        1 pay 11>10:20                => settled
        0 overdraft 11 0              => settled
        restore
        1 pay 10>30:20                => settled
    "
    ));
}
