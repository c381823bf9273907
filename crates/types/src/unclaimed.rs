//! Instructions whose senders may have claimed none of their [aliases](Subject).
//!
//! Earlier releases claim none, and neither does a client of the member's own. So a gateway looks for the instruction
//! under its other ids, and from rules 5 on the ledger uses up a *second id* that all ways have in common.

use crate::{
    AccountId, Amount, Batch, ClientId, FILE_CLIENT, MemberId, NoticeKind, Operation, PaymentId,
    Request, RulesVersion, Subject, Transfer, UNCLAIMING_CLIENT,
};

/// Longer texts are passed over, which bounds the work. ISO 20022 allows 35 characters.
const TEXT_BYTES_MAX: usize = 256;

/// What a request shows of the program that has sent it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Way {
    /// The connector or `file send` of release 0.4.0.
    Release04,
    /// It has client 0 and states its currency, as `file send` did before then, and as any program may.
    Stated,
    /// Any other.
    Plain,
}

/// A member's payment, return or recall with an id, from any sender but this release's connector and `file send`.
#[derive(Clone, Copy, Debug)]
pub struct Unclaimed<'a> {
    /// Who has sent it.
    pub member: MemberId,
    /// And how.
    pub way: Way,
    /// What it is.
    pub subject: Subject,
    /// Its own id.
    pub id: PaymentId,
    /// Whether it has a sequence number too, as a logbook's payments do.
    pub is_numbered: bool,
    /// The whole of it.
    pub operation: &'a Operation,
}

/// Why a batch's instructions may have been sent under other ids, apart from being returns or recalls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspicion {
    /// An id may be the hash of a text.
    BareHash,
    /// An earlier release's connector or `file send` may have sent it.
    OldFiles,
}

impl Batch {
    /// The id that the request `at` this position uses up besides its own, from rules 5 on.
    ///
    /// That of a claim is the [pair](PaymentId::paired_with) of its id and its instruction's, so two ways cannot claim
    /// each other's. That of an instruction is the one alias that every way can derive.
    #[inline(always)]
    pub fn second_id(&self, at: usize) -> Option<PaymentId> {
        let request = &self.requests[at];
        let may_have_one = match request.operation.inner() {
            Operation::Transfer(it) => it.amount == Amount(0),
            Operation::Return(_) | Operation::Notify(_) => true,
            _ => false,
        };
        (may_have_one || self.client.number == UNCLAIMING_CLIENT)
            .then(|| second_id(self.client, request))
            .flatten()
    }

    /// Whether an earlier release's connector or `file send` may have sent any of it.
    pub fn may_be_of_old_files(&self) -> bool {
        let is_old = |it: &Request| {
            Unclaimed::of(self.client, it)
                .is_some_and(|it| it.way != Way::Plain || it.claim_of_text().is_some())
        };
        match self.client.number {
            0 => self.requests.iter().any(is_old),
            number => number == UNCLAIMING_CLIENT,
        }
    }

    /// The stronger, if both apply.
    pub fn suspicion(&self) -> Option<Suspicion> {
        let is_hash = |it: &Request| {
            it.number().is_none() && it.operation.payment_id().is_some_and(PaymentId::is_from_name)
        };
        match self.client.number {
            UNCLAIMING_CLIENT => Some(Suspicion::OldFiles),
            FILE_CLIENT => None,
            _ if !self.requests.iter().any(is_hash) => None,
            _ if self.may_be_of_old_files() => Some(Suspicion::OldFiles),
            _ => Some(Suspicion::BareHash),
        }
    }
}

#[cold]
fn second_id(client: ClientId, request: &Request) -> Option<PaymentId> {
    let own = request.operation.payment_id().filter(|_| client.member != MemberId::OPERATOR)?;
    if let Some(claimed_for) = Subject::claimed_for(&request.operation) {
        return Some(own.paired_with(claimed_for));
    }
    let it = Unclaimed::of(client, request)?;
    let bare = it.name().map_or(own, |name| Subject::bare_id(&name));
    let common = match it.subject {
        Subject::Payment => bare,
        subject => subject.message_id(&bare.to_string()),
    };
    (common != own).then_some(common)
}

impl<'a> Unclaimed<'a> {
    /// The request, if it is one. A [claim](Self::is_claim) passes for a payment.
    #[inline]
    pub fn of(client: ClientId, request: &'a Request) -> Option<Self> {
        let (member, operation) = (client.member, &request.operation);
        let id = operation.payment_id().filter(|_| member != MemberId::OPERATOR)?;
        let is_numbered = request.number().is_some();
        let way = match client.number {
            FILE_CLIENT => return None,
            UNCLAIMING_CLIENT if !is_numbered => Way::Release04,
            0 if !is_numbered && operation.stated_currency().is_some() => Way::Stated,
            _ => Way::Plain,
        };
        Some(Self { member, way, subject: Subject::of(operation)?, id, is_numbered, operation })
    }

    /// Whether it is a transfer of nothing, which only takes its id.
    #[inline]
    pub fn is_claim(&self) -> bool {
        matches!(
            self.operation.transfers(),
            [Transfer { from: AccountId(0), amount: Amount(0), .. }]
        )
    }

