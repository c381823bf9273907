//! Reads of the final history. Each first looks at the state, which decides what the caller may
//! see, and then goes to the disk on one of a few threads.

use kestrel_api::{Invalid, Problem, ProblemCode, pb};
use kestrel_replica::Retry;
use kestrel_store::history::{StatementEntry, StatementQuery, Unavailable};
use kestrel_types::{
    AccountId, Answer, ClientId, Effect, Executed, Header, Height, LedgerEvent, MemberId,
    MemberKey, Operation, Outcome, Place, Request, RulesVersion, Seq, TEXT_BYTES_MAX, Timestamp,
    Transfer, codec,
};

use super::{
    History, Quota, Service, access::View, cursor::place_of, not_found, retired, retryable,
    turned_away,
};

const STATEMENT_ENTRIES: u32 = 100;
const STATEMENT_ENTRIES_MAX: u32 = 1000;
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
    /// Waits for `reader`'s turn, and wraps `read` so that whichever thread runs it charges them.
    pub(super) async fn scan<T, R: FnOnce(&History) -> T>(
        &self,
        reader: MemberId,
        read: R,
    ) -> impl FnOnce(&History) -> T + use<T, R> {
        let budget = self.budgets.of(reader);
        let turn = budget.scans.charge(0).await;
        move |history| {
            let _turn = turn;
            budget.reading.spend(|| read(history)).0
        }
    }

    /// Runs `read` where it may wait for the disk, on `reader`'s budget.
    pub(super) async fn read_history<T: Send + 'static>(
        &self,
        reader: MemberId,
        read: impl FnOnce(&History) -> Result<T, Unavailable> + Send + 'static,
    ) -> Result<T, Problem> {
        let (scan, history) = (self.scan(reader, read).await, self.gateway.history().clone());
        let read = tokio::task::spawn_blocking(move || scan(&history));
        read.await.map_err(|_| turned_away(Retry::Draining))?.map_err(unavailable)
    }

    /// What a call does with the history, under its member's quota, once that reaches `height`.
    pub(super) async fn look_up<T: Send + 'static>(
        &self,
        key: &MemberKey,
        height: Height,
        read: impl FnOnce(&History) -> Result<T, Unavailable> + Send + 'static,
    ) -> Result<T, Problem> {
        let _quota = self.gateway.open(key.identity, Quota::History)?;
        self.reach(height).await?;
        self.read_history(key.identity.member, read).await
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
        let read = move |it: &History| {
            let (it, _) = it.holding(height)?;
            Ok((it.block(height)?.executed, it.finality(height)?))
        };
        let (block, finality) = self.look_up(key, height, read).await?;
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

    pub(crate) async fn get_statement(
        &self,
        key: &MemberKey,
        mut request: pb::GetStatementRequest,
    ) -> Result<pb::GetStatementResponse, Problem> {
        let reference = std::mem::take(&mut request.reference);
        let look = move |view: View<'_>| Ok((view.account(request.account)?, *view.state.header()));
        let mut seen = self.view(key, request.token, look).await;
        // Others may have more of the period than this replica, and the last page may be theirs.
        if request.token.is_some() && seen.as_ref().is_ok_and(|(_, at)| goes_beyond(&request, at)) {
            seen = self.view(key, None, look).await;
        }
        let (account, header @ Header { height, .. }) = seen?;
        if reference.len() > TEXT_BYTES_MAX {
            return Err(Invalid("a `reference` holds at most 64 bytes").into());
        }
        let timeline = self.check_cursor(key, request.cursor).await?;
        let limit = match request.limit {
            0 => STATEMENT_ENTRIES,
            limit => limit.min(STATEMENT_ENTRIES_MAX),
        };
        let bounds = request.clone();
        let read = move |history: &History| loop {
            let (from, through) = period(history, &bounds, height)?;
            // No one balance would be right for both ends of such a period.
            if from > (Place { height: through.next(), index: 0 }) {
                return Ok(None);
            }
            let (known, limit) = ((height, account.balance), limit as usize);
            let query = StatementQuery { account: account.id, from, through, limit, known };
            let page = if bounds.with_details() {
                History::statement_with_details
            } else {
                History::statement
            };
            match history.statement_reaching_back(&query, page) {
                // A period with no start begins at the floor, which has risen meanwhile.
                Err(Unavailable::Expired { .. }) if period(history, &bounds, height)?.0 > from => {}
                page => return Ok(Some((from.height, page?))),
            }
        };
        let inverted = Invalid("the period begins after its end, or after the newest block");
        let (first, mut page) = self.look_up(key, height, read).await?.ok_or(inverted)?;
        if !reference.is_empty() {
            page.entries.retain(|it| it.movement.reference.as_deref() == Some(&reference));
        }
        let has_start =
            request.cursor.is_some() || request.from_height.or(request.from_time_us).is_some();
        Ok(pb::GetStatementResponse {
            currency: account.currency.to_string(),
            opening_balance: page.opening.0,
            entries: page.entries.into_iter().map(|one| statement_entry(account.id, one)).collect(),
            closing_balance: page.closing.0,
            next: page.next.map(|next| self.cursor_at(next, timeline)),
            height: height.0,
            interim: is_interim(&request, &header).then_some(true),
            truncated_before: (!has_start && first > Height(1)).then_some(first.0),
        })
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

/// Whether a statement's cursor or its period reaches past the block of `header`.
fn goes_beyond(request: &pb::GetStatementRequest, header: &Header) -> bool {
    request.cursor.map(|it| it.height).max(request.from_height) > Some(header.height.0)
        || request.from_time_us > Some(header.time.0)
        || is_interim(request, header)
}

/// Whether a block after `header` can still change a statement's entries or balances. A period that names
/// no end runs up to `header`, so only a start in the future leaves it open.
fn is_interim(request: &pb::GetStatementRequest, header: &Header) -> bool {
    match (request.to_height, request.to_time_us) {
        (None, None) => request.from_time_us > Some(header.time.0),
        (height, time) => {
            height.is_none_or(|end| end > header.height.0)
                && time.is_none_or(|end| end > header.time.0)
        }
    }
}

/// The first place and the last height that satisfy all of a statement's bounds.
fn period(
    history: &History,
    request: &pb::GetStatementRequest,
    newest: Height,
) -> Result<(Place, Height), Unavailable> {
    // The history may have grown past `newest` since the state was looked at.
    let first_at = |time| Ok(history.height_at_reaching_back(Timestamp(time))?.min(newest.next()));
    let at = |time: Option<u64>| time.map(first_at).transpose();
    let start_of = |height| Place { height, index: 0 };
    let from = request.from_height.map(Height).map(start_of).max(request.cursor.map(place_of));
    // A time that lies before that place does not count, and so need not be within the history.
    let is_earlier = |time| {
        let height = from.map(|from| from.height.min(newest));
        let header = height.and_then(|it| history.holding(it).ok()?.0.header(it).ok());
        header.is_some_and(|header| Timestamp(time) <= header.time)
    };
    let from = from.max(at(request.from_time_us.filter(|time| !is_earlier(*time)))?.map(start_of));
    let ends = [request.to_height.map(Height), at(request.to_time_us)?.map(Height::previous)];
    let through = ends.into_iter().flatten().fold(newest, Height::min);
    // A period that ends past retention must fail as too old, and not start at a later balance.
    let earliest = history.earliest().min(through.max(Height(1)));
    Ok((from.unwrap_or(start_of(earliest)), through))
}

fn statement_entry(account: AccountId, entry: StatementEntry) -> pb::StatementEntry {
    let StatementEntry { place, time, movement, balance, details_unknown } = entry;
    let (counterparty, change) = if movement.to == account {
        (movement.from, 0i64.saturating_add_unsigned(movement.amount.0))
    } else {
        (
            Some(movement.to).filter(|to| *to != AccountId::NONE),
            0i64.saturating_sub_unsigned(movement.amount.0),
        )
    };
    pb::StatementEntry {
        height: place.height.0,
        index: place.index,
        leg: movement.leg.into(),
        time_us: time.0,
        counterparty: counterparty.map(|account| account.0),
        change,
        balance: balance.0,
        reference: movement.reference.map(String::from).unwrap_or_default(),
        payment_id: movement.payment_id.map(|id| id.to_string()),
        returns: movement.returns.map(Into::into),
        details: movement.details.map(Into::into),
        details_unknown: details_unknown.then_some(true),
    }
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
