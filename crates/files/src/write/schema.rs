//! Fits elements to their schema. A payer can put anything into its details, and its payee's message must still be valid.

use std::sync::LazyLock;

use foldhash::HashMap;
use jiff::civil::{Date, Time};
use serde_json::{Value, json};

use super::xml::{is_printable_ascii, readable};
use crate::details::Elements;

/// One element of a sequence or a choice.
struct Field {
    name: &'static str,
    former_name: Option<&'static str>,
    kind: &'static str,
    is_required: bool,
    count_max: usize,
}

enum Kind {
    Sequence(Vec<Field>),
    Choice(Vec<Field>),
    Codes(Vec<&'static str>),
}

static KINDS: LazyLock<HashMap<&str, Kind>> = LazyLock::new(|| {
    let lines = include_str!("schema.txt").lines().filter(|it| !it.starts_with('#'));
    let words = Vec::from_iter(lines.flat_map(str::split_whitespace));
    let starts = (1..words.len()).filter(|at| [":", "|", "="].contains(&words[*at]));
    let starts = Vec::from_iter(starts.map(|at| at - 1).chain([words.len()]));
    let kind = |bounds: &[usize]| {
        let (name, rest) = (words[bounds[0]], &words[bounds[0] + 2..bounds[1]]);
        let fields = || rest.iter().copied().map(Field::parse).collect();
        match words[bounds[0] + 1] {
            ":" => (name, Kind::Sequence(fields())),
            "|" => (name, Kind::Choice(fields())),
            _ => (name, Kind::Codes(rest.to_vec())),
        }
    };
    starts.windows(2).map(kind).collect()
});

impl Field {
    fn parse(word: &'static str) -> Self {
        let (names, rest) = word.split_once(':').expect("an element has a type");
        let (name, former_name) =
            names.split_once('/').map_or((names, None), |(a, b)| (a, Some(b)));
        let (kind, count_max) = match rest.split_once('*') {
            Some((kind, count)) => (kind, count.parse().unwrap_or(usize::MAX)),
            None => (rest.trim_end_matches('!'), 1),
        };
        Self { name, former_name, kind, is_required: rest.ends_with('!'), count_max }
    }
}

/// Keeps what the schema allows, in its order.
#[derive(Default)]
pub(super) struct Fitter {
    /// Whether it has left anything out, or changed a text.
    pub(super) has_lost: bool,
}

impl Fitter {
    /// What is valid of `value` as a `kind` of `schema.txt`. Part of a text would say something else, so none is cut.
    pub(super) fn fit(&mut self, kind: &str, value: Value) -> Option<Value> {
        let fitted = match (KINDS.get(kind), upgraded(kind, value)) {
            (Some(Kind::Sequence(fields)), Value::Object(it)) => {
                self.fit_all(fields, it, usize::MAX)
            }
            (Some(Kind::Choice(fields)), Value::Object(it)) => self.fit_all(fields, it, 1),
            (Some(Kind::Codes(codes)), Value::String(it)) => {
                codes.contains(&it.as_str()).then(|| it.into())
            }
            (None, Value::Object(it)) if kind == "Amount" => amount(&it),
            (None, Value::String(it)) => {
                let is_plain = is_printable_ascii(&it);
                let text = if is_plain { it } else { self.escaped(&it) };
                is_valid(kind, &text).then(|| text.into())
            }
            (_, Value::Null) => return None,
            _ => None,
        };
        self.has_lost |= fitted.is_none();
        fitted
    }

    fn escaped(&mut self, text: &str) -> String {
        let escaped = readable(text);
        self.has_lost |= escaped != text;
        escaped
    }

