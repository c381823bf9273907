//! The demo's members, accounts and traffic.
//!
//! The traffic has members and accounts of its own, so that the balances which a newcomer plays
//! with move only by their hand.

use std::{fs, time::Duration};

use anyhow::Result;
use kestrel_client::{Client, Options, Profile};
use kestrel_ledger::GenesisAccount;
use kestrel_types::{
    AccountId, Amount, Currency, MemberId, Operation, REPLICAS_MAX, ReplicaId, Seq, Transfer,
};
use rand::random_range;
use tokio::time::{Instant, sleep};

use super::network::Network;
use crate::layout::Layout;

/// Members 1, 2 and so on. Member `m` owns accounts `m01` to `m05`.
pub(super) const BANKS: [&str; 5] =
    ["Alder Bank", "Birch Savings", "Cedar Trust", "Damson Credit", "Elm Mutual"];
const FEE_ACCOUNT: AccountId = AccountId(1);
const OPENING_BALANCE: Amount = Amount(100_000_000);
/// One robot stands at each site. Robot `m` owns accounts `m000` to `m999`.
const ROBOTS: std::ops::Range<u64> = 100..100 + REPLICAS_MAX as u64;
const ROBOT_ACCOUNTS: u64 = 1000;

pub(super) fn members() -> Vec<(MemberId, String)> {
    let banks = (1..).zip(BANKS.map(String::from));
    let robots = ROBOTS.map(|id| (id, format!("Demo traffic {id}")));
    let members = [(0, "Operator".into())].into_iter().chain(banks).chain(robots);
    members.map(|(id, name)| (MemberId(id), name)).collect()
}

pub(super) fn accounts() -> Vec<GenesisAccount> {
    let account = |owner, id, balance| GenesisAccount {
        id,
        owner: MemberId(owner),
        currency: Currency::EUR,
        balance,
    };
    let banks = (1..=BANKS.len() as u64).flat_map(|m| (1..=5).map(move |n| (m, m * 100 + n)));
    let robots = (ROBOTS.start * ROBOT_ACCOUNTS..ROBOTS.end * ROBOT_ACCOUNTS)
        .map(|id| (id / ROBOT_ACCOUNTS, id));
    let funded = banks.chain(robots).map(|(m, id)| account(m, AccountId(id), OPENING_BALANCE));
    [account(0, FEE_ACCOUNT, Amount(0))].into_iter().chain(funded).collect()
}

/// Shares `rate` transfers a second among the sites.
pub(super) fn start_traffic(layout: &Layout, network: &mut Network, rate: u32) -> Result<()> {
    let profile = Profile::load(layout.profile())?;
    let sites = profile.replicas.len();
    for (site, robot) in (0..sites as u8).map(ReplicaId).zip(ROBOTS) {
        let mut profile = profile.clone();
        for (replica, address) in profile.replicas.iter_mut().zip(network.gateways_from(site)?) {
            replica.address = address;
        }
        let key = fs::read_to_string(layout.key(MemberId(robot)))?.trim().parse()?;
        let client = match fs::read_to_string(layout.certificate(MemberId(robot))) {
            Ok(pem) => Client::with_certificate(&profile, key, &pem, Options::default())?,
            Err(_) => Client::new(&profile, key, Options::default())?,
        };
        tokio::spawn(pay(client, robot, f64::from(rate) / sites as f64));
    }
    Ok(())
}

async fn pay(client: Client, robot: u64, rate: f64) {
    let number = loop {
        match client.new_client_number().await {
            Ok(number) => break number,
            Err(_) => sleep(Duration::from_secs(1)).await,
        }
    };
    let mut seq = Seq(1);
    let (submitter, start, mut due) = (client.submitter(|_| {}), Instant::now(), 0.0);
    loop {
        sleep(Duration::from_millis(5)).await;
        while due < start.elapsed().as_secs_f64() {
            due += 1.0 / rate;
            // While the client's queue is full, transfers are left out but their numbers are not.
            if submitter.submit(number, seq, transfer(robot), 0).is_ok() {
                seq = Seq(seq.0 + 1);
            }
        }
    }
}

fn transfer(robot: u64) -> Operation {
    let any_account = |owner| AccountId(owner * ROBOT_ACCOUNTS + random_range(0..ROBOT_ACCOUNTS));
    let (to, amount) = match rand::random_ratio(1, 20) {
        true => (FEE_ACCOUNT, 5),
        false => (any_account(random_range(ROBOTS)), random_range(100..20_000)),
    };
    Operation::Transfer(Transfer::new(any_account(robot), to, Amount(amount)))
}
