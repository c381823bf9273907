//! Puts one transaction of a message together from a payment's details and from what the ledger knows.

use std::io::{Error, Result, Write};

use kestrel_types::{AccountId, Amount, Currency, Details, MemberId, PaymentId, Reason, ReturnOf};
use serde_json::{Value, json};

use super::{
    incoming::UNKNOWN,
    originals::Earlier,
    schema::Fitter,
    xml::{Xml, printable, readable, uetr},
};
use crate::{
    Directory, Names, Original,
    details::{self, Elements},
    directory::{MEMBER_SCHEME, Party},
    labels::{label, transaction_id},
    read::NO_REASON,
};

/// The most characters in a line of remittance text.
pub(super) const LINE_CHARS_MAX: usize = 140;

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

    /// Likewise for an identifier, of which the `label` is what an answer may repeat.
    pub(super) fn relabel(&mut self, path: &[&str], label: Option<String>) -> Value {
        let (stated, label) = (self.take(path), Value::from(label));
        self.note_loss(!stated.is_null() && stated != label && stated != UNKNOWN);
        label
    }

    pub(super) fn lacks(&self, path: &[&str]) -> bool {
        self.peek(path).is_null()
    }

    pub(super) fn peek(&self, path: &[&str]) -> &Value {
        let first = self.elements.get(path[0]).unwrap_or(&Value::Null);
        path[1..].iter().fold(first, |parent, name| &parent[name])
    }

    /// The elements by which a return or a notice names the payment `id`. With that payment they are those that the
    /// reader knows. Without, they are the sender's word, less any `TxId` of another payment, and less the message,
    /// since the two banks know different ones.
    pub(super) fn original(&mut self, id: PaymentId, earlier: Option<&Earlier>) -> Value {
        self.take(&["OrgnlGrpInf"]);
        if let Some(Earlier { known, .. }) = earlier {
            for path in [&["OrgnlIntrBkSttlmAmt"][..], &["OrgnlTxRef", "IntrBkSttlmAmt"]] {
                let is_true =
                    |money| Original { money: Some(money), reference: None }.check(known).is_ok();
                if !self.lacks(path) && !money(self.peek(path)).is_some_and(is_true) {
                    self.overrule(path, Value::Null);
                }
            }
        }
        let names = earlier.map(|it| it.known.labels.names.clone()).unwrap_or_else(|| {
            let stated = |name| self.peek(&[name]).as_str().and_then(label);
            Names {
                instruction: stated("OrgnlInstrId"),
                end_to_end: stated("OrgnlEndToEndId"),
                transaction: transaction_id(self.peek(&["OrgnlTxId"]), Some(id)),
            }
        });
        let group = |id| json!({ "OrgnlMsgId": id, "OrgnlMsgNmId": "pacs.008" });
        json!({
            "OrgnlGrpInf": earlier.and_then(|it| it.message_id.as_ref()).map(group),
            "OrgnlInstrId": self.relabel(&["OrgnlInstrId"], names.instruction),
            "OrgnlEndToEndId": self.relabel(&["OrgnlEndToEndId"], names.end_to_end),
            "OrgnlTxId": self.relabel(&["OrgnlTxId"], names.transaction),
            "OrgnlUETR": self.overrule(&["OrgnlUETR"], uetr(id).into()),
        })
    }

    /// A party's `stated` agent and account, less what the reader's directory gives to another member or account than
    /// the ledger's. The reader would else answer another member's offer, or credit a customer who was not paid.
    pub(super) fn party(
        &mut self,
        stated: [Value; 2],
        (member, account): (Option<MemberId>, AccountId),
        directory: &Directory,
    ) -> [Option<Value>; 2] {
        let ([agent, own], member) = (stated, member.or(directory.holder(account)));
        let (mut agent, mut own) = (self.fit("Agent", agent), self.fit("Account", own));
        let is_anothers = |it: &mut Value| {
            member.is_some_and(|member| members_named(it, directory).any(|named| named != member))
        };
        let false_agent = agent.take_if(is_anothers);
        let is_another = |it: &mut Value| match account_named(it, agent.as_ref(), directory) {
            Some(named) if named == account => false,
            // Each bank has its own directory. A payer pays the settlement account for any customer whom its own lacks.
            named if directory.is_settlement(account) => {
                named.is_some_and(|it| directory.holder(it) != directory.holder(account))
            }
            Some(_) => true,
            // An account with an IBAN of its own stands for no other customer.
            None => directory.iban(account).is_some(),
        };
        self.note_loss(own.take_if(is_another).or(false_agent).is_some());
        [agent, own]
    }

    /// An `agent` that names no other member, in a form from which an answer's reader learns the `payer`. A bank that
    /// the directory does not list keeps its name, for screening, and gets the payer's id beside it.
    pub(super) fn leading_to(
        &mut self,
        mut agent: Value,
        payer: MemberId,
        directory: &Directory,
    ) -> Value {
        let bank = &agent["FinInstnId"];
        let is_shown = match bank["BICFI"].as_str() {
            Some(bic) => directory.member(bic) == Ok(Some(payer)),
            None => bank["ClrSysMmbId"] == json!({ "MmbId": payer.to_string() }),
        };
        if !is_shown || is_member_scheme(&bank["Othr"]) {
            let id = json!({ "Id": payer.to_string(), "SchmeNm": { "Prtry": MEMBER_SCHEME } });
            let stated = std::mem::replace(&mut agent["FinInstnId"]["Othr"], id);
            self.note_loss(!stated.is_null() && stated["Id"] != UNKNOWN);
        }
        agent
    }

    /// Makes the agent at this path, if there is one, lead to the `payer`.
    pub(super) fn correct_payer(
        &mut self,
        [parent, name]: [&str; 2],
        payer: MemberId,
        directory: &Directory,
    ) {
        if self.elements.get(parent).is_some_and(Value::is_array) {
            self.take(&[parent]);
            self.note_loss(true);
        } else if !self.lacks(&[parent, name]) {
            let stated = self.elements[parent][name].take();
            self.elements[parent][name] = self.agent_of(stated, payer, directory);
        }
    }

    pub(super) fn note_loss(&mut self, has_lost: bool) {
        self.fitter.has_lost |= has_lost;
    }

    /// The reason of a return, with what the details say of it.
    pub(super) fn reason(&mut self, of: ReturnOf) -> Value {
        let (code, stated) = (of.reason.to_string(), self.peek(&["RtrRsnInf", "Rsn"]));
        // The ledger takes only the standard's own codes from a message, and else has none.
        let code = match stated["Prtry"].as_str().filter(|_| code == NO_REASON) {
            Some(own) if label(own).is_some() => json!({ "Prtry": own }),
            _ => json!({ "Cd": code }),
        };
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

    /// The `stated` agent, [leading to](Self::leading_to) the payer. If it names another member, the payer by its id.
    pub(super) fn agent_of(
        &mut self,
        stated: Value,
        payer: MemberId,
        directory: &Directory,
    ) -> Value {
        let mut stated = self.fit("Agent", stated);
        let is_anothers = |it: &mut Value| members_named(it, directory).any(|it| it != payer);
        self.note_loss(stated.take_if(is_anothers).is_some());
        stated.map_or_else(|| agent(payer), |it| self.leading_to(it, payer, directory))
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

/// Each member that an agent may be taken for. A reader trims every text, and passes over an element that has none.
pub(super) fn members_named(
    agent: &Value,
    directory: &Directory,
) -> impl Iterator<Item = MemberId> + use<> {
    let (bank, number) = (&agent["FinInstnId"], &agent["FinInstnId"]["ClrSysMmbId"]);
    let listed = bank["BICFI"].as_str().and_then(|bic| directory.member(bic).ok()?);
    let has_scheme = ["Cd", "Prtry"].iter().any(|it| !trimmed(&number["ClrSysId"][it]).is_empty());
    let numbered = trimmed(&number["MmbId"]).parse().ok().filter(|_| !has_scheme);
    let other =
        trimmed(&bank["Othr"]["Id"]).parse().ok().filter(|_| is_member_scheme(&bank["Othr"]));
    [listed.or(numbered), other].into_iter().flatten()
}

fn is_member_scheme(other: &Value) -> bool {
    trimmed(&other["SchmeNm"]["Prtry"]) == MEMBER_SCHEME
}

fn trimmed(text: &Value) -> &str {
    text.as_str().unwrap_or_default().trim()
}

/// The ledger's account that the directory has for this very customer.
fn account_named(
    account: &Value,
    agent: Option<&Value>,
    directory: &Directory,
) -> Option<AccountId> {
    let (iban, number) =
        (account["Id"]["IBAN"].as_str(), account["Id"]["Othr"]["Id"].as_str().map(str::trim));
    let bic = agent.and_then(|it| it["FinInstnId"]["BICFI"].as_str());
    let resolve = |bic| directory.resolve(&Party { iban, number, bic, member: None }).ok();
    let resolved = resolve(bic).or_else(|| iban.and_then(|_| resolve(None)))?;
    let is_named = !resolved.is_pooled || resolved.name == resolved.account.to_string();
    is_named.then_some(resolved.account)
}

fn money(stated: &Value) -> Option<(Amount, Currency)> {
    let currency = Currency::from_iso_4217(stated["@Ccy"].as_str()?)?;
    Some((currency.parse_amount(stated["#text"].as_str()?).ok()?, currency))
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
    let characters = Vec::from_iter(readable(reference).chars());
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
