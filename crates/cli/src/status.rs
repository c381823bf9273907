//! `kestrel status`: each replica at a glance, and a [`Diagnosis`] of the whole.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    path::PathBuf,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use kestrel_replica::Standing;
use kestrel_server::{
    Config, Diagnosis, DiskOutlook, Health, ObserverReport, Report, Reports, Versions,
    name_replicas,
    usage::{Party, Rate, Summary},
};
use serde_json::json;

use crate::{
    admin::{Overview, Port},
    layout::{DEV_DIR, Layout},
    output::show,
};

/// Long enough for an election, and for reports of it to get round.
const STALL_MIN: Duration = Duration::from_secs(3);
const NO_ARCHIVER: &str = "The ledger shows no archiver, so no second program has checked its results. \
    Run `kestrel archive`.";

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
    /// Also ask the archiver whose --admin is this.
    #[arg(long, env = "KESTREL_ARCHIVER", value_name = "HOST:PORT")]
    archiver: Option<String>,
}

pub(crate) fn run(args: &Args, json: bool) -> Result<ExitCode> {
    let (Overview { cluster, epoch, reports, observers }, mut diagnosis) = examine(&args.ports()?)?;
    let archiver =
        args.archiver.as_ref().map(|it| crate::archive::diagnose(it, &cluster, &mut diagnosis));
    let Diagnosis { health, summary, advice, replaceable, erasable, lost_blocks } = diagnosis;
    let newest = reports
        .values()
        .flatten()
        .filter(|it| it.policy.is_some())
        .max_by_key(|it| it.final_height);
    let policy = newest.and_then(|it| it.policy);
    let ids_lack_since = reports.values().flatten().any(|it| it.ids_lack_since);
    let id_table_is_filling_up = reports.values().flatten().any(|it| it.id_table_is_filling_up);
    // An archiver of release 0.3.0 leaves no mark.
    let is_archived = reports.values().flatten().filter_map(|it| it.is_archived).max();
    let is_archived = is_archived.map(|it| it || matches!(archiver, Some(Some(_))));
    let disk_days_left =
        reports.values().flatten().filter_map(|it| Some(it.disk_outlook?.days_left()));
    let status = json!({
        "cluster": cluster,
        "health": health,
        "summary": summary,
        "advice": advice,
        "replaceable": replaceable,
        "lost_blocks": lost_blocks,
        "disk_days_left": disk_days_left.min_by(f64::total_cmp),
        "policy": policy,
        "ids_lack_since": ids_lack_since,
        "id_table_is_filling_up": id_table_is_filling_up,
        "is_archived": is_archived,
        "epoch": epoch,
        "erasable": erasable,
        "voters": Vec::from_iter(reports.ids().iter()),
        "replicas": Vec::from_iter(reports.values()),
        "observers": observers,
        "archiver": archiver,
    });
    let (word, exit) = match health {
        Health::Healthy => ("healthy", ExitCode::SUCCESS),
        Health::Degraded => ("settling transfers, but degraded", ExitCode::SUCCESS),
        Health::Stalled => ("stalled", ExitCode::FAILURE),
    };
    let mut paragraphs =
        vec![format!("Cluster {cluster:.12} is {word}. {summary}"), table(&reports, &observers)];
    paragraphs.push(rules(&reports));
    paragraphs.extend(policy.map(crate::member::describe_policy));
    paragraphs.push(match replaceable.len() {
        0 => "Replace no disk now: too few replicas hold the whole history.".into(),
        all if all == reports.ids().len() => "Any one disk may be replaced.".into(),
        _ => format!("One disk may be replaced, of {}.", name_replicas(&replaceable)),
    });
    paragraphs.extend(DiskOutlook::describe_least(&reports));
    paragraphs.extend(ranking("Heaviest", &reports, |usage| &usage.heaviest));
    paragraphs.extend(ranking("Most refused", &reports, |usage| &usage.most_refused));
    paragraphs.extend(ids_lack_since.then(|| warn_of_bare_ids("`kestrel floor show` names them")));
    paragraphs.extend(id_table_is_filling_up.then(|| ID_TABLE_IS_FILLING_UP.into()));
    paragraphs.extend((is_archived == Some(false)).then(|| NO_ARCHIVER.into()));
    paragraphs.extend(advice);
    show(json, &status, paragraphs.join("\n\n"))?;
    Ok(exit)
}

impl Args {
    fn ports(&self) -> Result<Vec<Port>> {
        if !self.admin.is_empty() {
            return Ok(self.admin.iter().cloned().map(Port::at).collect());
        }
        let configs = match &self.config {
            Some(config) => vec![config.clone()],
            None => Layout(self.dir.clone()).voters_configs(),
        };
        configs.iter().map(|path| Ok(Port::of(&Config::load(path, &[])?))).collect()
    }
}

/// A change of leader looks like a stall for a moment, so only one that lasts is called so.
fn examine(ports: &[Port]) -> Result<(Overview, Diagnosis)> {
    let start = Instant::now();
    loop {
        let has_lasted = start.elapsed() >= STALL_MIN;
        let overview = survey(ports)?;
        let diagnosis = Diagnosis::of(&overview.reports, &overview.observers);
        if diagnosis.health != Health::Stalled || has_lasted {
            return Ok((overview, diagnosis));
        }
        thread::sleep(Duration::from_millis(200));
    }
}

