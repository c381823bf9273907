//! The rules as tables. Each line is a block of one request, or a look at an account:
//!
//! ```text
//! MEMBER[.CLIENT][#SEQ][/KEY] OPERATION => EFFECT      a transfer is FROM>TO:AMOUNT
//! account ID => BALANCE held HELD available AVAILABLE
//! day MEMBER => NUMBER: BALANCE/NET_DEBIT sent COUNT:SUM received COUNT:SUM to BALANCE/NET_DEBIT
//! after MILLISECONDS
//! rules VERSION                                        starts afresh under older rules
//! activate VERSION
//! snapshot                                             goes on from a snapshot
//! restore                                              goes on as a new cluster
//! ```

use std::num::NonZero;

use kestrel_ledger::{Genesis, GenesisAccount, GenesisMember, Ledger, Limits, Options};
use kestrel_model::{attested_block, block, key};
use kestrel_types::{
    Admin, Batch, Block, BlockId, BlockTime, ClientId, ClusterId, Confirm, Currency, DayPosition,
    Effect, Hold, KeyId, LimitsChange, MemberId, MemberLimits, Operation, Request, RulesSet,
    RulesVersion, Settlement, Support, Term, TimelineId, Timestamp, Transfer,
};

/// The tens of an account's id are its member.
const ACCOUNTS: &str = "account,member,balance,currency
    1,0,0,EUR
    10,1,100,EUR
    11,1,0,EUR
    12,1,100,USD
    20,2,100,EUR
    22,2,0,USD
    30,3,100,EUR";

