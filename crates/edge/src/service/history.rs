//! Reads of the final history. Each first looks at the state, which decides what the caller may
//! see, and then goes to the disk on one of a few [threads](super::readers).

use std::time::Duration;

use kestrel_api::{Problem, ProblemCode, pb};
use kestrel_replica::Retry;
use kestrel_store::history::Unavailable;
use kestrel_types::{
    AccountId, Answer, ClientId, Effect, Executed, Height, LedgerEvent, MemberId, MemberKey,
    Operation, Outcome, Request, RulesVersion, Seq, Timestamp, Transfer, codec,
};

use super::{
    History, Quota, Service, access::View, not_found, readers::Readers, retired, retryable,
    turned_away,
};

/// A page of the log ends with the block that brings it to any of these.
const LOG_ENTRIES_MAX: usize = 16_384;
const LOG_BLOCKS_MAX: usize = 4096;
const LOG_BYTES_MAX: usize = 2 << 20;

pub(super) fn unavailable(why: Unavailable) -> Problem {
    match why {
        Unavailable::Missing(_) => retryable(ProblemCode::HistoryMissing, why.to_string()),
        Unavailable::Expired { .. } => Problem::new(ProblemCode::TooOld, why.to_string()),
        Unavailable::Unreadable(error) => {
            tracing::error!(%error, "cannot read the history");
            retryable(ProblemCode::Internal, "this replica cannot read its history: try another")
        }
    }
}

