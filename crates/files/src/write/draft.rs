//! Puts one transaction of a message together from a payment's details and from what the ledger knows.

use std::io::{Error, Result, Write};

use kestrel_types::{AccountId, Amount, Currency, Details, MemberId, Reason, ReturnOf};
use serde_json::{Value, json};

use super::{
    schema::Fitter,
    xml::{Xml, printable},
};
use crate::{
    Directory,
    details::{self, Elements},
    directory::Party,
};

/// What is left of a payment's details to be placed.
pub(super) struct Draft<'a> {
    details: Option<&'a Details>,
    elements: Elements,
    fitter: Fitter,
}

impl<'a> Draft<'a> {
    pub(super) fn of(details: Option<&'a Details>) -> Self {
        let elements = details.and_then(|it| details::decode(it));
        let fitter = Fitter { has_lost: details.is_some() && elements.is_none() };
        Self { details, elements: elements.unwrap_or_default(), fitter }
    }

    /// Takes out the element at this path, or gives null.
    pub(super) fn take(&mut self, path: &[&str]) -> Value {
        fn take(elements: &mut Elements, path: &[&str]) -> Option<Value> {
            let (name, rest) = path.split_first()?;
            if rest.is_empty() {
                return elements.remove(*name);
            }
            let parent = elements.get_mut(*name)?.as_object_mut()?;
            let value = take(parent, rest);
            if parent.is_empty() {
                elements.remove(*name);
            }
            value
        }
        take(&mut self.elements, path).unwrap_or_default()
    }

    /// Likewise, but only what is valid as a `kind`.
    pub(super) fn take_valid(&mut self, path: &[&str], kind: &str) -> Option<Value> {
        let value = self.take(path);
        self.fit(kind, value)
    }

    pub(super) fn fit(&mut self, kind: &str, value: Value) -> Option<Value> {
        self.fitter.fit(kind, value)
    }

    /// Takes out an element of which the ledger has the `truth`, and gives that.
    pub(super) fn overrule(&mut self, path: &[&str], truth: Value) -> Value {
        let stated = self.take(path);
        self.fitter.has_lost |= !stated.is_null() && stated != truth;
        truth
    }

    /// A party's `stated` agent and account, less what the reader's directory gives to another member or account than
    /// the ledger's. The reader would else answer another member's offer, or credit a customer who was not paid.
    pub(super) fn party(
        &mut self,
        stated: [Value; 2],
        (member, account): (Option<MemberId>, AccountId),
        directory: &Directory,
    ) -> [Option<Value>; 2] {
        let ([agent, own], member) = (stated, member.or(directory.owner(account)));
        let (mut agent, mut own) = (self.fit("Agent", agent), self.fit("Account", own));
        let is_anothers = |it: &mut Value| {
            member_named(it, directory).zip(member).is_some_and(|(named, it)| named != it)
        };
        let false_agent = agent.take_if(is_anothers);
        let is_another = |it: &mut Value| {
            // An account with an IBAN of its own stands for no customer whom the directory lacks.
            let named = account_named(it, agent.as_ref(), directory);
            named.map_or(directory.iban(account).is_some(), |it| it != account)
        };
        self.note_loss(own.take_if(is_another).or(false_agent).is_some());
        [agent, own]
    }

    pub(super) fn note_loss(&mut self, has_lost: bool) {
        self.fitter.has_lost |= has_lost;
    }

    /// The reason of a return, with what the details say of it.
    pub(super) fn reason(&mut self, of: ReturnOf) -> Value {
        let code = json!({ "Cd": of.reason.to_string() });
        json!({
            "Orgtr": self.take(&["RtrRsnInf", "Orgtr"]),
            "Rsn": self.overrule(&["RtrRsnInf", "Rsn"], code),
            "AddtlInf": self.take(&["RtrRsnInf", "AddtlInf"]),
        })
    }

    /// Likewise of a notice, which may have none. A scheme may write the same code as a proprietary one.
    pub(super) fn notice_reason(&mut self, information: &str, reason: Option<Reason>) -> Value {
        let (stated, code) = (self.take(&[information, "Rsn"]), reason.map(|it| it.to_string()));
        let is_true = match &code {
            Some(code) => stated == json!({ "Cd": code }) || stated == json!({ "Prtry": code }),
            None => stated.get("Cd").is_none(),
        };
        self.note_loss(!is_true && !stated.is_null());
        let all = json!({
            "Orgtr": self.take(&[information, "Orgtr"]),
            "Rsn": if is_true { stated } else { code.map(|it| json!({ "Cd": it })).into() },
            "AddtlInf": self.take(&[information, "AddtlInf"]),
        });
        let is_empty = all.as_object().is_some_and(|it| it.values().all(Value::is_null));
        if is_empty { Value::Null } else { all }
    }