/// Asks at all the ports at once, and keeps the newest report of each replica.
pub(crate) fn survey(ports: &[Port]) -> Result<Overview> {
    let answers: Vec<_> = thread::scope(|scope| {
        let ask = ports.iter().map(|port| scope.spawn(|| port.overview()));
        Vec::from_iter(ask).into_iter().map(|asked| asked.join().expect("no panic")).collect()
    });
    let merged = answers.into_iter().reduce(|known, answer| match (known, answer) {
        (Ok(known), Ok(answer)) if known.epoch != answer.epoch => {
            Ok(std::cmp::max_by_key(known, answer, |it| it.epoch))
        }
        (Ok(mut known), Ok(answer)) => {
            for (known, report) in known.reports.values_mut().zip(answer.reports.values().cloned())
            {
                *known = known.take().into_iter().chain(report).max_by_key(|report| report.at);
            }
            known.observers.extend(answer.observers);
            known.observers.sort_by_key(|it| (it.id, Reverse(it.report.as_ref().map(|it| it.at))));
            known.observers.dedup_by_key(|it| it.id);
            Ok(known)
        }
        (Err(_), Ok(answer)) => Ok(answer),
        (known, Err(_)) => known,
    });
    merged
        .unwrap_or_else(|| Err(anyhow!("found no replica to ask: give --config, --admin or --dir")))
}

fn table(reports: &Reports, observers: &[ObserverReport]) -> String {
    // After a recovery, terms are long.
    let terms = reports.values().flatten().map(|report| report.term.to_string().len());
    let width = terms.fold(6, Ord::max) + 1;
    let heading = format!(
        "replica  role       {:>width$}     ordered    executed       final  state digest  release   runs rules",
        "term"
    );
    let role = |it: &ObserverReport| if it.is_released { "released" } else { "observer" };
    let observers = observers.iter().map(|it| (it.id.0, &it.report, Some(role(it))));
    let voters = reports.iter().map(|(id, report)| (id.0, report, None));
    let rows = voters.chain(observers).map(|(id, report, observing)| match report {
        Some(report) => format!("{id:>7}  {}", row(report, observing, width)),
        None => format!("{id:>7}  unreachable"),
    });
    format!("{heading}\n{}", Vec::from_iter(rows).join("\n"))
}

const ID_TABLE_IS_FILLING_UP: &str = "The ledger's table of payment ids is over half full. Once it is full and any \
    history is past retention, an id without `since` is answered `too_old`. Have every member send `since`.";

/// What raising the floor would do to these members.
pub(crate) fn warn_of_bare_ids(members: &str) -> String {
    format!(
        "Members have lately sent payment ids without `since`: {members}. Once any history is past \
         retention, such payments may be answered `too_old`, and not be paid. Have them send `since`."
    )
}

/// The first few parties for each resource or reason, with their rates summed over the replicas.
fn ranking(title: &str, reports: &Reports, of: fn(&Summary) -> &[Rate]) -> Option<String> {
    const NAMED_MAX: usize = 3;
    let mut sums = BTreeMap::<&str, BTreeMap<Party, f64>>::new();
    for rate in reports.values().flatten().flat_map(|report| of(&report.usage)) {
        *sums.entry(&rate.what).or_default().entry(rate.party).or_default() += rate.per_second;
    }
    let line = |(what, parties): (&str, BTreeMap<Party, f64>)| {
        let mut parties = Vec::from_iter(parties);
        parties.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        let named = parties.iter().take(NAMED_MAX);
        let named = named.map(|(party, sum)| format!("{party}: {:.0}", sum.ceil()));
        format!("\n  {what:<23}{}", Vec::from_iter(named).join(", "))
    };
    let lines = String::from_iter(sums.into_iter().map(line));
    (!lines.is_empty()).then(|| format!("{title}, per second:{lines}"))
}

fn row(report: &Report, observing: Option<&str>, term_width: usize) -> String {
    let role = match report.standing {
        Standing::Active if let Some(role) = observing => role,
        Standing::Active if report.leader == Some(report.id) => "leader",
        Standing::Active => "follower",
        Standing::Recovering => "suspect",
        Standing::CatchingUp => "catching up",
        Standing::Draining => "draining",
    };
    let Report { term, ordered, executed, final_height, final_digest, .. } = report;
    let Versions { release, supported_rules, .. } = &report.versions;
    format!(
        "{role:<11}{term:>term_width$}{ordered:>12}{executed:>12}{final_height:>12}  {final_digest:.12}  \
         {release:<7}{supported_rules:>13}"
    )
}

/// The rules in force, and whether newer ones are waiting for the operator.
fn rules(reports: &Reports) -> String {
    let reached = reports.values().flatten();
    let in_force = reached.map(|report| report.versions.rules).max().unwrap_or_default();
    let sets = reports.values().map(|report| report.as_ref().map(|it| it.versions.supported_rules));
    let common = sets.reduce(|a, b| Some(a?.intersection(b?))).flatten();
    let sentence = format!("Rules version {in_force} is in force.");
    match common.map(|set| set.highest()).filter(|common| *common > in_force) {
        Some(common) => format!(
            "{sentence} Every replica can run version {common}: once you will not roll back, \
             run `kestrel rules activate {common}`."
        ),
        None => sentence,
    }
}
