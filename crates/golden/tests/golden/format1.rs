//! Holds the frozen rules of format 1, and their conversion, to the files of release 0.1.0.

use anyhow::{Context, Result, ensure};
use kestrel_format1::{
    Migration, OldLedger,
    files::{HistoryExtent, OldLog, OldSnapshot},
};
use kestrel_ledger::Options;
use kestrel_store::{History, HistoryOptions, frame, snapshot};
use kestrel_types::*;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    files,
    release::{Release, for_each_release},
};

fn with_release(mut check: impl FnMut(&Release) -> Result<()>) -> Result<()> {
    let mut is_found = false;
    for_each_release(|release| {
        is_found |= release.is_format_1();
        if release.is_format_1() { check(release) } else { Ok(()) }
    })?;
    ensure!(is_found, "the files of 0.1.0 are gone");
    Ok(())
}

fn saved_state(release: &Release) -> Result<OldLedger> {
    let snapshot = OldSnapshot::open(&release.disk("replica")?, &snapshot::name(files::SNAPSHOT))?;
    snapshot.context("the snapshot is pinned")?.load()
}

#[test]
fn its_log_leads_from_its_snapshot_to_the_end_of_its_history() -> Result<()> {
    with_release(|release| {
        let (disk, mut ledger) = (release.disk("replica")?, saved_state(release)?);
        let log = OldLog::read(&disk, files::CLUSTER, files::REPLICA)?;
        for (block, _) in log.after(ledger.header().id()).context("the log is whole")? {
            ledger.execute(block.clone())?;
        }
        let end = release.history()?.last().context("it has blocks")?.header;
        ensure!(*ledger.header() == end);
        let extent = HistoryExtent::read(std::slice::from_ref(&disk), files::CLUSTER)?;
        ensure!((extent.runs, extent.last) == (vec![(Height(1), end.height)], Some(end.id())));
        Ok(())
    })
}

/// A migration leaves these files in place.
#[test]
fn its_history_is_read_as_it_is() -> Result<()> {
    with_release(|release| {
        let history = History::open(release.disk("replica")?, HistoryOptions::default())?;
        for pinned in release.history()? {
            let found = history.reader().block(pinned.header.height)?.executed;
            ensure!(found == pinned && found.request_tree().root() == pinned.header.requests_root);
            let skimmed = found.block.skim(found.header.rules);
            ensure!(
                skimmed.is_some() || found.body.unread_bytes > 0 || found.block.bytes.is_empty()
            );
            if let Some(skimmed) = skimmed {
                let whole = found.body.requests().map(|(client, it)| (client, codec::encode(it)));
                ensure!(whole.eq(skimmed.iter().map(|it| (it.client, it.bytes.to_vec()))));
            }
        }
        Ok(())
    })
}

/// A chunk of format 1 as it is encoded now: with the same fields, and the default of each new one.
fn converted(table: usize, chunk: &[u8]) -> Result<Vec<u8>> {
    fn each<Old: DeserializeOwned, New: Serialize>(
        mut rest: &[u8],
        mut convert: impl FnMut(Old) -> New,
    ) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        while !rest.is_empty() {
            let row;
            (row, rest) = postcard::take_from_bytes(rest)?;
            codec::encode_into(&convert(row), &mut bytes);
        }
        Ok(bytes)
    }
    type Account = (AccountId, MemberId, Currency, AccountStatus, [i64; 3]);
    type Hold = ([u64; 4], bool, i64, Timestamp);
    let mut before = (0, (Currency::EUR, AccountStatus::Open, 0, 0));
    match table {
        0 => each(chunk, |(row, _revision): (Account, u64)| {
            let (id, owner, currency, status, [balance, held, overdraft]) = row;
            let terms = (currency, status, held, overdraft);
            let (last_id, last_terms) = std::mem::replace(&mut before, (id.0 as i64, terms));
            (
                (id.0 as i64).wrapping_sub(last_id),
                owner,
                balance,
                (terms != last_terms).then_some(terms),
            )
        }),
        1 => each(chunk, |row: (MemberId, String, [u32; 6], u64, u32, bool)| (row, None::<u32>)),
        2 => each(chunk, |(name, hash, revoked): ((MemberId, KeyId), Digest, bool)| {
            (name, Credential::bearer(hash), revoked)
        }),
        3 => each(chunk, |(row, cap): ((MemberId, Currency, [i64; 2]), Option<u64>)| {
            (row, cap.is_some(), cap.unwrap_or(0), [0_u8; 2])
        }),
        4 => each(chunk, |row: (Currency, i64, i64)| (row, 0)),
        5 => each(chunk, |row: Hold| (row, None::<Reference>)),
        7 => each(chunk, |row: [u64; 4]| (row, 0)),
        _ => Ok(chunk.to_vec()),
    }
}

#[test]
fn a_migration_carries_every_row_over() -> Result<()> {
    with_release(|release| {
        let old = saved_state(release)?;
        let (last, floor, confirmed_date) = (*old.header(), Height(7), Timestamp(9));
        let migration = Migration { term: Term(2), floor, confirmed_date };
        let (mut ledger, block) = old.migrate(migration, Options::default())?;
        ensure!(block.executed.header.parent == last.hash());
        let globals = ledger.final_state().globals();
        ensure!(
            (globals.elapsed.0, globals.floor, globals.confirmed_date)
                == (last.time.0, floor, confirmed_date)
        );

        let file = release.file(&format!("replica/{}", snapshot::name(files::SNAPSHOT)))?;
        let (checkpoint, (_, mut rest)) =
            (ledger.checkpoint(), frame::split(file, 0).context("it is sound")?);
        for table in 0..8 {
            let chunk;
            (chunk, rest) = frame::split(rest, table as u64 + 1).context("each table has rows")?;
            ensure!(checkpoint.chunk(table) == converted(table, chunk)?, "table {table} differs");
        }
        let state = ledger.final_state();
        for statement in state.members().map(|member| state.open_day(member)) {
            ensure!((statement.day.number, statement.day.from_height.0) == (1, last.height.0 + 2));
            for it in statement.positions {
                let own = state
                    .accounts(0)
                    .filter(|one| (one.owner, one.currency) == (it.member, it.currency));
                ensure!(it.opening.balance.0 == own.map(|one| one.balance.0).sum::<i64>());
                ensure!(it.closing == it.opening && it.received.sum == 0);
            }
        }
        Ok(())
    })
}
