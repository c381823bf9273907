//! Which member has a BIC, and which account an IBAN.

use std::{
    collections::{HashMap, HashSet},
    hash::Hash,
    sync::{Arc, OnceLock},
};

use futures_util::TryStreamExt;
use iban::{BaseIban, ParseBaseIbanError};
use kestrel_client::{Client, Error, Freshness};
use kestrel_sheet::{Columns, id_number, whole_number};
use kestrel_types::{AccountId, DirectoryEntry, MemberId, RulesVersion};

use crate::{
    FileError,
    text::{cut_short, decode, ends_within_a_row},
};

const COLUMNS: Columns =
    Columns { required: &["member", "account"], optional: &["iban", "bic", "name"] };
const ID_ADVICE: &str = "write a whole number with all of its digits";
/// The scheme under which an agent's `Othr/Id` is a member's id in this ledger.
pub(crate) const MEMBER_SCHEME: &str = "KestrelMember";

/// The names by which files know members and accounts. The empty one knows none.
#[derive(Clone, Debug, Default)]
pub struct Directory {
    accounts: HashMap<String, AccountId>,
    ibans: HashMap<AccountId, Option<String>>,
    owners: HashMap<AccountId, MemberId>,
    members: HashMap<String, MemberId>,
    /// For a BIC, the account that stands for all its customers who have none in the ledger.
    settlement: HashMap<String, AccountId>,
    /// Those accounts.
    pools: HashSet<AccountId>,
    /// The BICs that the ledger lists, each with its member and any settlement account.
    ledger: HashMap<String, (MemberId, Option<AccountId>)>,
    /// Those settlement accounts, each with its member.
    ledger_accounts: HashMap<AccountId, MemberId>,
    /// The reverse of `accounts`, which every file that is read shares.
    all_ibans: OnceLock<Arc<HashMap<AccountId, Vec<String>>>>,
}

/// What a file says of a payer or a payee.
#[derive(Default)]
pub(crate) struct Party<'a> {
    pub(crate) iban: Option<&'a str>,
    /// Any other id of its account.
    pub(crate) number: Option<&'a str>,
    pub(crate) bic: Option<&'a str>,
    pub(crate) member: Option<MemberId>,
}

/// A party, and its account in the ledger.
pub(crate) struct Resolved {
    pub(crate) account: AccountId,
    /// The account that goes into a payment id. Beside a BIC, a listed number counts there as the settlement account.
    pub(crate) account_in_id: AccountId,
    /// Whether a settlement account stands for the party, so that the ledger cannot tell it from other customers.
    pub(crate) is_pooled: bool,
    /// The file's own name for the account.
    pub(crate) name: String,
    /// That name and the BIC beside it. Two banks may each have a customer of one number.
    pub(crate) written: String,
    /// The member that the file names by its id.
    pub(crate) member: Option<MemberId>,
}

impl Party<'_> {
    /// What tells it from others, whatever the directory says. Ids are made from this, so it must never change.
    fn name(&self) -> String {
        let text = self.iban.or(self.number).or(self.bic).unwrap_or_default();
        whole_number(text).map_or_else(|| compact(text), |number| number.to_string())
    }
}

impl Directory {
    /// Reads CSV with the columns `member`, `account`, and perhaps `iban` and `bic`. A row with a BIC and no IBAN
    /// gives that bank's settlement account.
    pub fn read(bytes: &[u8]) -> Result<Self, FileError> {
        let (mut directory, text, mut open_row) = (Self::default(), decode(bytes)?, None);
        kestrel_sheet::read(text.as_bytes(), &COLUMNS, |row| {
            row.check_unshifted(row.columns(), &["member", "account", "iban"])?;
            // Without its IBAN, the row would give a settlement account.
            let lacks_iban =
                row.text("iban").is_none() && row.columns_from_last_cell().any(|it| it == "iban");
            open_row =
                (row.ends_in("member") || row.ends_in("account") || lacks_iban).then_some(row.line);
            let member = MemberId(row.required("member", id_number, ID_ADVICE)?);
            let account = AccountId(row.required("account", id_number, ID_ADVICE)?);
            directory
                .add(member, account, row.text("iban"), row.text("bic"))
                .map_err(|why| FileError::at(row.line, why))
        })?;
        open_row
            .filter(|_| ends_within_a_row(&text))
            .map_or(Ok(directory), |line| Err(cut_short(line)))
    }

    /// The members that the ledger has given a BIC.
    pub async fn fetch_bics(client: &Client) -> Result<Vec<DirectoryEntry>, Error> {
        // Under older rules there are none, and the replica may not know the call.
        let height = client.member(client.identity().member, Freshness::Session).await?.height;
        if client.header(Some(height)).await?.0.next_rules < RulesVersion::V4 {
            return Ok(Vec::new());
        }
        let pages = client.directory(Freshness::Session).map_ok(|page| page.items);
        let mut members: Vec<_> = pages.try_concat().await?;
        members.retain(|it| it.bic.is_some());
        Ok(members)
    }

