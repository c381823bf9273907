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
    fn only_plain_words_and_short_numbers_survive() {
        for text in ["a", "e", "E1", "INV-007", "rent-jan-27", "123"] {
            assert!(survives(text), "{text}");
        }
        for text in ["JAN-27", "1-Sept", "true", "12E3", "9 am", "007", "2027.10", "Müller-1"] {
            assert!(!survives(text), "{text}");
        }
    }
}