    fn fit_all(&mut self, fields: &[Field], given: Elements, max: usize) -> Option<Value> {
        // Few of the fields are given, so comparing names costs less than hashing each.
        let mut given = Vec::from_iter(given);
        let mut fitted = Elements::with_capacity(given.len());
        for field in fields {
            if fitted.len() == max {
                break;
            }
            let find = |name| given.iter().position(|(it, _)| it == name);
            let at = find(field.name).or_else(|| find(field.former_name?));
            let kept = at.and_then(|at| self.fit_field(field, given.swap_remove(at).1));
            match kept {
                Some(kept) => _ = fitted.insert(field.name.into(), kept),
                None if field.is_required => return None,
                None => {}
            }
        }
        self.has_lost |= given.iter().any(|(_, it)| !it.is_null());
        (!fitted.is_empty()).then(|| fitted.into())
    }

    fn fit_field(&mut self, field: &Field, value: Value) -> Option<Value> {
        let Value::Array(values) = value else { return self.fit(field.kind, value) };
        let mut kept = Vec::from_iter(values.into_iter().filter_map(|it| self.fit(field.kind, it)));
        self.has_lost |= kept.len() > field.count_max;
        kept.truncate(field.count_max);
        if kept.len() > 1 { Some(kept.into()) } else { kept.pop() }
    }
}

/// The value in the form that these versions give it.
fn upgraded(kind: &str, value: Value) -> Value {
    match (kind, value) {
        ("Someone", Value::Object(it)) if !it.contains_key("Pty") && !it.contains_key("Agt") => {
            json!({ "Pty": it })
        }
        ("AddressType", code @ Value::String(_)) => json!({ "Cd": code }),
        ("Iban" | "Bic", Value::String(it)) => it.replace(' ', "").to_ascii_uppercase().into(),
        (_, value) => value,
    }
}

fn amount(given: &Elements) -> Option<Value> {
    let (currency, sum) = (given.get("@Ccy")?.as_str()?, given.get("#text")?.as_str()?);
    (given.len() == 2 && is_valid("Currency", currency) && is_decimal(sum, 18, 5))
        .then(|| json!({ "@Ccy": currency, "#text": sum }))
}

fn is_valid(kind: &str, text: &str) -> bool {
    match kind {
        "Amount" => false,
        "Bic" => has_form(text, "XXXXAAXX") || has_form(text, "XXXXAAXXXXX"),
        "Country" => has_form(text, "AA"),
        "Currency" => has_form(text, "AAA"),
        "Date" => has_form(text, "9999-99-99") && text.parse().is_ok_and(|it: Date| it.year() > 0),
        "DateTime" => is_date_and_time(text).unwrap_or(false),
        "Iban" => {
            (5..=34).contains(&text.len())
                && has_form(text, &format!("AA99{}", "X".repeat(text.len() - 4)))
        }
        "Lei" => has_form(text, "XXXXXXXXXXXXXXXXXX99"),
        "Phone" => {
            text.strip_prefix('+').and_then(|it| it.split_once('-')).is_some_and(|(land, rest)| {
                let is_dialled = |it: u8| it.is_ascii_digit() || b"()+-".contains(&it);
                (1..=3).contains(&land.len())
                    && is_digits(land)
                    && (1..=30).contains(&rest.len())
                    && rest.bytes().all(is_dialled)
            })
        }
        "Rate" => is_decimal(text, 11, 10),
        length => {
            let length = length.parse().expect("the schema has no other type");
            (1..=length).contains(&text.chars().count())
        }
    }
}

/// In a `form`, `A` stands for a capital letter, `9` for a digit and `X` for either.
fn has_form(text: &str, form: &str) -> bool {
    let fits = |(it, of): (u8, u8)| match of {
        b'A' => it.is_ascii_uppercase(),
        b'9' => it.is_ascii_digit(),
        b'X' => it.is_ascii_uppercase() || it.is_ascii_digit(),
        _ => it == of,
    };
    text.len() == form.len() && text.bytes().zip(form.bytes()).all(fits)
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_digit())
}