    /// This directory with the ledger's BICs, in place of any that it was given before.
    #[must_use]
    pub fn with_bics(self, members: &[DirectoryEntry]) -> Self {
        let listed = |it: &DirectoryEntry| {
            Some((checked_bic(&it.bic?.to_string()).ok()?, (it.member, it.account)))
        };
        let ledger: HashMap<_, _> = members.iter().filter_map(listed).collect();
        let accounts = ledger.values().filter_map(|&(member, account)| Some((account?, member)));
        Self { ledger_accounts: accounts.collect(), ledger, ..self }
    }

    /// Whether a file may name a BIC, so that the ledger's are worth fetching.
    pub fn is_needed_by(file: &[u8]) -> bool {
        let has_word =
            |text: &str| text.as_bytes().windows(3).any(|it| it.eq_ignore_ascii_case(b"bic"));
        decode(file).is_ok_and(|text| has_word(&text))
    }

    fn add(
        &mut self,
        member: MemberId,
        account: AccountId,
        iban: Option<&str>,
        bic: Option<&str>,
    ) -> Result<(), String> {
        let (iban, bic) = (iban.map(checked_iban).transpose()?, bic.map(checked_bic).transpose()?);
        assign(&mut self.owners, &account, member, "member")?;
        bic.iter().try_for_each(|bic| assign(&mut self.members, bic, member, "member"))?;
        match (iban, bic) {
            (Some(iban), _) => {
                self.ibans
                    .entry(account)
                    .or_insert(Some(iban.clone()))
                    .take_if(|first| *first != iban);
                assign(&mut self.accounts, &iban, account, "account")
            }
            (None, Some(bic)) => {
                self.ibans.insert(account, None);
                self.pools.insert(account);
                assign(&mut self.settlement, &bic, account, "settlement account")
            }
            (None, None) => Ok(()),
        }
    }

    /// The IBAN of an account, if it has exactly one and stands for no other customers.
    pub(crate) fn iban(&self, account: AccountId) -> Option<&str> {
        self.ibans.get(&account)?.as_deref()
    }

    /// All the IBANs of each account.
    pub(crate) fn ibans(&self) -> Arc<HashMap<AccountId, Vec<String>>> {
        let reverse = || {
            let mut ibans = HashMap::<_, Vec<_>>::new();
            for (iban, account) in &self.accounts {
                ibans.entry(*account).or_default().push(iban.clone());
            }
            Arc::new(ibans)
        };
        self.all_ibans.get_or_init(reverse).clone()
    }

    /// The member that has a BIC, if the directory lists it.
    pub(crate) fn member(&self, bic: &str) -> Result<Option<MemberId>, String> {
        Ok(self.bank(&checked_bic(bic)?)?.0)
    }

    /// The member that has a checked BIC, and the settlement account that the ledger lists for it. A branch that
    /// either source lists comes before its head office.
    fn bank(&self, bic: &str) -> Result<(Option<MemberId>, Option<AccountId>), String> {
        let is_listed = self.members.contains_key(bic) || self.ledger.contains_key(bic);
        let bic = if is_listed { bic } else { &bic[..8] };
        match (self.members.get(bic), self.ledger.get(bic)) {
            (Some(own), Some((listed, _))) if own != listed => Err(format!(
                "the directory gives {bic} to member {own}, but the ledger gives it to member {listed}"
            )),
            (_, Some(&(member, account))) => Ok((Some(member), account)),
            (own, None) => Ok((own.copied(), None)),
        }
    }

    /// Whether its own rows list a BIC for this member, or with `None` for any.
    pub(crate) fn has_bic(&self, member: Option<MemberId>) -> bool {
        self.members.values().any(|listed| member.is_none_or(|member| member == *listed))
    }

    pub(crate) fn owner(&self, account: AccountId) -> Option<MemberId> {
        self.owners.get(&account).copied()
    }

    /// The member that has an account, by the directory's own rows or by the ledger's BICs.
    pub(crate) fn holder(&self, account: AccountId) -> Option<MemberId> {
        self.ledger_accounts.get(&account).copied().or(self.owner(account))
    }

    /// Whether an account stands for its bank's unlisted customers, by either source.
    pub(crate) fn is_settlement(&self, account: AccountId) -> bool {
        self.pools.contains(&account) || self.ledger_accounts.contains_key(&account)
    }

