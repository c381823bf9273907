//! Which of a pacs.002's transactions are accepted or rejected, by their own statuses or by their groups'.

use std::collections::HashMap;

use super::element::{Element, Result};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    Accepted,
    Rejected,
    Pending,
}

/// A transaction, its group if that is known, and what the message says of it.
pub(super) type Answer<'a> = (Element<'a>, Option<Element<'a>>, Verdict);

pub(super) fn read(message: Element<'_>) -> Result<Vec<Answer<'_>>> {
    message.all("TxInfAndSts").next().ok_or_else(|| message.lacks(&["TxInfAndSts"]))?;
    let (mut groups, mut positions) = (Vec::new(), HashMap::new());
    for group in message.all("OrgnlGrpInfAndSts") {
        check_subject(group)?;
        positions.entry(group.text_at(&["OrgnlMsgId"])?).or_insert(groups.len());
        groups.push((group, Vec::new()));
    }
    let mut answers = Vec::new();
    for transaction in message.all("TxInfAndSts") {
        check_is_of_transfer(transaction)?;
        let at = match transaction.text_at(&["OrgnlGrpInf", "OrgnlMsgId"])? {
            None => (groups.len() == 1).then_some(0),
            name => positions.get(&name).copied(),
        };
        let group = at.map(|at| groups[at].0);
        let of_group = group.map(|it| it.find(&["GrpSts"])).transpose()?.flatten();
        let status = transaction.find(&["TxSts"])?.or(of_group);
        let verdict = verdict(status.ok_or_else(|| transaction.lacks(&["TxSts"]))?)?;
        at.into_iter().for_each(|at| groups[at].1.push(verdict));
        answers.push((transaction, group, verdict));
    }
    groups.iter().try_for_each(|(group, listed)| check_group(*group, listed))?;
    Ok(answers)
}

fn verdict(status: Element<'_>) -> Result<Verdict> {
    match &*status.text() {
        "ACCP" | "ACTC" | "ACSP" | "ACSC" | "ACCC" | "ACWP" => Ok(Verdict::Accepted),
        "RJCT" => Ok(Verdict::Rejected),
        "PDNG" | "RCVD" => Ok(Verdict::Pending),
        other => Err(status.error(format_args!("is `{other}`, which neither accepts nor rejects"))),
    }
}

pub(super) fn check_is_of_transfer(transaction: Element<'_>) -> Result<()> {
    transaction.find(&["OrgnlGrpInf"])?.map_or(Ok(()), check_subject)
}

/// The status of a return, a recall, an enquiry or a cover repeats the ids of a payment, but is no answer to its offer.
pub(super) fn check_subject(group: Element<'_>) -> Result<()> {
    let is_other = |name: &Element<'_>| {
        let name = name.text().to_lowercase();
        ["pacs.", "camt."].iter().any(|it| name.contains(it)) && !name.contains("pacs.008")
    };
    group.find(&["OrgnlMsgNmId"])?.filter(is_other).map_or(Ok(()), |name| {
        Err(name.error(format_args!(
            "is {}, but only a credit transfer can be answered, recalled or asked about",
            name.text()
        )))
    })
}

/// The ledger does not know which offers made up a message, so a group's status reaches only those that are listed.
fn check_group(group: Element<'_>, listed: &[Verdict]) -> Result<()> {
    let Some(status) = group.find(&["GrpSts"])? else { return Ok(()) };
    let verdict = if status.text() == "PART" { Verdict::Accepted } else { verdict(status)? };
    let count =
        group.find(&["OrgnlNbOfTxs"])?.map(|it| it.parse(str::parse::<usize>)).transpose()?;
    let are_all_listed = verdict == Verdict::Accepted && count == Some(listed.len());
    let covers_others = !listed.contains(&verdict) && !are_all_listed || count > Some(listed.len());
    if verdict != Verdict::Pending && covers_others {
        Err(status.error(format_args!(
            "is {} for transactions that are not listed: give each a TxInfAndSts that names its group",
            status.text()
        )))
    } else if verdict == Verdict::Rejected && listed.contains(&Verdict::Accepted) {
        Err(status.error("is RJCT, but a transaction of that group is accepted"))
    } else {
        Ok(())
    }
}
