//! `kestrel-lab floor`: the shortest waits that a network allows, for each place of the leader.

use std::{fmt, path::PathBuf};

use kestrel_wan::Delays;
use serde::Serialize;

/// The flags of `kestrel-lab floor`.
#[derive(clap::Args)]
pub struct Args {
    /// One-way delays in ms, as a square of CSV [default: the reference network]
    #[arg(long, value_name = "FILE")]
    wan: Option<PathBuf>,
}

/// The three-hop wait of each site, for each leader.
#[derive(Serialize)]
pub struct Report {
    wait_ms_by_leader_and_site: Vec<Vec<f64>>,
}

/// Works the floors out.
pub fn run(args: &Args) -> anyhow::Result<Report> {
    let delays = args.wan.as_deref().map_or_else(|| Ok(Delays::reference()), Delays::load)?;
    let sites = delays.sites();
    let wait_ms = |site, leader| delays.three_hops(site, leader, sites).as_micros() as f64 / 1e3;
    let row = |leader| (0..sites).map(|site| wait_ms(site, leader)).collect();
    Ok(Report { wait_ms_by_leader_and_site: (0..sites).map(row).collect() })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (leader, waits) in self.wait_ms_by_leader_and_site.iter().enumerate() {
            write!(f, "leader at {leader}:")?;
            waits.iter().try_for_each(|wait| write!(f, "{wait:7.1}"))?;
            writeln!(f, " ms")?;
        }
        Ok(())
    }
}

impl crate::Report for Report {
    fn passed(&self) -> bool {
        true
    }
}
