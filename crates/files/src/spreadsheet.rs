//! What a spreadsheet makes of text that it takes for a number or a date.

const PADDED_DIGITS_MAX: usize = 20;
/// A spreadsheet turns the later digits of a number into zeros.
const EXACT_DIGITS: usize = 15;
const MONTHS: &str =
    "january february march april may june july august september october november december";

/// Whether `text` stays the same in every spreadsheet and encoding.
pub(crate) fn survives(text: &str) -> bool {
    let lower = text.to_ascii_lowercase();
    let mut words = lower.split(|it: char| !it.is_ascii_alphabetic()).filter(|it| !it.is_empty());
    let is_of_a_value = |word: &str| {
        ["true", "false"].contains(&word)
            || word.len() >= 3 && MONTHS.split(' ').any(|month| month.starts_with(word))
            || ["e", "am", "pm"].contains(&word) && !lower.starts_with(word)
    };
    text.is_ascii() && !words.all(is_of_a_value)
        || text.parse::<u32>().is_ok_and(|number| number.to_string() == text)
}

/// What is left of `text` however it is saved, if a spreadsheet or an encoding may change its letters. Claims are named
/// by this, so it must never change.
pub(crate) fn outline(text: &str) -> Option<String> {
    if !text.is_ascii() || text.contains('?') {
        let words = text
            .split_inclusive(|it: char| it.is_ascii() && !it.is_ascii_alphabetic() && it != '?');
        return Some(words.map(without_accented_letters).collect());
    } else if survives(text) {
        return None;
    }
    // A date keeps the start of its month's name, and the values of its numbers.
    let words = text.split(|it: char| !it.is_ascii_alphabetic());
    let letters = String::from_iter(words.flat_map(|it| it.chars().take(3))).to_ascii_lowercase();
    let numbers = text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
    let numbers = Vec::from_iter(numbers.map(|it| it.trim_start_matches('0')));
    (!letters.is_empty()).then(|| format!("{letters}\0{}", numbers.join("\0")))
}

/// Drops a Latin word's accented letters, and what another encoding makes of them. Other words would vanish, so they
/// are kept.
fn without_accented_letters(word: &str) -> String {
    let mut kept = String::new();
    let mut letters = word.chars().peekable();
    while let Some(letter) = letters.next() {
        if !matches!(letter, '?' | '\u{80}'..='\u{36f}' | '\u{1e00}'..='\u{21ff}' | '\u{fffd}')
            && !matches!(letters.peek(), Some('\u{300}'..='\u{36f}'))
        {
            kept.push(letter);
        }
    }
    if kept.contains(|it: char| it.is_ascii_alphabetic()) { kept } else { word.into() }
}

/// The likeliest texts that a spreadsheet saves as `text`.
pub(crate) fn former_spellings(text: &str) -> Vec<String> {
    let parts = Vec::from_iter(text.split(['.', ',', '/', '-']));
    let Ok(numbers) = parts.iter().map(|it| it.parse()).collect::<Result<Vec<u64>, _>>() else {
        return Vec::new();
    };
    let mut former = Vec::new();
    match numbers[..] {
        [number] => {
            let digits = number.to_string().len();
            former.extend((digits..=PADDED_DIGITS_MAX).map(|width| format!("{number:0width$}")));
            if digits == EXACT_DIGITS + 1 && text.ends_with('0') {
                former.extend((1..10).map(|last| (number + last).to_string()));
            }
        }
        [_, _] if text.contains(['.', ',']) => {
            former.extend(["0", "00", "000"].map(|zeros| format!("{text}{zeros}")));
        }
        [first, second, year] if parts[2].len() == 4 => {
            former.push(format!("{year}-{first:02}-{second:02}"));
            former.push(format!("{year}-{second:02}-{first:02}"));
        }
        _ => {}
    }
    former.dedup();
    former.retain(|it| it != text);
    former
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outline_outlasts_saving_and_tells_other_ids_apart() {
        for saved in ["MŸller-1", "MÃ¼ller-1", "M?ller-1", "Mu\u{308}ller-1", "M\u{81}ller-1"] {
            assert_eq!(outline(saved).unwrap(), outline("Müller-1").unwrap(), "{saved}");
        }
        for (was, saved) in [("JAN-27", "Jan-27"), ("Sept-1", "01-Sep"), ("true", "TRUE")] {
            assert_eq!(outline(saved).unwrap(), outline(was).unwrap(), "{saved}");
        }
        for (one, other) in
            [("JAN-27", "JUN-27"), ("Zoë-1", "Zoë-2"), ("май-1", "март-1"), ("A一月", "A二月")]
        {
            assert_ne!(outline(one), outline(other), "{one}");
        }
    }

    #[test]
    fn only_plain_words_and_short_numbers_survive() {
        for text in ["a", "e", "E1", "INV-007", "rent-jan-27", "123"] {
            assert!(survives(text), "{text}");
        }
        for text in ["JAN-27", "1-Sept", "true", "12E3", "9 am", "007", "2027.10", "Müller-1"] {
            assert!(!survives(text), "{text}");
        }
    }
}