#[test]
fn transfers() {
    run("
        1 pay 10>20:0    => refused:zero_amount
        1 pay 10>10:5    => refused:same_account
        1 pay 99>20:5    => refused:not_owner
        1 pay 10>99:5    => refused:unknown_payee
        2 pay 10>20:5    => refused:not_owner
        0 pay 10>1:5     => refused:not_owner
        1 pay 10>12:5    => refused:currency_mismatch
        1 pay 10>22:5    => refused:unknown_payee
        1 pay 10>20:101  => refused:insufficient_funds
        1 pay 10>20:18446744073709551615 => refused:insufficient_funds
        1 pay 10>20:100  => settled
        1 pay 10>20:1    => refused:insufficient_funds
        account 10       => 0 held 0 available 0
        account 20       => 200 held 0 available 200
    ");
}

#[test]
fn the_first_broken_rule_is_the_one_given() {
    run("
        2 pay 99>99:0    => refused:zero_amount
        2 pay 99>99:500  => refused:same_account
        2 pay 10>22:500  => refused:not_owner
        2 pay 20>22:500  => refused:currency_mismatch
        2 pay 20>98:500  => refused:insufficient_funds
        2 pay 20>98:100  => refused:unknown_payee
    ");
}

/// Account 31 is another member's, in each state that it can be in. No request that leaves it unpaid
/// may have an effect that depends on which.
#[test]
fn a_request_that_pays_nothing_into_anothers_account_shows_nothing_about_it() {
    let states = [
        "",
        "0 open 31 3 => settled",
        "0 open 31 3 => settled\n0 freeze 31 => settled",
        "0 open 31 3 => settled\n0 close 31 => settled",
        "0 open 31 3 USD => settled",
    ];
    let probes = "
        1 pay 31>10:1               => refused:not_owner
        1 pay 20>31:1               => refused:not_owner
        1 pay 10>31:101             => refused:insufficient_funds
        1 hold 1 10>31:101 1000     => refused:insufficient_funds
        1 link 10>31:1 10>20:100    => refused:insufficient_funds
        1 link 10>31:1 10>20:0      => refused:zero_amount
        1 link 10>31:1 10>12:1      => refused:currency_mismatch
        1 link 10>31:1 10>22:1      => refused:unknown_payee
        1 link 10>31:1 10>99:1      => refused:unknown_payee
        0 cap 1 10                  => settled
        1 pay 10>31:11              => refused:debit_cap_exceeded
        1 link 10>31:5 10>20:6      => refused:debit_cap_exceeded
        1 hold 1 10>31:10 1000      => settled
        1 pay 10>20:1               => refused:debit_cap_exceeded
        1 confirm 1 10>31:11        => refused:exceeds_hold
        0 freeze 10                 => settled
        1 confirm 1 10>31:1         => refused:account_frozen
        1 pay 10>31:1               => refused:account_frozen
        1 release 1                 => settled
        account 10                  => 100 held 0 available 100
    ";
    for state in states {
        run(&format!("{state}{probes}"));
    }
    // Whoever would really have paid learns that it cannot, and not why.
    for state in [states[0], states[2], states[3], states[4]] {
        run(&format!(
            "{state}
            1 pay 10>31:1           => refused:unknown_payee
            1 hold 1 10>31:1 1000   => settled
            1 confirm 1 10>31:1     => refused:unknown_payee
            account 10              => 100 held 1 available 99"
        ));
    }
}

#[test]
fn links_settle_whole_or_not_at_all() {
    run("
        1 link                      => refused:invalid_link
        1 link 10>20:100 10>1:1     => refused:insufficient_funds
        1 link 10>20:1 20>10:1      => refused:not_owner
        account 10                  => 100 held 0 available 100
        account 20                  => 100 held 0 available 100
        1 link 11>20:5 10>11:5      => refused:insufficient_funds
        1 link 10>11:5 11>20:5      => settled
        1 link 10>20:94 10>1:1 12>22:7 => settled
        account 1                   => 1 held 0 available 1
        account 22                  => 7 held 0 available 7
    ");
}

#[test]
fn holds_are_confirmed_released_or_expire() {
    run("
        1 hold 1 10>20:60 0     => refused:invalid_lifetime
        1 hold 1 10>20:60 1000  => settled
        1 hold 1 10>20:1 1000   => refused:hold_exists
        account 10              => 100 held 60 available 40
        1 pay 10>20:41          => refused:insufficient_funds
        2 confirm 1 10>20:60    => refused:unknown_hold
        1 confirm 1 10>30:60    => refused:hold_mismatch
        1 confirm 1 10>20:61    => refused:exceeds_hold
        1 confirm 1 10>20:25    => settled
        1 confirm 1 10>20:25    => refused:unknown_hold
        account 10              => 75 held 0 available 75

        1 hold 1 10>20:10 1000  => settled
        1 hold 2 10>20:20 2000  => settled
        1 hold 3 10>20:30 1000  => refused:too_many_holds
        after 999
        account 10              => 75 held 30 available 45
        after 1
        account 10              => 75 held 20 available 55
        1 confirm 1 10>20:10    => refused:unknown_hold
        1 release 2             => settled
        1 release 2             => refused:unknown_hold
        account 10              => 75 held 0 available 75
    ");
}

#[test]
fn a_member_whose_holds_expire_together_waits_for_their_release_and_nobody_else_does() {
    run_with(
        1,
        "
        0 limit 1 holds 6         => settled
        1#1 hold 1 10>20:10 1000  => settled
        1#2 hold 2 10>20:10 1000  => settled
        1#3 hold 3 10>20:10 1000  => settled
        1#4 hold 4 10>20:10 1000  => settled
        1#5 hold 5 10>20:10 1000  => settled
        1#6 hold 6 10>20:10 1000  => settled
        2 hold 9 20>10:100 1000   => settled
        after 1000
        account 10                => 100 held 50 available 50
        account 20                => 100 held 0 available 100
        1#7 confirm 6 10>20:10    => OverBound
        1#6 hold 6 10>20:10 1000  => Duplicate
        2 pay 20>30:100           => settled
        1#8 pay 10>20:100         => OverBound
        account 10                => 100 held 10 available 90
        1#7 confirm 6 10>20:10    => refused:unknown_hold
        1#8 pay 10>20:100         => settled
    ",
    );
}

#[test]
fn overdrafts() {
    run("
        1 overdraft 10 50   => refused:not_operator
        0 overdraft 10 50   => settled
        1 pay 10>20:151     => refused:insufficient_funds
        1 pay 10>20:140     => settled
        account 10          => -40 held 0 available 10
        0 overdraft 10 40   => settled
        1 pay 10>20:1       => refused:insufficient_funds
    ");
}

#[test]
fn an_overdraft_that_is_cut_below_what_is_drawn_stops_all_but_what_was_reserved() {
    run("
        0 overdraft 10 50       => settled
        1 pay 10>20:120         => settled
        1 hold 1 10>20:10 1000  => settled
        0 overdraft 10 0        => settled
        account 10              => -20 held 10 available 0
        1 pay 10>20:1           => refused:insufficient_funds
        1 confirm 1 10>20:10    => settled
        2 pay 20>10:31          => settled
        1 pay 10>20:2           => refused:insufficient_funds
        1 pay 10>20:1           => settled
    ");
}

#[test]
fn a_withdrawal_takes_only_own_money_and_counts_against_no_cap() {
    run("
        0 cap 1 5               => settled
        0 overdraft 10 50       => settled
        1 hold 1 10>20:5 1000   => settled
        1 withdraw 10 0         => refused:zero_amount
        0 withdraw 10 1         => refused:not_owner
        1 withdraw 99 1         => refused:not_owner
        1 withdraw 10 96        => refused:insufficient_funds
        1 withdraw 10 95        => settled
        1 confirm 1 10>20:5     => settled
        account 10              => 0 held 0 available 50
        0 overdraft 20 9000000  => settled
        2 pay 20>10:9000000     => settled
        1 withdraw 10 9000000   => refused:supply_exceeded
    ");
}

#[test]
fn an_overdraft_is_not_withdrawn_through_a_second_account() {
    run("
        0 cap 1 0               => settled
        0 overdraft 10 50       => settled
        1 withdraw 10 100       => settled
        1 pay 10>11:50          => settled
        account 11              => 50 held 0 available 50
        1 withdraw 11 50        => refused:insufficient_funds
    ");
}

#[test]
fn what_an_overdraft_has_reserved_for_others_is_not_withdrawn_from_a_second_account() {
    run("
        0 overdraft 11 50       => settled
        1 hold 1 11>20:30 1000  => settled
        1 hold 2 11>10:20 1000  => settled
        1 withdraw 10 71        => refused:insufficient_funds
        1 withdraw 10 60        => settled
        1 confirm 2 11>10:20    => settled
        1 withdraw 10 11        => refused:insufficient_funds
        1 release 1             => settled
        2 pay 20>11:5           => settled
        0 issue 11 2            => settled
        1 withdraw 10 48        => refused:insufficient_funds
        1 withdraw 10 47        => settled
        1 withdraw 12 100       => settled
    ");
}

#[test]
fn a_day_closes_once_and_not_before_it_has_begun() {
    run("
        1 pay 10>20:30          => settled
        1 pay 10>11:1           => settled
        1 link 10>20:2 10>30:3  => settled
        1 link 10>20:2 10>99:3  => refused:unknown_payee
        2 pay 20>11:4           => settled
        0 issue 10 50           => settled
        1 withdraw 10 9         => settled
        day 1                   => 1: 100/0 sent 3:35 received 1:4 to 110/31
        day 2                   => 1: 100/0 sent 1:4 received 2:32 to 128/-28
        1 end 1970-01-01        => refused:not_operator
        0 end 1970-01-01        => settled
        0 end 1970-01-01        => refused:day_already_closed
        day 1                   => 2: 110/31 sent 0:0 received 0:0 to 110/31
        jump 35999999
        0 end 1970-01-02        => refused:day_not_begun
        jump 1
        0 end 1970-01-02        => settled
        0 end 1970-01-01        => refused:day_already_closed
    ");
}

#[test]
fn a_settlement_reduces_a_closing_position_once_and_frees_the_cap() {
    run("
        rules 4
        0 cap 1 40                 => settled
        1 pay 10>20:30             => settled
        0 settle 1 1970-01-01 30   => refused:not_last_close
        0 end 1970-01-01           => settled
        1 pay 10>20:10             => settled
        1 settle 1 1970-01-01 30   => refused:not_operator
        0 settle 1 1970-01-01 0    => refused:zero_amount
        0 settle 9 1970-01-01 30   => refused:unknown_member
        0 settle 1 1970-01-01 31   => refused:exceeds_position
        0 settle 1 1970-01-01 -1   => refused:exceeds_position
        0 settle 2 1970-01-01 1    => refused:exceeds_position
        0 settle 1 1970-01-01 12   => settled
        0 settle 1 1970-01-01 12   => refused:already_settled
        0 settle 2 1970-01-01 -30  => settled
        1 pay 10>20:13             => refused:debit_cap_exceeded
        1 pay 10>20:12             => settled
        day 1                      => 2: 70/30 sent 2:22 received 0:0 to 48/40
        day 2                      => 2: 130/-30 sent 0:0 received 2:22 to 152/-22
        jump 86400000
        0 end 1970-01-02           => settled
        0 settle 1 1970-01-01 12   => refused:not_last_close
        0 settle 1 1970-01-02 40   => settled
    ");
}

#[test]
fn a_prefunded_currency_has_no_settlements_and_its_close_frees_the_caps() {
    run("
        1 model prefunded             => refused:not_operator
        0 model prefunded             => settled
        0 cap 1 40                    => settled
        1 pay 10>20:40                => settled
        1 pay 12>22:7                 => settled
        1 pay 10>20:1                 => refused:debit_cap_exceeded
        0 end 1970-01-01              => settled
        0 settle 1 1970-01-01 40      => refused:exceeds_position
        0 settle 1 1970-01-01 40 10   => refused:wrong_settlement_model
        1 pay 10>20:41                => refused:debit_cap_exceeded
        1 pay 10>20:40                => settled
        day 1                         => 2: 60/40 sent 1:40 received 0:0 to 20/40
        2 withdraw 20 180             => settled
    ");
}

#[test]
fn a_net_settlement_moves_the_balance_and_no_credit_is_withdrawn_before_it() {
    run("
        0 settle 1 1970-01-01 30 10   => refused:wrong_settlement_model
        0 model net                   => settled
        1 pay 10>20:30                => settled
        2 withdraw 20 101             => refused:insufficient_funds
        0 end 1970-01-01              => settled
        2 withdraw 20 101             => refused:insufficient_funds
        0 settle 1 1970-01-01 30      => refused:exceeds_position
        0 settle 1 1970-01-01 30 20   => refused:not_owner
        0 settle 1 1970-01-01 30 12   => refused:currency_mismatch
        0 settle 1 1970-01-01 30 99   => refused:unknown_account
        0 settle 1 1970-01-01 31 10   => refused:exceeds_position
        0 settle 1 1970-01-01 30 11   => settled
        0 settle 1 1970-01-01 30 11   => refused:already_settled
        account 11                    => 30 held 0 available 30
        0 settle 2 1970-01-01 -20 20  => settled
        day 2                         => 2: 130/-30 sent 0:0 received 0:0 to 110/-10
        2 withdraw 20 101             => refused:insufficient_funds
        2 withdraw 20 100             => settled
    ");
}

#[test]
fn a_net_credit_cannot_be_withdrawn_by_whoever_it_is_passed_on_to() {
    run("
        0 model net                   => settled
        1 pay 10>20:100               => settled
        2 pay 20>30:200               => settled
        3 withdraw 30 101             => refused:insufficient_funds
        0 end 1970-01-01              => settled
        3 pay 30>11:50                => settled
        1 withdraw 11 1               => refused:insufficient_funds
        0 settle 1 1970-01-01 100 10  => settled
        1 withdraw 10 100             => settled
        1 withdraw 11 1               => refused:insufficient_funds
    ");
}

#[test]
fn a_credit_that_is_to_be_paid_out_covers_no_payment_or_withdrawal_of_the_next_day() {
    run("
        0 model net                   => settled
        0 cap 2 10                    => settled
        1 pay 10>20:30                => settled
        0 end 1970-01-01              => settled
        2 pay 20>30:11                => refused:debit_cap_exceeded
        2 pay 20>30:10                => settled
        2 withdraw 20 91              => refused:insufficient_funds
        2 withdraw 20 90              => settled
        0 settle 2 1970-01-01 -30 20  => settled
        day 2                         => 2: 130/-30 sent 1:10 received 0:0 to 0/10
    ");
}

/// The central bank has paid by then.
#[test]
fn a_net_settlement_is_recorded_although_the_account_is_frozen_and_the_credit_spent() {
    run("
        0 model net                   => settled
        1 pay 10>20:30                => settled
        0 end 1970-01-01              => settled
        2 pay 20>30:130               => settled
        0 freeze 20                   => settled
        0 settle 2 1970-01-01 -30 20  => settled
        day 2                         => 2: 130/-30 sent 1:130 received 0:0 to -30/130
        0 thaw 20                     => settled
        2 pay 20>30:1                 => refused:insufficient_funds
    ");
}

#[test]
fn a_settlement_model_changes_only_while_no_payment_could_be_paid_out_twice() {
    run("
        rules 4
        1 pay 10>20:30                => settled
        0 end 1970-01-01              => settled
        0 model net                   => refused:positions_unsettled
        0 model prefunded             => settled
        jump 86400000
        0 end 1970-01-02              => settled
        1 pay 10>30:5                 => settled
        3 withdraw 30 101             => settled
        0 model net                   => refused:positions_unsettled
        jump 86400000
        0 end 1970-01-03              => settled
        1 pay 10>30:5                 => settled
        0 model net                   => settled
        jump 86400000
        0 end 1970-01-04              => settled
        0 model net                   => settled
        0 settle 1 1970-01-04 5 10    => settled
        0 model prefunded             => refused:positions_unsettled
        0 settle 3 1970-01-04 -5 30   => settled
        0 model prefunded             => settled
    ");
}

#[test]
fn a_days_sums_may_pass_64_bits() {
    let to_and_fro =
        "1 pay 10>20:9000000000000000000 => settled\n2 pay 20>10:9000000000000000000 => settled\n";
    let sums = "sent 3:27000000000000000000 received 3:27000000000000000000";
    run(&format!(
        "0 overdraft 10 9000000000000000000 => settled\n{}day 2 => 1: 100/0 {sums} to 100/0",
        to_and_fro.repeat(3)
    ));
}

#[test]
fn debits_and_credits_are_blocked_separately() {
    run("
        1 block 10 debits   => refused:not_operator
        0 block 10 debits   => settled
        1 pay 10>20:1       => refused:account_frozen
        1 withdraw 10 1     => refused:account_frozen
        2 pay 20>10:1       => settled
        0 issue 10 1        => settled
        0 block 10 credits  => settled
        2 pay 20>10:1       => refused:unknown_payee
        0 issue 10 1        => refused:account_frozen
        1 pay 10>20:1       => settled
        0 thaw 10           => settled
        2 pay 20>10:1       => settled
    ");
}

#[test]
fn a_cap_bounds_net_payments_and_holds_to_other_members_in_one_currency() {
    run("
        0 cap 9 30              => refused:unknown_member
        0 cap 1 30              => settled
        1 pay 10>20:31          => refused:debit_cap_exceeded
        1 link 10>20:30 10>1:1  => refused:debit_cap_exceeded
        1 pay 10>11:50          => settled
        1 pay 12>22:50          => settled
        1 pay 10>20:20          => settled
        1 hold 1 11>30:10 1000  => settled
        1 pay 11>30:1           => refused:debit_cap_exceeded
        3 pay 30>10:5           => settled
        1 pay 11>30:5           => settled
        0 cap 1 0               => settled
        1 confirm 1 11>30:10    => settled
        1 pay 11>30:1           => refused:debit_cap_exceeded
        0 cap 1                 => settled
        1 pay 11>30:1           => settled
    ");
}

#[test]
fn accounts_open_freeze_and_close() {
    run("
        0 open 10 1             => refused:account_exists
        0 open 0 1              => refused:account_exists
        0 open 40 4             => refused:unknown_member
        0 open 31 3             => settled
        3 hold 1 30>31:5 1000   => settled
        0 freeze 31             => settled
        3 pay 30>31:5           => refused:account_frozen
        3 confirm 1 30>31:5     => refused:account_frozen
        0 issue 31 5            => refused:account_frozen
        0 thaw 31               => settled
        1 pay 10>31:5           => settled
        0 close 31              => refused:account_not_empty
        3 pay 31>30:5           => settled
        0 close 31              => settled
        3 confirm 1 30>31:5     => refused:account_closed
        3 pay 30>31:5           => refused:account_closed
        0 thaw 31               => refused:account_closed
        0 open 31 3             => refused:account_exists
        0 close 99              => refused:unknown_account
    ");
}

#[test]
fn a_close_gives_back_the_room_of_money_that_has_left() {
    run("
        0 issue 10 9000000000000000000      => settled
        1 withdraw 10 9000000000000000000   => settled
        0 issue 10 9000000000000000000      => refused:supply_exceeded
        0 end 1970-01-01                    => settled
        0 issue 10 9000000000000000000      => settled
    ");
}

#[test]
fn a_close_keeps_the_room_that_a_position_still_needs() {
    run("
        0 issue 10 9000000000000000000      => settled
        1 pay 10>20:9000000000000000000     => settled
        2 withdraw 20 9000000000000000000   => settled
        0 end 1970-01-01                    => settled
        0 issue 10 300000000000000000       => refused:supply_exceeded
    ");
}

#[test]
fn money_and_credit_stop_short_of_overflow() {
    run("
        0 issue 1 0                     => refused:zero_amount
        0 overdraft 11 9223372036854775000 => settled
        0 issue 20 508                  => refused:supply_exceeded
        0 issue 20 507                  => settled
        0 overdraft 30 1                => refused:supply_exceeded
        0 issue 22 1000                 => settled
        1 link 11>20:9223372036854775000 10>20:100 => settled
        3 pay 30>20:100                 => settled
        account 20 => 9223372036854775807 held 0 available 9223372036854775807
        2 pay 20>11:9223372036854775807 => settled
        account 11 => 807 held 0 available 9223372036854775807
    ");
}

#[test]
fn members_and_keys() {
    run("
        4 pay 10>20:1   => KeyRevoked
        0 member 1      => refused:member_exists
        0 key 4 0       => refused:unknown_member
        0 member 4      => settled
        0 key 4 0       => settled
        4 pay 10>20:1   => refused:not_owner
        0 revoke 1 0    => settled
        0 revoke 1 0    => refused:unknown_key
        0 key 1 0       => refused:key_exists
        0 key 1 1       => settled
        1#7 pay 10>20:1 => KeyRevoked
        1#7/1 pay 10>20:1 => settled
        0 revoke 0 0    => refused:last_operator_key
    ");
}

#[test]
fn a_number_is_used_once_and_one_that_adjoins_a_range_is_always_admitted() {
    run("
        1#5 pay 10>20:500 => refused:insufficient_funds
        1#5 pay 10>20:1   => Duplicate
        2#5 pay 20>10:1   => settled
        1#0 pay 10>20:1   => settled
        1#18446744073709551615 pay 10>20:1 => settled
        1#18446744073709551615 pay 10>20:1 => Duplicate
        1#9 pay 10>20:1   => OverBound
        1#4 pay 10>20:1   => settled
        1#2 pay 10>20:1   => OverBound
        1#1 pay 10>20:1   => settled
        1#2 pay 10>20:1   => settled
        1#3 pay 10>20:1   => settled
        1#9 pay 10>20:1   => settled
        1#0 pay 10>20:1   => Duplicate
        1#4 pay 10>20:1   => Duplicate
        account 10        => 94 held 0 available 94
    ");
}

#[test]
fn the_operator_sets_each_members_limits_but_not_its_own() {
    run("
        2 limit 2 holds 9       => refused:not_operator
        0 limit 9 holds 9       => refused:unknown_member
        0 limit 0 ranges 0      => refused:invalid_limit
        0 limit 0 suspended 1   => refused:invalid_limit
        0 limit 1 rate 0        => refused:invalid_limit
        0 limit 1 weight 0      => refused:invalid_limit
        0 limit 1 weight 1001   => refused:invalid_limit
        1#1 hold 1 10>20:1 1000 => settled
        0 limit 1 holds 0       => settled
        0 limit 1 ranges 1      => settled
        1#2 hold 2 10>20:1 1000 => refused:too_many_holds
        1.1 pay 10>20:1         => OverBound
        2.1 hold 1 20>10:1 1000 => settled
        1#3 confirm 1 10>20:1   => settled
        0 limit 1 ranges 2      => settled
        1.1 pay 10>20:1         => settled
    ");
}

#[test]
fn a_suspended_member_records_nothing_and_is_still_paid() {
    run("
        1#1 pay 10>20:1         => settled
        0 limit 1 suspended 1   => settled
        1#2 pay 10>20:1         => Suspended
        1#1 pay 10>20:1         => Duplicate
        2 pay 20>10:5           => settled
        0 limit 1 suspended 0   => settled
        1#2 pay 10>20:1         => settled
        account 10              => 103 held 0 available 103
    ");
}

#[test]
fn retiring_clients_frees_their_ranges_and_bars_all_their_numbers() {
    run("
        1.5#1 pay 10>20:1       => settled
        1.6#1 pay 10>20:1       => settled
        1.6#3 pay 10>20:1       => settled
        1.9#1 pay 10>20:1       => OverBound
        0 retire 1 7 4          => refused:invalid_clients
        0 retire 1 4 7          => settled
        1.5#1 pay 10>20:1       => Retired
        1.6#3 pay 10>20:1       => Retired
        1.6#4 pay 10>20:1       => Retired
        1.7#1 pay 10>20:1       => Retired
        2.5#1 pay 20>30:1       => settled
        1.3#1 pay 10>20:1       => settled
        1.8#1 pay 10>20:1       => settled
        1.9#1 pay 10>20:1       => OverBound
        0 retire 1 4 7          => settled
        0 retire 1 5 7          => refused:already_retired
        1.9#1 pay 10>20:1       => settled
        0 retire 1 9 18446744073709551615 => settled
        0 retire 1 0 3          => settled
        0 retire 1 8 8          => refused:invalid_clients
        1.8#2 pay 10>20:1       => settled
        account 10              => 93 held 0 available 93
    ");
}

#[test]
fn the_operator_releases_a_members_longest_holds() {
    run("
        0 limit 1 holds 4       => settled
        1 hold 1 10>20:1 1000   => settled
        1 hold 2 10>20:2 2000   => settled
        1 hold 3 10>20:4 3000   => settled
        1 hold 4 10>20:8 4000   => settled
        2 hold 4 20>10:8 4000   => settled
        0 unhold 1 2000         => settled
        expiry 1 3              => none
        after 0
        account 10              => 100 held 3 available 97
        0 unhold 1 2000         => settled
        0 unhold 1 2000         => refused:unknown_hold
        1 confirm 2 10>20:2     => refused:unknown_hold
        account 10              => 100 held 1 available 99
        account 20              => 100 held 8 available 92
    ");
}

/// `jump` moves only the date, and `expiry` shows the date at which a hold is expected to end.
#[test]
fn a_jump_of_the_date_ages_no_hold() {
    run("
        1 hold 1 10>20:5 100    => settled
        1 hold 2 10>20:5 200    => settled
        after 40
        expiry 1 1              => 100
        jump 1000
        expiry 1 1              => 1100
        0 unhold 1 1201         => refused:unknown_hold
        0 unhold 1 1200         => settled
        expiry 1 2              => none
        after 59
        expiry 1 1              => 1100
        after 1
        expiry 1 1              => none
    ");
}

pub(crate) fn run(table: &str) {
    run_with(2, table);
}

fn run_with(sweep_rows_max: u32, table: &str) {
    let (mut ledger, mut now, mut next_seqs) =
        (genesis(RulesVersion::NEWEST, sweep_rows_max), 0, [100; 5]);
    for line in table.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let (action, expected) = line.split_once("=>").unwrap_or((line, ""));
        let mut execute = |now, elapsed_us, batches: &[Batch]| {
            let times = BlockTime { time: Timestamp(now), elapsed_us };
            let height = ledger.tip().height.next();
            let executed = ledger.execute(&[block(height, times, batches)]);
            ledger.finalize(height);
            executed[0].effects.first().map_or_else(String::new, |effect| match effect {
                Effect::Recorded(outcome) => outcome.to_string(),
                other => format!("{other:?}"),
            })
        };
        let actual = match action.split_whitespace().collect::<Vec<_>>()[..] {
            ["after", milliseconds] => {
                let elapsed_us = 1000 * parse::<u64>(milliseconds);
                now += elapsed_us;
                execute(now, elapsed_us, &[])
            }
            ["jump", milliseconds] => {
                now += 1000 * parse::<u64>(milliseconds);
                execute(now, 0, &[])
            }
            ["rules", version] => {
                ledger = genesis(parse(version), sweep_rows_max);
                String::new()
            }
            ["activate", version] => {
                let rules = parse(version);
                let activate = Admin::ActivateRules { rules, without: [].into() };
                let mut batch = batch("0", &["release", "0"], &mut next_seqs);
                batch.requests[0].operation = Operation::Admin(activate.into());
                let (height, support) = (ledger.tip().height.next(), vec![Some(RulesSet::KNOWN)]);
                ledger.execute(&[attested_block(
                    height,
                    Timestamp(now),
                    &Support(support),
                    &[batch],
                )]);
                ledger.finalize(height);
                assert_eq!(ledger.tip().next_rules, rules);
                String::new()
            }
            ["snapshot"] => {
                ledger = crate::restore(&ledger.checkpoint(), 1);
                String::new()
            }
            ["restore"] => {
                ledger = ledger.refound(ClusterId::default());
                let founding = block(ledger.tip().height.next(), Timestamp(now), &[]);
                let id = BlockId { term: Term(0), ..founding.id };
                ledger.execute(&[Block { id, ..founding }]);
                ledger.finalize(id.height);
                String::new()
            }
            ["expiry", member, id] => {
                let hold = ledger.final_state().hold(parse(member), parse(id));
                hold.map_or("none".into(), |hold| (hold.expires.0 / 1000).to_string())
            }
            ["day", member] => {
                let statement = ledger.final_state().open_day(parse(member));
                let DayPosition { opening, sent, received, closing, .. } = statement.positions[0];
                let [opening, closing] =
                    [opening, closing].map(|it| format!("{}/{}", it.balance, it.net_debit));
                let [sent, received] =
                    [sent, received].map(|it| format!("{}:{}", it.count, it.sum));
                format!(
                    "{}: {opening} sent {sent} received {received} to {closing}",
                    statement.day.number
                )
            }
            ["account", id] => {
                let one = ledger.final_state().account(parse(id)).unwrap();
                format!("{} held {} available {}", one.balance, one.held, one.available())
            }
            [sender, ref words @ ..] => execute(now, 0, &[batch(sender, words, &mut next_seqs)]),
            [] => unreachable!(),
        };
        assert_eq!(actual, expected.trim(), "{line}");
    }
}

fn genesis(rules: RulesVersion, sweep_rows_max: u32) -> Ledger {
    let members = (0..4).map(MemberId).map(|id| GenesisMember {
        id,
        name: "".into(),
        keys: vec![(KeyId(0), key(id, KeyId(0)).hash())],
    });
    let genesis = Genesis {
        limits: Limits {
            member: MemberLimits { ranges_max: 3, holds_max: 2, ..MemberLimits::default() },
            sweep_rows_max: NonZero::new(sweep_rows_max).unwrap(),
            ..Limits::default()
        },
        members: members.collect(),
        accounts: GenesisAccount::from_csv(ACCOUNTS.as_bytes()).unwrap(),
        ..Genesis::default()
    };
    Ledger::genesis_under(rules, genesis, Options::default()).unwrap()
}

fn batch(sender: &str, words: &[&str], next_seqs: &mut [u64]) -> Batch {
    let (sender, key) = sender.split_once('/').unwrap_or((sender, "0"));
    let (member, seq) = sender.split_once('#').unwrap_or((sender, ""));
    let (member, number) = member.split_once('.').unwrap_or((member, "0"));
    let next_seq = &mut next_seqs[parse::<usize>(member)];
    *next_seq += 1;
    let seq = seq.parse().unwrap_or(kestrel_types::Seq(*next_seq));
    let client = ClientId { member: parse(member), number: parse(number) };
    Batch {
        client,
        key: parse(key),
        timeline: TimelineId::FIRST,
        requests: vec![Request { seq, operation: operation(words) }],
        annex: Default::default(),
    }
}

fn operation(words: &[&str]) -> Operation {
    match *words {
        ["pay", one] => Operation::Transfer(transfer(one)),
        ["link", ref all @ ..] => Operation::Linked(all.iter().copied().map(transfer).collect()),
        ["hold", id, one, lifetime] => {
            let (id, transfer, lifetime_ms) = (parse(id), transfer(one), parse(lifetime));
            Operation::Hold(Box::new(Hold { id, transfer, lifetime_ms }))
        }
        ["confirm", id, one] => {
            Operation::Confirm(Box::new(Confirm { id: parse(id), transfer: transfer(one) }))
        }
        ["withdraw", account, amount] => Operation::Withdraw(Box::new(kestrel_types::Withdrawal {
            account: parse(account),
            amount: parse(amount),
            reference: "".into(),
        })),
        ["release", id] => Operation::Release(parse(id)),
        _ => Operation::Admin(Box::new(admin(words))),
    }
}

fn admin(words: &[&str]) -> Admin {
    if let ["end", date] = words {
        return Admin::CloseDay { date: parse(date) };
    }
    if let ["model", model] = words {
        return Admin::SetSettlementModel { currency: Currency::EUR, model: parse(model) };
    }
    let (member, account, currency) = (parse(words[1]), parse(words[1]), Currency::EUR);
    match (words[0], &words[2..]) {
        ("member", []) => Admin::AddMember { member, name: "".into() },
        ("key", [id]) => Admin::AddKey { member, key: parse(id), hash: Default::default() },
        ("revoke", [id]) => Admin::RevokeKey { member, key: parse(id) },
        ("open", [owner]) => Admin::OpenAccount { account, owner: parse(owner), currency },
        ("open", [owner, code]) => {
            Admin::OpenAccount { account, owner: parse(owner), currency: parse(code) }
        }
        (verb @ ("freeze" | "thaw"), []) => Admin::SetFrozen { account, frozen: verb == "freeze" },
        ("block", [what]) => {
            Admin::SetBlocked { account, debits: *what == "debits", credits: *what == "credits" }
        }
        ("close", []) => Admin::CloseAccount { account },
        ("issue", [amount]) => Admin::Issue { account, amount: parse(amount) },
        ("overdraft", [limit]) => Admin::SetOverdraft { account, limit: parse(limit) },
        ("settle", [date, amount]) => {
            let (date, amount, reference) = (parse(date), parse(amount), "".into());
            Admin::RecordSettlement {
                settlement: Settlement { member, currency, date, amount, reference },
            }
        }
        ("settle", [date, amount, account]) => {
            let (date, amount, reference) = (parse(date), parse(amount), "".into());
            let settlement = Settlement { member, currency, date, amount, reference };
            Admin::SettleNet { settlement, account: parse(account) }
        }
        ("cap", cap) => {
            Admin::SetDebitCap { member, currency, cap: cap.first().copied().map(parse) }
        }
        ("limit", [name, value]) => Admin::SetLimits { member, change: change(name, parse(value)) },
        ("retire", [first, last]) => {
            Admin::RetireClients { member, first: parse(first), last: parse(last) }
        }
        ("unhold", [milliseconds]) => {
            let lasting_until = Timestamp(1000 * parse::<u64>(milliseconds));
            Admin::ReleaseHolds { member, lasting_until }
        }
        _ => panic!("no such operation: {words:?}"),
    }
}

fn change(name: &str, value: u32) -> LimitsChange {
    let given = |wanted| (name == wanted).then_some(value);
    LimitsChange {
        ranges_max: given("ranges"),
        holds_max: given("holds"),
        transfers_per_second: given("rate"),
        history_bytes_per_day: None,
        weight: given("weight"),
        suspended: given("suspended").map(|value| value == 1),
    }
}

fn transfer(text: &str) -> Transfer {
    let parts: Vec<_> = text.split(['>', ':']).collect();
    Transfer::new(parse(parts[0]), parse(parts[1]), parse(parts[2]))
}

fn parse<T: std::str::FromStr<Err: std::fmt::Debug>>(text: &str) -> T {
    text.parse().unwrap()
}
