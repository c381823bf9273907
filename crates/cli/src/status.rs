//! `kestrel status`: each replica at a glance, and a [`Diagnosis`] of the whole.

use std::{
    path::PathBuf,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use kestrel_replica::Standing;
use kestrel_server::{Config, Diagnosis, Health, Report};
use serde_json::json;

use crate::{
    admin::{self, Overview},
    layout::{DEV_DIR, Layout},
};

/// Long enough for an election, and for reports of it to get round.
const STALL_MIN: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(
    after_help = "Any one replica can tell of all that it reaches. The exit code is 0 while \
    the cluster settles transfers, even with replicas missing."
)]
pub(crate) struct Args {
    /// Ask at these admin ports.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT")]
    admin: Vec<String>,
    /// Ask the replica on this machine that has these settings.
    #[arg(long, env = "KESTREL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Ask the replicas of this directory, which `init` or `dev` made.
    #[arg(long, default_value = DEV_DIR)]
    dir: PathBuf,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let (Overview { cluster, reports }, diagnosis) = examine(&args.addresses()?)?;
    if json {
        let Diagnosis { health, summary, advice } = &diagnosis;
        let status = json!({
            "cluster": cluster,
            "health": health,
            "summary": summary,
            "advice": advice,
            "replicas": reports,
        });
        println!("{status}");
    } else {
        let health = match diagnosis.health {
            Health::Healthy => "healthy",
            Health::Degraded => "settling transfers, but degraded",
            Health::Stalled => "stalled",
        };
        println!("Cluster {cluster:.12} is {health}. {}\n", diagnosis.summary);
        print_table(&reports);
        diagnosis.advice.iter().for_each(|advice| println!("\n{advice}"));
    }
    Ok(if diagnosis.health == Health::Stalled { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

impl Args {
    fn addresses(&self) -> Result<Vec<String>> {
        if !self.admin.is_empty() {
            return Ok(self.admin.clone());
        }
        let configs = match &self.config {
            Some(config) => vec![config.clone()],
            None => Layout(self.dir.clone()).configs().collect(),
        };
        let address =
            |path: &PathBuf| Ok(admin::local_address(&Config::load(path, &[])?).to_string());
        configs.iter().map(address).collect()
    }
}

/// A change of leader looks like a stall for a moment, so only one that lasts is called so.
fn examine(addresses: &[String]) -> Result<(Overview, Diagnosis)> {
    let start = Instant::now();
    loop {
        let has_lasted = start.elapsed() >= STALL_MIN;
        let overview = survey(addresses)?;
        let diagnosis = Diagnosis::of(&overview.reports);
        if diagnosis.health != Health::Stalled || has_lasted {
            return Ok((overview, diagnosis));
        }
        thread::sleep(Duration::from_millis(200));
    }
}

/// Asks at all the addresses at once, and keeps the newest report of each replica.
pub(crate) fn survey(addresses: &[String]) -> Result<Overview> {
    let answers: Vec<_> = thread::scope(|scope| {
        let ask = addresses.iter().map(|address| scope.spawn(|| admin::overview(address)));
        Vec::from_iter(ask).into_iter().map(|asked| asked.join().expect("no panic")).collect()
    });
    let merged = answers.into_iter().reduce(|known, answer| match (known, answer) {
        (Ok(mut known), Ok(answer)) => {
            for (known, report) in known.reports.iter_mut().zip(answer.reports) {
                *known = known.take().into_iter().chain(report).max_by_key(|report| report.at);
            }
            Ok(known)
        }
        (Err(_), Ok(answer)) => Ok(answer),
        (known, Err(_)) => known,
    });
    merged
        .unwrap_or_else(|| Err(anyhow!("found no replica to ask: give --config, --admin or --dir")))
}

fn print_table(reports: &[Option<Report>]) {
    println!("replica  role          term     ordered    executed       final  state digest");
    for (id, report) in reports.iter().enumerate() {
        let Some(report) = report else {
            println!("{id:>7}  unreachable");
            continue;
        };
        let role = match report.standing {
            Standing::Active if report.leader == Some(report.id) => "leader",
            Standing::Active => "follower",
            Standing::Suspect => "suspect",
            Standing::CatchingUp => "catching up",
            Standing::Draining => "draining",
        };
        let Report { term, ordered, executed, final_height, final_digest, .. } = report;
        println!(
            "{id:>7}  {role:<11}{term:>7}{ordered:>12}{executed:>12}{final_height:>12}  \
             {final_digest:.12}"
        );
    }
}