    /// Its name, if release 0.4.0 has put that in its details.
    pub fn name(&self) -> Option<String> {
        let details = self.operation.details().filter(|_| self.way == Way::Release04)?;
        let details =
            str::from_utf8(details).ok().filter(|it| it.starts_with(r#"{"$iso20022":1,"#))?;
        let after = |key| take_text(&mut details.split_once(key)?.1);
        let name = match self.subject {
            Subject::Payment => transaction_id(details)?,
            Subject::Return(_) => after(r#""RtrId":"#)?,
            Subject::Notice(NoticeKind::Recall, _) => after(r#""CxlId":"#)?,
            Subject::Notice(..) => after(r#""CxlStsId":"#)?,
        };
        // CSV may hold such details too, under an id that has nothing to do with them.
        let is_own = self.subject.message_id(&name) == self.id
            || self.subject == Subject::Payment
                && uetr(details) == Some(self.id)
                && name.parse::<PaymentId>().is_err();
        (is_own && name != "NOTPROVIDED").then_some(name)
    }

    /// The other ids that can be derived from its name, or else from its id as a UUID.
    pub fn aliases(&self) -> Vec<PaymentId> {
        let mut ids = match (self.name(), self.subject) {
            (None, Subject::Payment) => Vec::new(),
            (None, subject) => subject.ids(&self.id.to_string()),
            // Release 0.4.0 has claimed the id that the text has in a message.
            (Some(name), Subject::Payment) => vec![Subject::bare_id(&name)],
            (Some(name), subject) => subject.ids(&name),
        };
        ids.retain(|it| *it != self.id);
        ids
    }

    /// The id of the claim that releases 0.3.0 and 0.4.0 make before a payment under a `TxId`.
    pub fn transaction_claim(&self) -> Option<PaymentId> {
        let [Transfer { from, to, amount, reference }] = self.operation.transfers() else {
            return None;
        };
        let paid = format!("{} {} {}", self.id, amount.0, self.operation.stated_currency()?);
        let parties = match self.subject {
            Subject::Payment => {
                format!("{from}\0{to}\0{}", reference.as_deref().unwrap_or_default())
            }
            _ => String::new(),
        };
        Some(PaymentId::from_name(&format!("claim\0{paid}\0{parties}")))
    }

    /// If it is [such a claim](Self::transaction_claim), its id. If it claims the `TxId` beside a UETR, that UETR.
    #[inline]
    pub fn claim_of_text(&self) -> Option<PaymentId> {
        let claim = self.operation.transfers().first().filter(|_| self.is_claim())?;
        match claim.reference.as_deref()?.split_once(' ')? {
            ("transaction", _) => Some(self.id),
            ("uetr", uetr) => uetr.parse().ok(),
            _ => None,
        }
    }

    /// Whether it may be under a text although no [claim](Self::transaction_claim) says so. JSON made none, and had no
    /// details before rules 4. Release 0.2.0 made none at all.
    pub fn needs_no_claim(&self, rules: RulesVersion) -> bool {
        let first_sure =
            if self.way == Way::Release04 { RulesVersion::V4 } else { RulesVersion::V3 };
        self.id.is_from_name() && rules < first_sure
    }
}

/// The `TxId` of the first `PmtId` in canonical JSON, which has no white space. A key cannot occur inside a text, where
/// every quotation mark is escaped.
fn transaction_id(details: &str) -> Option<String> {
    let (_, mut rest) = details.split_once(r#""PmtId":{"#)?;
    loop {
        let key = take_text(&mut rest)?;
        rest = rest.strip_prefix(':')?;
        let value = take_text(&mut rest)?;
        if key == "TxId" {
            return Some(value);
        }
        rest = rest.strip_prefix(',')?;
    }
}

fn uetr(details: &str) -> Option<PaymentId> {
    take_text(&mut details.split_once(r#""UETR":"#)?.1)?.parse().ok()
}

/// Takes a JSON string, unless it is long or has a control character other than a tab or a line break.
fn take_text(json: &mut &str) -> Option<String> {
    let (mut chars, mut text) = (json.strip_prefix('"')?.chars(), String::new());
    while text.len() <= TEXT_BYTES_MAX {
        text.push(match chars.next()? {
            '"' => {
                *json = chars.as_str();
                return Some(text);
            }
            '\\' => match chars.next()? {
                plain @ ('"' | '\\') => plain,
                't' => '\t',
                'n' => '\n',
                'r' => '\r',
                _ => return None,
            },
            other => other,
        });
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_text_of_the_first_payment_id_counts() {
        let long = format!(r#""PmtId":{{"TxId":"{}"}}"#, "x".repeat(TEXT_BYTES_MAX + 1));
        for (details, text) in [
            (r#""PmtId":{"TxId":"A-1"}"#, Some("A-1")),
            (r#""PmtId":{"EndToEndId":"}\"TxId\":\"B\"","TxId":"é\"\\\t"}"#, Some("é\"\\\t")),
            (r#""Dbtr":{"Nm":"\"PmtId\":{"},"PmtId":{"TxId":"C","UETR":"u"}"#, Some("C")),
            (r#""PmtId":{"EndToEndId":"E"},"SplmtryData":{"PmtId":{"TxId":"D"}}"#, None),
            (r#""PmtId":{"TxId":["F","G"]}"#, None),
            (r#""PmtId":{"TxId":"H"#, None),
            (&long, None),
        ] {
            assert_eq!(transaction_id(details).as_deref(), text, "{details}");
        }
    }
}
