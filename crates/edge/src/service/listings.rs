//! Listings of members, and of a member's accounts, holds and offers.
//!
//! A cursor names the last item of its page. So it shows nothing of other members, and any replica can go on
//! from it.

use std::str::FromStr;

use kestrel_api::{Invalid, Problem, pb};
use kestrel_ledger::OfferScan;
use kestrel_types::MemberKey;

use super::{Quota, Service, access::View, state};

/// Copying this many keeps the execution worker from its blocks for well under a millisecond.
const PAGE_MEMBERS: usize = 256;
const PAGE_ROWS: usize = 4096;
/// Likewise, how many of all members' offers one look reads.
const SCAN_ROWS: usize = 8192;

const UNKNOWN_CURSOR: Invalid = Invalid("the `cursor` is not the `next` of a page of this listing");

/// The bounds of one page.
#[derive(Clone, Copy)]
struct Paging {
    len: usize,
}

impl Paging {
    fn new(limit: Option<u32>, len_max: usize) -> Self {
        let limit = limit.filter(|limit| *limit > 0);
        Self { len: limit.map_or(len_max, |limit| len_max.min(limit as usize)) }
    }

    /// One item beyond the page shows whether it is the last.
    fn wanted(self) -> usize {
        self.len + 1
    }

    /// The page, and the cursor of the next.
    fn cut<T>(
        self,
        items: impl IntoIterator<Item = T>,
        cursor: impl Fn(&T) -> String,
    ) -> (Vec<T>, Option<String>) {
        let mut items = Vec::from_iter(items.into_iter().take(self.wanted()));
        let next = (items.len() > self.len).then(|| cursor(&items[self.len - 1]));
        items.truncate(self.len);
        (items, next)
    }
}

fn parse<T: FromStr>(cursor: &str) -> Result<T, Invalid> {
    cursor.parse().map_err(|_| UNKNOWN_CURSOR)
}

fn parse_pair<A: FromStr, B: FromStr>(cursor: &str) -> Result<(A, B), Invalid> {
    let (first, second) = cursor.split_once('.').ok_or(UNKNOWN_CURSOR)?;
    Ok((parse(first)?, parse(second)?))
}

impl Service {
    pub(crate) async fn list_members(
        &self,
        key: &MemberKey,
        request: pb::ListMembersRequest,
    ) -> Result<pb::ListMembersResponse, Problem> {
        let pb::ListMembersRequest { cursor, limit, token } = request;
        let look = move |view: View<'_>| {
            view.caller.must_be_operator()?;
            let after = cursor.as_deref().map(parse).transpose()?;
            let members = view.state.members_after(after).ok_or(UNKNOWN_CURSOR)?;
            Ok((
                Paging::new(limit, PAGE_MEMBERS).cut(members, |it| it.id.to_string()),
                view.height().0,
            ))
        };
        let ((members, next), height) = self.view(key, token, look).await?;
        let members = members.into_iter().map(|it| pb::ListedMember {
            id: it.id.0,
            name: it.name.into(),
            suspended: it.suspended,
            positions: it.positions.iter().map(state::position).collect(),
        });
        Ok(pb::ListMembersResponse { members: members.collect(), next, height })
    }

    pub(crate) async fn list_directory(
        &self,
        key: &MemberKey,
        request: pb::ListDirectoryRequest,
    ) -> Result<pb::ListDirectoryResponse, Problem> {
        let pb::ListDirectoryRequest { cursor, limit, token } = request;
        let look = move |view: View<'_>| {
            let after = cursor.as_deref().map(parse).transpose()?;
            let members = view.state.directory_after(after).ok_or(UNKNOWN_CURSOR)?;
            Ok((
                Paging::new(limit, PAGE_ROWS).cut(members, |it| it.member.to_string()),
                view.height().0,
            ))
        };
        let ((members, next), height) = self.view(key, token, look).await?;
        Ok(pb::ListDirectoryResponse {
            members: members.iter().map(Into::into).collect(),
            next,
            height,
        })
    }

    pub(crate) async fn list_accounts(
        &self,
        key: &MemberKey,
        request: pb::ListAccountsRequest,
    ) -> Result<pb::ListAccountsResponse, Problem> {
        let pb::ListAccountsRequest { cursor, limit, token, member } = request;
        let look = move |view: View<'_>| {
            let (member, after) = (view.member(member)?, cursor.as_deref().map(parse).transpose()?);
            let accounts = view.state.accounts_of(member, after).ok_or(UNKNOWN_CURSOR)?;
            Ok((
                Paging::new(limit, PAGE_ROWS).cut(accounts, |it| it.id.to_string()),
                view.height().0,
            ))
        };
        let ((accounts, next), height) = self.view(key, token, look).await?;
        Ok(pb::ListAccountsResponse {
            accounts: accounts.iter().map(Into::into).collect(),
            next,
            height,
        })
    }

    pub(crate) async fn list_holds(
        &self,
        key: &MemberKey,
        request: pb::ListHoldsRequest,
    ) -> Result<pb::ListHoldsResponse, Problem> {
        let pb::ListHoldsRequest { cursor, limit, token, member } = request;
        let paging = Paging::new(limit, PAGE_ROWS);
        let look = move |view: View<'_>| {
            let (member, after) =
                (view.member(member)?, cursor.as_deref().map(parse_pair).transpose()?);
            let holds = view.state.holds_of(member, after.unwrap_or_default(), paging.wanted());
            Ok((paging.cut(holds, |(expires, it)| format!("{expires}.{}", it.id)), view.height().0))
        };
        let ((holds, next), height) = self.view(key, token, look).await?;
        let holds = holds.into_iter().map(|(_, it)| {
            let reference = it.reference.unwrap_or_default().text().unwrap_or_default().into();
            let transfer =
                pb::Transfer { from: it.from.0, to: it.to.0, amount: it.amount.0, reference };
            pb::OpenHold {
                id: it.id.0,
                transfer: Some(transfer),
                expires_us: it.expires.0,
                reference_unknown: it.reference.is_none().then_some(true),
            }
        });
        Ok(pb::ListHoldsResponse { holds: holds.collect(), next, height })
    }

    pub(crate) async fn list_offers(
        &self,
        key: &MemberKey,
        request: pb::ListOffersRequest,
    ) -> Result<pb::ListOffersResponse, Problem> {
        let pb::ListOffersRequest { cursor, limit, token, member } = request;
        let (paging, timeline) = (Paging::new(limit, PAGE_ROWS), self.timeline());
        let step = |mut scan: OfferScan, view: View<'_>| {
            scan.step(view.state, SCAN_ROWS);
            Ok((scan, view.height().0))
        };
        let begin = move |view: View<'_>| {
            let (member, after) =
                (view.member(member)?, cursor.as_deref().map(parse_pair).transpose()?);
            step(OfferScan::new(member, after, paging.wanted()), view)
        };
        self.screen(key).await?;
        // A scan keeps up to a page while it waits for its next look.
        let _quota = self.gateway.open(key.identity, Quota::History)?;
        let (mut scan, mut height) = self.view(key, token, begin).await?;
        loop {
            if let Some(offers) = scan.result() {
                self.ensure_timeline(timeline)?;
                let (offers, next) = paging.cut(offers, |it| format!("{}.{}", it.payer, it.id));
                return Ok(pb::ListOffersResponse {
                    offers: offers.into_iter().map(Into::into).collect(),
                    next,
                    height,
                });
            }
            (scan, height) = self.view(key, Some(height), move |view| step(scan, view)).await?;
        }
    }
}