    /// Finds a party's account.
    pub(crate) fn resolve(&self, party: &Party<'_>) -> Result<Resolved, String> {
        let (account, name) = (self.account(party)?, party.name());
        let bic = party.bic.map(checked_bic).transpose()?;
        let has_listed_iban = party.iban.is_some() && self.accounts.contains_key(&name);
        let pool =
            bic.as_ref().filter(|_| !has_listed_iban).and_then(|it| by_bic(&self.settlement, it));
        // Ids are made from the pool, so the ledger's counts only where it has given the account.
        let listed =
            bic.as_ref().filter(|_| !has_listed_iban).map(|it| self.bank(it)).transpose()?;
        let pool = pool.or(listed.and_then(|it| it.1).filter(|it| *it == account));
        let written =
            format!("{name}@{}", bic.filter(|_| party.iban.is_none()).unwrap_or_default());
        Ok(Resolved {
            account,
            account_in_id: pool.unwrap_or(account),
            is_pooled: pool == Some(account),
            name,
            written,
            member: party.member,
        })
    }

    /// A party's account in the ledger. Beside a BIC, a number is that bank's own name for its customer's
    /// account, so it is never taken for a ledger's account unless the directory gives that to the same bank.
    fn account(&self, party: &Party<'_>) -> Result<AccountId, String> {
        let (iban, bic) =
            (party.iban.map(checked_iban).transpose()?, party.bic.map(checked_bic).transpose()?);
        let (bank, listed_pool) = bic.as_ref().map_or(Ok((None, None)), |it| self.bank(it))?;
        let member = bank.or(party.member);
        let is_listed =
            |account: &AccountId| member.is_some() && self.owners.get(account) == member.as_ref();
        let number = party.number.filter(|_| iban.is_none());
        let numbered = number.and_then(id_number).map(AccountId);
        if let Some((text, listed)) = number.zip(numbered.filter(is_listed))
            && bic.is_some()
            && text != listed.to_string()
        {
            return Err(format!(
                "`{text}` may be account {listed} or another customer of that bank: write {listed}, or give an IBAN"
            ));
        }
        let account = (iban.as_ref().and_then(|iban| self.accounts.get(iban).copied()))
            .or_else(|| self.accounts.get(&checked_iban(number?).ok()?).copied())
            .or_else(|| numbered.filter(|account| bic.is_none() || is_listed(account)))
            .or_else(|| by_bic(&self.settlement, bic.as_ref()?))
            .or(listed_pool);
        let account = account.ok_or_else(|| match (&iban, &bic, party.number) {
            (Some(iban), Some(bic), _) => {
                format!("the directory has neither {iban} nor a settlement account for {bic}")
            }
            (Some(iban), None, _) => format!("the directory does not have {iban}"),
            (None, Some(bic), _) => format!("the directory has no settlement account for {bic}"),
            (None, None, Some(text)) => {
                format!("`{text}` is neither an IBAN nor the number of an account")
            }
            (None, None, None) => "no account is named".into(),
        })?;
        match member.zip(self.owners.get(&account)) {
            Some((named, owner)) if named != *owner => Err(format!(
                "the account is with member {owner}, but the bank that is named is member {named}"
            )),
            _ => Ok(account),
        }
    }
}

fn assign<K, V>(map: &mut HashMap<K, V>, key: &K, value: V, what: &str) -> Result<(), String>
where
    K: Clone + Eq + Hash + std::fmt::Display,
    V: Copy + Eq + std::fmt::Display,
{
    let first = *map.entry(key.clone()).or_insert(value);
    if first == value {
        Ok(())
    } else {
        Err(format!("an earlier row gives {key} the {what} {first}"))
    }
}

/// A branch that is not listed counts as its head office.
fn by_bic<T: Copy>(map: &HashMap<String, T>, bic: &str) -> Option<T> {
    map.get(bic).or_else(|| map.get(&bic[..8])).copied()
}

fn compact(text: &str) -> String {
    text.chars().filter(|it| !it.is_whitespace()).map(|it| it.to_ascii_uppercase()).collect()
}

fn checked_iban(text: &str) -> Result<String, String> {
    let iban = compact(text);
    match iban.parse::<BaseIban>() {
        Ok(_) => Ok(iban),
        Err(ParseBaseIbanError::InvalidChecksum) => {
            Err(format!("the check digits of the IBAN `{text}` are wrong"))
        }
        Err(_) => Err(format!("`{text}` is not an IBAN")),
    }
}

/// A head office has eight characters, whether or not it is written with the branch `XXX`.
fn checked_bic(text: &str) -> Result<String, String> {
    let mut bic = compact(text);
    let fits = |(at, it): (usize, u8)| {
        it.is_ascii_uppercase() || it.is_ascii_digit() && !(4..6).contains(&at)
    };
    if ![8, 11].contains(&bic.len()) || !bic.bytes().enumerate().all(fits) {
        return Err(format!("`{text}` is not a BIC"));
    } else if &bic[8..] == "XXX" {
        bic.truncate(8);
    }
    Ok(bic)
}
