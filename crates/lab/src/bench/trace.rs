//! Recorded traffic, sent as it stands: retries, conflicting reuse and invalid transfers included.

use std::{collections::BTreeSet, fs::File, path::Path};

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use kestrel_ledger::GenesisAccount;
use kestrel_types::{AccountId, Amount, Balance, ClientId, MemberId, Seq};
use serde::{Deserialize, de::DeserializeOwned};

use super::traffic::{Row, RowId, Traffic};
use crate::model::{Books, Opening, Payment};

pub(super) struct Trace {
    openings: Vec<Opening>,
    rows: Vec<Row>,
    /// Row ids, sorted so that those of one client and number are side by side.
    by_number: Vec<RowId>,
    /// Where each client and number's run of `by_number` starts and ends.
    runs: HashMap<(ClientId, Seq), (RowId, RowId)>,
}

#[derive(Deserialize)]
struct Line {
    at_us: u64,
    member: MemberId,
    client: u64,
    seq: Seq,
    from: AccountId,
    to: AccountId,
    amount: Amount,
}

impl Trace {
    pub(super) fn load(genesis: &Path, trace: &Path) -> Result<Self> {
        let row = |Line { at_us, member, client, seq, from, to, amount }| Row {
            due_us: at_us,
            client: ClientId { member, number: client },
            seq,
            payment: Payment { from, to, amount },
        };
        let rows: Vec<_> = read_csv(trace)?.into_iter().map(row).collect();
        ensure!(RowId::try_from(rows.len()).is_ok(), "the trace is too long");
        Ok(Self::new(read_openings(genesis)?, rows))
    }

    pub(super) fn new(openings: Vec<Opening>, rows: Vec<Row>) -> Self {
        let number = |&id: &RowId| (rows[id as usize].client, rows[id as usize].seq);
        let mut by_number: Vec<_> = (0..rows.len() as RowId).collect();
        by_number.sort_by_key(number);
        let mut runs = HashMap::default();
        for (at, id) in (0..).zip(&by_number) {
            runs.entry(number(id)).or_insert((at, at)).1 += 1;
        }
        Self { openings, rows, by_number, runs }
    }
}

fn read_openings(path: &Path) -> Result<Vec<Opening>> {
    let opening = |it: GenesisAccount| {
        Ok(Opening { account: it.id, member: it.owner, balance: Balance(it.balance.0.try_into()?) })
    };
    let read = || -> Result<_> {
        GenesisAccount::from_csv(File::open(path)?)?.into_iter().map(opening).collect()
    };
    read().with_context(|| format!("reading {}", path.display()))
}

fn read_csv<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path);
    let lines = reader.and_then(|reader| reader.into_deserialize().collect());
    lines.with_context(|| format!("reading {}", path.display()))
}

impl Traffic for Trace {
    fn books(&self) -> Books {
        self.openings.iter().copied().collect()
    }

    fn members(&self) -> Vec<MemberId> {
        let members: BTreeSet<_> = self.rows.iter().map(|row| row.client.member).collect();
        members.into_iter().collect()
    }

    fn rows(&self) -> RowId {
        self.rows.len() as RowId
    }

    fn row(&self, id: RowId) -> Row {
        self.rows[id as usize]
    }

    fn attempts(&self, client: ClientId, seq: Seq) -> &[RowId] {
        let (start, end) = self.runs.get(&(client, seq)).copied().unwrap_or_default();
        &self.by_number[start as usize..end as usize]
    }
}
