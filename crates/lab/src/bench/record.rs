//! The files of `--record` and `--timeline`.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use kestrel_types::{
    AccountId, Balance, ClientId, Effect, Operation, Place, ReplicaId, Request, Transfer,
};

use super::{
    answers::{Answers, Verdict},
    traffic::RowId,
    waits::Moment,
};

fn create(path: &Path, header: &str) -> Result<BufWriter<File>> {
    let file = File::create(path).with_context(|| format!("writing {}", path.display()))?;
    let mut file = BufWriter::with_capacity(1 << 20, file);
    writeln!(file, "{header}")?;
    Ok(file)
}

/// `log.csv`: the transfers in their final order, without repeats.
pub(super) struct LogFile(BufWriter<File>);

impl LogFile {
    /// Also clears away the balances of an earlier run, whose replicas may not be live in this one.
    pub(super) fn create(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("making {}", dir.display()))?;
        for id in 0..kestrel_types::REPLICAS_MAX {
            let _ = fs::remove_file(dir.join(format!("balances-{id}.csv")));
        }
        let header = "height,index,member,client,seq,from,to,amount,outcome";
        Ok(Self(create(&dir.join("log.csv"), header)?))
    }

    pub(super) fn add(&mut self, place: Place, entry: &(ClientId, Request, Effect)) -> Result<()> {
        if let (client, Request { seq, operation }, Effect::Recorded(outcome)) = entry
            && let Operation::Transfer(Transfer { from, to, amount, .. }) = operation
        {
            let (Place { height, index }, ClientId { member, number }) = (place, client);
            writeln!(
                self.0,
                "{height},{index},{member},{number},{seq},{from},{to},{amount},{outcome}"
            )?;
        }
        Ok(())
    }

    pub(super) fn close(mut self) -> Result<()> {
        Ok(self.0.flush()?)
    }
}

pub(super) fn balances(dir: &Path, id: ReplicaId, balances: &[(AccountId, Balance)]) -> Result<()> {
    let mut file = create(&dir.join(format!("balances-{id}.csv")), "account,balance")?;
    balances.iter().try_for_each(|(account, balance)| writeln!(file, "{account},{balance}"))?;
    Ok(file.flush()?)
}

/// A row that has no place, or no answer, leaves those cells empty.
pub(super) fn answers(
    dir: &Path,
    answers: &Answers,
    rows: impl Iterator<Item = RowId>,
) -> Result<()> {
    let mut file = create(&dir.join("answers.csv"), "row,outcome,height,index,answered_us")?;
    for row in rows {
        match answers.get(row) {
            Some((Verdict::Decided(outcome, Place { height, index }), at_us)) => {
                writeln!(file, "{row},{outcome},{height},{index},{at_us}")?;
            }
            Some((Verdict::Conflict, at_us)) => writeln!(file, "{row},conflict,,,{at_us}")?,
            None => writeln!(file, "{row},unanswered,,,")?,
        }
    }
    Ok(file.flush()?)
}

pub(super) fn timeline(path: &Path, timeline: &[Moment], rss_mb_by_second: &[f64]) -> Result<()> {
    let mut file = create(path, "at_ms,offered,answered,p50_ms,p99_ms,max_ms,replica_rss_mb")?;
    for Moment { at_ms, offered, answered, p50_ms, p99_ms, max_ms } in timeline {
        let rss_mb = rss_mb_by_second.get(*at_ms as usize / 1000).or(rss_mb_by_second.last());
        let rss_mb = rss_mb.map(f64::to_string).unwrap_or_default();
        writeln!(file, "{at_ms},{offered},{answered},{p50_ms},{p99_ms},{max_ms},{rss_mb}")?;
    }
    Ok(file.flush()?)
}
