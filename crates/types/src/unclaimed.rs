//! The alias that the connector and `file send` of release 0.4.0 leave unclaimed.
//!
//! A sender that has only the hash of an instruction's text cannot derive the id that those give it. They put the text
//! in the details, so the ledger is the one place that sees both. From rules 5 on it uses the alias up with the id.

use crate::{Batch, MemberId, NoticeKind, PaymentId, Subject, UNCLAIMING_CLIENT};

/// Longer texts are passed over, which bounds the work. ISO 20022 allows 35 characters.
const TEXT_BYTES_MAX: usize = 256;

impl Batch {
    /// If release 0.4.0 has sent the request `at` this position under a text, the id by which a sender that has only
    /// that text's hash sends or claims the same instruction.
    #[inline(always)]
    pub fn unclaimed_alias(&self, at: usize) -> Option<PaymentId> {
        (self.client.number == UNCLAIMING_CLIENT).then(|| self.alias_in_details(at)).flatten()
    }

    #[cold]
    fn alias_in_details(&self, at: usize) -> Option<PaymentId> {
        let request = Some(&self.requests[at]).filter(|it| it.number().is_none())?;
        let operation = &request.operation;
        let own = operation.payment_id().filter(|_| self.client.member != MemberId::OPERATOR)?;
        let (subject, details) = (Subject::of(operation)?, operation.details()?);
        let details =
            str::from_utf8(details).ok().filter(|it| it.starts_with(r#"{"$iso20022":1,"#))?;
        let text = match subject {
            Subject::Payment => transaction_id(details)?,
            Subject::Return(_) => take_text(&mut details.split_once(r#""RtrId":"#)?.1)?,
            Subject::Notice(NoticeKind::Recall, _) => {
                take_text(&mut details.split_once(r#""CxlId":"#)?.1)?
            }
            Subject::Notice(..) => take_text(&mut details.split_once(r#""CxlStsId":"#)?.1)?,
        };
        if text == "NOTPROVIDED" || text.parse::<PaymentId>().is_ok() {
            return None;
        }
        match subject {
            // Its own id may be a UETR.
            Subject::Payment => Some(PaymentId::from_name(&text)).filter(|it| *it != own),
            _ => (subject.message_id(&text) == own).then(|| subject.alias_of_hash(&text)),
        }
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