impl Service {
    /// Runs `read` on one of `readers`, in `reader`'s turn and on its budget. See [`Readers::run`] for what is `expected`.
    pub(super) async fn read_on<T: Send + 'static>(
        &self,
        readers: &Readers,
        (reader, expected): (MemberId, Duration),
        read: impl FnOnce(&History) -> Result<T, Unavailable> + Send + 'static,
    ) -> Result<T, Problem> {
        let (budget, history) = (self.budgets.of(reader), self.gateway.history().clone());
        let scan = budget.scans.charge(0).await;
        let read = readers.run(reader, expected, move || {
            let _scan = scan;
            budget.reading.spend(|| read(&history)).0
        });
        read.await.ok_or_else(|| turned_away(Retry::Draining))?.map_err(unavailable)
    }

    /// Runs a short `read` where it may wait for the disk.
    pub(super) async fn read_history<T: Send + 'static>(
        &self,
        reader: MemberId,
        read: impl FnOnce(&History) -> Result<T, Unavailable> + Send + 'static,
    ) -> Result<T, Problem> {
        self.read_on(&self.readers, (reader, Duration::ZERO), read).await
    }

    /// What a call does with the retained history, under its member's quota, once that reaches `height`.
    pub(super) async fn look_up<T: Send + 'static>(
        &self,
        key: &MemberKey,
        height: Height,
        read: impl FnOnce(&History) -> Result<T, Unavailable> + Send + 'static,
    ) -> Result<T, Problem> {
        self.look_back(key, (Height(u64::MAX), height), read).await
    }

    /// Likewise for a read that goes back to the block `first`, which may have to come from the archive.
    pub(super) async fn look_back<T: Send + 'static>(
        &self,
        key: &MemberKey,
        (first, height): (Height, Height),
        read: impl FnOnce(&History) -> Result<T, Unavailable> + Send + 'static,
    ) -> Result<T, Problem> {
        let _quota = self.gateway.open(key.identity, Quota::History)?;
        self.reach(height).await?;
        let is_old = self.has_outline() && first < self.gateway.history().oldest();
        let readers = if is_old { &self.archive_readers } else { &self.readers };
        self.read_on(readers, (key.identity.member, Duration::ZERO), read).await
    }

    /// Whether this replica answers from the archive for blocks below its floor.
    pub(super) fn has_outline(&self) -> bool {
        self.gateway.history().earliest() < self.gateway.history().oldest()
    }

    /// Whether it is meant to, so that what it calls too old is in no observer's reach.
    pub(crate) fn serves_archive(&self) -> bool {
        self.gateway.history().serves_archive()
    }

    pub(crate) async fn get_request(
        &self,
        key: &MemberKey,
        request: pb::GetRequestRequest,
    ) -> Result<pb::GetRequestResponse, Problem> {
        let seq = Seq(request.seq);
        let look = move |view: View<'_>| {
            let member = view.caller.subject(request.member)?;
            let client = ClientId { member, number: request.client };
            Ok((
                client,
                view.state.is_used(client, seq),
                view.state.is_retired(client),
                view.height(),
            ))
        };
        let (client, is_used, is_retired, height) = self.view(key, request.token, look).await?;
        if !is_used && !is_retired {
            return Ok(pb::GetRequestResponse { request: None, answer: None, height: height.0 });
        }
        let attempt = self.look_up(key, height, move |history| history.find(client, seq)).await?;
        let detail = "the number was used before this cluster's history begins";
        let missing =
            || if is_retired { retired() } else { Problem::new(ProblemCode::TooOld, detail) };
        let attempt = attempt.ok_or_else(missing)?;
        Ok(pb::GetRequestResponse {
            request: Some((&Request { seq, operation: attempt.operation }).into()),
            answer: Some(Answer::Final(attempt.outcome, attempt.place).into()),
            height: height.0,
        })
    }

    pub(crate) async fn get_header(
        &self,
        key: &MemberKey,
        request: pb::GetHeaderRequest,
    ) -> Result<pb::GetHeaderResponse, Problem> {
        let look = |view: View<'_>| Ok((*view.state.header(), view.finality.cloned()));
        let (mut header, mut finality) = self.view_for_archive(key, request.height, look).await?;
        if let Some(height) = request.height.map(Height).filter(|it| *it != header.height) {
            let files = self.gateway.snapshot_files().clone();
            let read = move |it: &History| match it.header(height) {
                Ok(header) => Ok((header, it.finality(height).ok())),
                // The genesis is no block, and so is not in the history.
                Err(expired @ Unavailable::Expired { .. }) => match files.genesis_header() {
                    Ok(genesis) if genesis.height == height => Ok((genesis, None)),
                    Err(unreadable) if height == Height(0) => Err(unreadable),
                    _ => Err(expired),
                },
                Err(why) => Err(why),
            };
            (header, finality) = self.look_up(key, height, read).await?;
        }
        let finality = finality.as_ref().map(Into::into);
        Ok(pb::GetHeaderResponse { header: Some((&header).into()), finality })
    }

    pub(crate) async fn get_receipt(
        &self,
        key: &MemberKey,
        request: pb::GetReceiptRequest,
    ) -> Result<pb::Receipt, Problem> {
        let (height, index) = (Height(request.height), request.index);
        let caller = self.view_from(key, Some(height.0), |view| Ok(view.caller)).await?;
        if height == Height(0) {
            return Err(not_found("request"));
        }
        let _turn = self.budgets.of(caller.0).receipts.charge(0).await;
        let read = move |it: &History| it.proven_block(height);
        let (block, finality) = self.look_back(key, (height, height), read).await?;
        let found = block.body.requests().nth(index as usize);
        let sees_all = found.is_some_and(|(sender, _)| caller.may_read(sender.member));
        let is_party =
            |event: &LedgerEvent| caller.may_read(event.payer) || caller.may_read(event.payee);
        let mut own = found.map_or_else(Vec::new, |(_, it)| accounts_named(&it.operation));
        if !sees_all && !block.event(index).is_some_and(is_party) {
            // A refusal is its sender's affair. It takes the same way out as a stranger's request,
            // so that not even the time that the answer takes tells them apart.
            if block.effects.get(index as usize) != Some(&Effect::Recorded(Outcome::Settled)) {
                own.clear();
            }
            let look = move |view: View<'_>| {
                own.retain(|account| view.account(account.0).is_ok());
                if own.is_empty() { Err(not_found("request")) } else { Ok(own) }
            };
            own = self.view_from(key, Some(height.0), look).await?;
        }
        let signer = match block.body.signer_of(index) {
            Some(it) => {
                self.view_from(key, Some(height.0), move |view| Ok(view.state.credential(it)))
                    .await?
            }
            None => None,
        };
        let is_shown = move |it: &Transfer| own.contains(&it.from) || own.contains(&it.to);
        let build = move |history: &History| {
            let whole = history.holding(height)?.0.receipt(&block, index, finality, signer);
            let own = whole.map(|whole| if sees_all { whole } else { whole.redacted(is_shown) });
            Ok(own.map(|own| if request.with_details() { own } else { own.without_details() }))
        };
        let receipt = self.look_up(key, height, build).await?;
        Ok((&receipt.ok_or_else(|| not_found("request"))?).into())
    }

    pub(crate) async fn read_log(
        &self,
        key: &MemberKey,
        request: pb::ReadLogRequest,
    ) -> Result<pb::ReadLogResponse, Problem> {
        self.screen(key).await?;
        let timeline = self.timeline_for(request.timeline)?;
        let look = |view: View<'_>| view.caller.must_be_operator().map(|()| view.height());
        let newest = self.view_from(key, request.to_height, look).await?;
        let to = request.to_height.map_or(newest, Height);
        let read = move |history: &History| log_page(history, request.from_height.max(1), to);
        let page = self.look_up(key, to, read).await?;
        if request.timeline.is_none() && request.to_height != Some(0) {
            self.check_first_timeline(key, request.from_height).await?;
        }
        self.ensure_timeline(timeline)?;
        Ok(pb::ReadLogResponse { timeline: Some(timeline.0), ..page })
    }
}