fn is_decimal(text: &str, digits_max: usize, decimals_max: usize) -> bool {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = whole.trim_start_matches('0').len() + fraction.len();
    !whole.is_empty()
        && is_digits(whole)
        && is_digits(fraction)
        && digits <= digits_max
        && fraction.len() <= decimals_max
}

fn is_date_and_time(text: &str) -> Option<bool> {
    let (date, rest) = text.split_once('T')?;
    let (time, zone) = rest.split_at(rest.find(['Z', '+', '-']).unwrap_or(rest.len()));
    let (seconds, fraction) = time.split_once('.').unwrap_or((time, "0"));
    let is_zone = ["", "Z"].contains(&zone)
        || !zone.starts_with('Z')
            && has_form(&zone[1..], "99:99")
            && &zone[1..] <= "14:00"
            && &zone[4..] < "60";
    let is_time = has_form(seconds, "99:99:99")
        && seconds.parse::<Time>().is_ok()
        && !seconds.ends_with("60");
    Some(
        is_valid("Date", date) && is_time && !fraction.is_empty() && is_digits(fraction) && is_zone,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_type_that_the_schema_names_is_defined() {
        for kind in KINDS.values() {
            let (Kind::Sequence(fields) | Kind::Choice(fields)) = kind else { continue };
            for field in fields.iter().filter(|it| !KINDS.contains_key(it.kind)) {
                assert!(!is_valid(field.kind, ""), "{}", field.name);
            }
        }
    }

    #[test]
    fn only_what_is_valid_is_kept_and_a_loss_is_noted() {
        let lines = |count| json!({ "AdrLine": vec!["a"; count] });
        let sum = |text| json!({ "@Ccy": "EUR", "#text": text });
        for (kind, given, kept, has_lost) in [
            (
                "Party",
                json!({ "CtryOfRes": "DE", "Nm": "é".repeat(140) }),
                json!({ "Nm": "é".repeat(140), "CtryOfRes": "DE" }),
                false,
            ),
            (
                "Party",
                json!({ "Nm": "é".repeat(141), "CtryOfRes": "DE" }),
                json!({ "CtryOfRes": "DE" }),
                true,
            ),
            ("Party", json!({ "Nm": "a\u{1b}", "<b>": "c" }), json!({ "Nm": r"a\u001b" }), true),
            ("Party", json!({ "Nm": ["a", "b"] }), json!({ "Nm": "a" }), true),
            ("Party", json!({ "Nm": 7, "CtryOfRes": "de", "Id": [[]] }), Value::Null, true),
            ("35", json!(" "), json!(" "), false),
            ("Someone", json!({ "Nm": "a" }), json!({ "Pty": { "Nm": "a" } }), false),
            ("Institution", json!({ "BIC": "alphdeff" }), json!({ "BICFI": "ALPHDEFF" }), false),
            ("Address", lines(7), lines(7), false),
            ("Address", lines(8), lines(7), true),
            ("Code4", json!({ "Cd": "SALA", "Prtry": "a" }), json!({ "Cd": "SALA" }), true),
            ("Account", json!({ "Nm": "a" }), Value::Null, true),
            ("Amount", sum("1.50"), sum("1.50"), false),
            ("Amount", sum("-1"), Value::Null, true),
            ("Date", json!("2027-02-30"), Value::Null, true),
            (
                "DateTime",
                json!("2027-01-08T09:00:00.5+01:00"),
                json!("2027-01-08T09:00:00.5+01:00"),
                false,
            ),
            ("DateTime", json!("2027-01-08T09:00:00+é"), Value::Null, true),
            ("DateTime", json!("2027-01-08T09:00Z"), Value::Null, true),
            ("Phone", json!("+49-30(0)1"), json!("+49-30(0)1"), false),
        ] {
            let mut fitter = Fitter::default();
            let fitted = fitter.fit(kind, given.clone()).unwrap_or_default();
            assert_eq!(
                (fitted.to_string(), fitter.has_lost),
                (kept.to_string(), has_lost),
                "{given}"
            );
        }
    }
}
