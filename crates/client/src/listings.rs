//! Listings, as streams of pages. One is whole once its stream has ended without an error.

use futures_util::{Stream, stream};
use kestrel_api::{Invalid, pb};
use kestrel_types::{
    Account, DirectoryEntry, Height, HoldId, MemberId, OpenOffer, Reference, Timestamp, Transfer,
};

use crate::{
    Client, Error, Freshness, OpenHold, Position,
    call::{ledger, operator},
    read::position,
};

/// A part of a listing. Whatever exists from the first page to the last is in exactly one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    /// What was found.
    pub items: Vec<T>,
    /// The final height that this page reflects.
    pub height: Height,
}

/// A member, as a listing shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedMember {
    /// The member.
    pub id: MemberId,
    /// Its name.
    pub name: String,
    /// Whether the operator has suspended it.
    pub suspended: bool,
    /// Where it stands with the other members.
    pub positions: Vec<Position>,
}

impl Client {
    /// Every member in the order of admission, for the operator.
    pub fn members(
        &self,
        freshness: Freshness,
    ) -> impl Stream<Item = Result<Page<ListedMember>, Error>> {
        pages(freshness, move |cursor, freshness| async move {
            let request =
                |token| pb::ListMembersRequest { cursor: cursor.clone(), limit: None, token };
            let (read, page) = self
                .read(freshness, request, |to, it| async { operator(to).list_members(it).await })
                .await?;
            let items = page.members.into_iter().map(listed_member).collect::<Result<_, _>>()?;
            Ok((Page { items, height: self.finish_read(read, page.height) }, page.next))
        })
    }

    /// Every member in the order of admission, as any other sees it.
    pub fn directory(
        &self,
        freshness: Freshness,
    ) -> impl Stream<Item = Result<Page<DirectoryEntry>, Error>> {
        pages(freshness, move |cursor, freshness| async move {
            let request =
                |token| pb::ListDirectoryRequest { cursor: cursor.clone(), limit: None, token };
            let (read, page) = self
                .read(freshness, request, |to, it| async { ledger(to).list_directory(it).await })
                .await?;
            let items =
                page.members.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
            Ok((Page { items, height: self.finish_read(read, page.height) }, page.next))
        })
    }

    /// A member's accounts, in the order in which they were opened. Only the operator may name another
    /// member than itself, here and below.
    pub fn accounts(
        &self,
        member: MemberId,
        freshness: Freshness,
    ) -> impl Stream<Item = Result<Page<Account>, Error>> {
        pages(freshness, move |cursor, freshness| async move {
            let request = |token| pb::ListAccountsRequest {
                member: Some(member.0),
                cursor: cursor.clone(),
                limit: None,
                token,
            };
            let (read, page) = self
                .read(freshness, request, |to, it| async { ledger(to).list_accounts(it).await })
                .await?;
            let items =
                page.accounts.into_iter().map(Account::try_from).collect::<Result<_, _>>()?;
            Ok((Page { items, height: self.finish_read(read, page.height) }, page.next))
        })
    }

    /// A member's open holds. The first to expire comes first.
    pub fn holds(
        &self,
        member: MemberId,
        freshness: Freshness,
    ) -> impl Stream<Item = Result<Page<OpenHold>, Error>> {
        pages(freshness, move |cursor, freshness| async move {
            let request = |token| pb::ListHoldsRequest {
                member: Some(member.0),
                cursor: cursor.clone(),
                limit: None,
                token,
            };
            let (read, page) = self
                .read(freshness, request, |to, it| async { ledger(to).list_holds(it).await })
                .await?;
            let items = page.holds.into_iter().map(open_hold).collect::<Result<_, _>>()?;
            Ok((Page { items, height: self.finish_read(read, page.height) }, page.next))
        })
    }

    /// The open offers that a member has made or may answer. A [`Feed`](crate::Feed) tells of them far sooner.
    pub fn offers(
        &self,
        member: MemberId,
        freshness: Freshness,
    ) -> impl Stream<Item = Result<Page<OpenOffer>, Error>> {
        pages(freshness, move |cursor, freshness| async move {
            let request = |token| pb::ListOffersRequest {
                member: Some(member.0),
                cursor: cursor.clone(),
                limit: None,
                token,
            };
            let (read, page) = self
                .read(freshness, request, |to, it| async { ledger(to).list_offers(it).await })
                .await?;
            let items =
                page.offers.into_iter().map(OpenOffer::try_from).collect::<Result<_, _>>()?;
            Ok((Page { items, height: self.finish_read(read, page.height) }, page.next))
        })
    }
}

/// Follows the cursors that `fetch` gives. No page is older than the one before it.
fn pages<T, F: Future<Output = Result<(Page<T>, Option<String>), Error>>>(
    freshness: Freshness,
    fetch: impl Fn(Option<String>, Freshness) -> F + Copy,
) -> impl Stream<Item = Result<Page<T>, Error>> {
    stream::try_unfold(Some((None, freshness)), move |wanted| async move {
        let Some((cursor, freshness)) = wanted else { return Ok(None) };
        let (page, next) = fetch(cursor, freshness).await?;
        Ok(Some((page, next.map(|next| (Some(next), Freshness::Session)))))
    })
}

fn listed_member(it: pb::ListedMember) -> Result<ListedMember, Invalid> {
    let positions = it.positions.into_iter().map(position).collect::<Result<_, _>>()?;
    Ok(ListedMember { id: MemberId(it.id), name: it.name, suspended: it.suspended, positions })
}

fn open_hold(it: pb::OpenHold) -> Result<OpenHold, Invalid> {
    let is_known = !it.reference_unknown();
    let Transfer { from, to, amount, reference } =
        it.transfer.ok_or(Invalid("a hold needs a transfer"))?.try_into()?;
    let reference = is_known.then(|| Reference::new(reference.as_deref()));
    Ok(OpenHold {
        id: HoldId(it.id),
        from,
        to,
        amount,
        expires: Timestamp(it.expires_us),
        reference,
    })
}