/// The accounts whose owners are parties to an operation.
fn accounts_named(operation: &Operation) -> Vec<AccountId> {
    if let Operation::Admin(admin) = operation.inner() {
        return Vec::from_iter(admin.account());
    }
    operation.transfers().iter().flat_map(|transfer| [transfer.from, transfer.to]).collect()
}

/// The time from which a block's holds count. Under the first rules, the block gave that after its own time.
fn holds_from(Executed { header, block, .. }: &Executed) -> Timestamp {
    match codec::decode_prefix::<(Timestamp, Timestamp)>(&block.bytes) {
        Ok(((_, stated), _)) if header.rules == RulesVersion::V1 => header.time.max(stated),
        _ => header.time,
    }
}

/// Reads past the history's cache, which a sweep of the log would empty for the feeds.
fn log_page(history: &History, from: u64, to: Height) -> Result<pb::ReadLogResponse, Unavailable> {
    history.require_retained(Height(from))?;
    let mut page = pb::ReadLogResponse { next_height: from, to_height: to.0, ..Default::default() };
    let (mut entries, mut bytes) = (0, 0);
    for stored in history.stored((from..=to.0).take(LOG_BLOCKS_MAX)) {
        let stored = stored?;
        let block = stored.decode().ok_or(Unavailable::Missing(stored.header.height))?;
        let Executed { header, body, effects, .. } = &*block.executed;
        page.next_height = header.height.next().0;
        page.elapsed_us.push(body.elapsed_us);
        if !effects.is_empty() {
            let requests = body.requests().zip(effects);
            page.blocks.push(pb::LogBlock {
                height: header.height.0,
                time_us: header.time.0,
                holds_from_us: holds_from(&block.executed).0,
                batches: body
                    .batches
                    .iter()
                    .filter(|it| !it.requests.is_empty())
                    .map(Into::into)
                    .collect(),
                entries: requests.map(|((by, it), effect)| (by, it, *effect).into()).collect(),
            });
        }
        entries += effects.len();
        bytes += stored.size();
        if entries >= LOG_ENTRIES_MAX || bytes >= LOG_BYTES_MAX {
            break;
        }
    }
    Ok(page)
}
