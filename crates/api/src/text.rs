//! Makes text that another member chose safe to show.

use std::fmt::Write;

/// Writes as `\uXXXX` each character that would command a terminal or reorder the text around it,
/// save for line feeds. JSON stays JSON, with the same meaning.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_layout = matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if is_layout || (character.is_control() && character != '\n') {
            write!(escaped, "\\u{:04x}", u32::from(character)).expect("it writes to memory");
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// A cell of CSV that no spreadsheet runs and no terminal obeys.
///
/// A spreadsheet may split cells at semicolons whatever the quotes say, and may trim them. So a
/// formula is disarmed, by a `'` in front, wherever a cell could begin.
pub fn inert_cell(text: &str) -> String {
    let escaped = escape_controls(&text.replace('\\', r"\\")).replace('\n', r"\u000a");
    let (mut cell, mut may_begin) = (String::with_capacity(escaped.len()), true);
    for character in escaped.chars() {
        if may_begin && "=+-@＝＋－＠'".contains(character) {
            cell.push('\'');
        }
        cell.push(character);
        let is_trimmed = character.is_whitespace() || "\"\u{feff}\u{200b}".contains(character);
        may_begin = ",;|".contains(character) || (may_begin && is_trimmed);
    }
    cell
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_holds_no_formula_and_no_control_character() {
        for (reference, cell) in [
            ("INV-2027/1 a=b für Zoë", "INV-2027/1 a=b für Zoë"),
            ("=1+1", "'=1+1"),
            ("'=1+1", "''=1+1"),
            (" \u{a0}@SUM(A1)", " \u{a0}'@SUM(A1)"),
            ("＝1", "'＝1"),
            ("x;=1;\"-2", "x;'=1;\"'-2"),
            ("x\n=1\t=2\r", r"x\u000a=1\u0009=2\u000d"),
            ("\u{1b}]0;x\u{7}\u{9b}2J\u{202e}", r"\u001b]0;x\u0007\u009b2J\u202e"),
            (r"\u001b", r"\\u001b"),
        ] {
            assert_eq!(inert_cell(reference), cell);
        }
    }

    #[test]
    fn escaped_json_means_the_same() {
        let value = serde_json::json!(["\u{1b}\u{7f}\u{9b}\u{202e}\\\n"]);
        let escaped = escape_controls(&format!("{value:#}"));
        assert!(escaped.is_ascii() && !escaped.contains('\u{7f}'));
        assert_eq!(serde_json::from_str::<serde_json::Value>(&escaped).unwrap(), value);
    }
}