    /// The `stated` agent if the reader's directory shows it to be `member`, and else that member by its id.
    pub(super) fn agent_of(
        &mut self,
        stated: Value,
        member: MemberId,
        directory: &Directory,
    ) -> Value {
        let mut stated = self.fit("Agent", stated);
        self.note_loss(stated.take_if(|it| member_named(it, directory) != Some(member)).is_some());
        stated.unwrap_or_else(|| agent(member))
    }

    /// Moves each element that has no place yet to the one of its name, if that is free.
    pub(super) fn place_rest(&mut self, placed: &mut Value) {
        for (name, value) in std::mem::take(&mut self.elements) {
            match placed.get(&name) {
                Some(_) => self.fitter.has_lost = true,
                None => placed[name] = value,
            }
        }
    }

    /// Writes the `placed` elements as a `kind`. If those lack anything of the details, all of them follow.
    pub(super) fn write(self, xml: &mut Xml<impl Write>, kind: &str, placed: Value) -> Result<()> {
        xml.elements(&self.finish(kind, placed)?)
    }

    /// The elements that [`write`](Self::write) writes.
    pub(super) fn finish(mut self, kind: &str, placed: Value) -> Result<Value> {
        let fitted = self.fitter.fit(kind, placed);
        let mut fitted = fitted.ok_or_else(too_large)?;
        let is_whole = !self.fitter.has_lost && self.elements.is_empty();
        let Some(details) = self.details.filter(|_| !is_whole) else { return Ok(fitted) };
        let text = str::from_utf8(details).ok().filter(|it| printable(it) == *it);
        let (name, content) =
            text.map_or(("Hex", hex::encode(&**details)), |it| ("Text", it.into()));
        let whole = json!({ "@xmlns": "urn:kestrel:details", name: content });
        fitted["SplmtryData"] = json!({ "Envlp": { "Details": whole } });
        Ok(fitted)
    }
}

fn member_named(agent: &Value, directory: &Directory) -> Option<MemberId> {
    let (bank, number) = (&agent["FinInstnId"], &agent["FinInstnId"]["ClrSysMmbId"]);
    let listed = bank["BICFI"].as_str().and_then(|bic| directory.member(bic).ok()?);
    listed.or_else(|| {
        number["MmbId"].as_str().filter(|_| number["ClrSysId"].is_null())?.trim().parse().ok()
    })
}

fn account_named(
    account: &Value,
    agent: Option<&Value>,
    directory: &Directory,
) -> Option<AccountId> {
    let (iban, number) =
        (account["Id"]["IBAN"].as_str(), account["Id"]["Othr"]["Id"].as_str().map(str::trim));
    let bic = agent.and_then(|it| it["FinInstnId"]["BICFI"].as_str());
    let resolve = |bic| directory.resolve(&Party { iban, number, bic, member: None }).ok();
    Some(resolve(bic).or_else(|| iban.and_then(|_| resolve(None)))?.account)
}

pub(super) fn amount(amount: Amount, currency: Currency) -> Value {
    json!({ "@Ccy": currency.to_string(), "#text": currency.format_amount(amount.0) })
}

pub(super) fn account(account: AccountId, directory: &Directory) -> Value {
    match directory.iban(account) {
        Some(iban) => json!({ "Id": { "IBAN": iban } }),
        None => numbered_account(account),
    }
}

pub(super) fn numbered_account(account: AccountId) -> Value {
    json!({ "Id": { "Othr": { "Id": account.to_string() } } })
}

pub(super) fn agent(member: MemberId) -> Value {
    json!({ "FinInstnId": { "ClrSysMmbId": { "MmbId": member.to_string() } } })
}

/// A reference as remittance information, in lines that fit even where its characters are escaped.
pub(super) fn remittance(reference: &str) -> Value {
    const LINE_CHARS_MAX: usize = 140;
    let characters = Vec::from_iter(printable(reference).chars());
    json!({ "Ustrd": Vec::from_iter(characters.chunks(LINE_CHARS_MAX).map(String::from_iter)) })
}

pub(super) fn too_large() -> Error {
    Error::other("ISO 20022 allows no amount so large")
}

pub(super) fn check_currency(currency: Currency) -> Result<()> {
    match currency.is_iso_4217() {
        true => Ok(()),
        false => Err(Error::other(format!(
            "ISO 4217 does not list {currency}, so its decimals are not known: `kestrel statement` gives minor units"
        ))),
    }
}
