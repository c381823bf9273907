//! What a spreadsheet makes of text that it takes for a number or a date.

const PADDED_DIGITS_MAX: usize = 20;
/// A spreadsheet turns the later digits of a number into zeros.
const EXACT_DIGITS: usize = 15;
const MONTHS: &str =
    "january february march april may june july august september october november december";
/// Each month in English, German, French, Spanish, Italian, Portuguese, Dutch, Scandinavian and Polish.
const MONTHS_ABROAD: [&str; 12] = [
    "january jänner janvier enero gennaio janeiro januari styczeń",
    "february février fevrier febrero febbraio fevereiro februari luty",
    "march märz maerz mrz mars marzo março maart mrt marts marzec",
    "aprile avril abril kwiecień",
    "mayo maio maggio mei maj",
    "june juni juin junio giugno junho czerwiec",
    "july juli juillet julio luglio julho lipiec",
    "augustus août aout agosto augusti sierpień",
    "september septembre septiembre settembre setembro wrzesień",
    "october oktober octobre octubre ottobre outubro październik",
    "november novembre noviembre novembro listopad",
    "december dezember décembre diciembre dicembre dezembro desember grudzień",
];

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
    let lower = text.to_lowercase();
    let words =
        Vec::from_iter(lower.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty()));
    let numbers = text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
    let numbers = Vec::from_iter(numbers.map(|it| it.trim_start_matches('0'))).join("\0");
    if let [word] = words[..]
        && word.chars().count() >= 3
        && let Some(month) =
            MONTHS_ABROAD.iter().position(|it| it.split(' ').any(|name| name.starts_with(word)))
    {
        Some(format!("{month}\0{numbers}"))
    } else if !text.is_ascii() || text.contains('?') {
        let words = text
            .split_inclusive(|it: char| it.is_ascii() && !it.is_ascii_alphabetic() && it != '?');
        Some(words.map(without_accented_letters).collect())
    } else {
        (!survives(text) && !words.is_empty()).then(|| format!("{}\0{numbers}", words.concat()))
    }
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
        for (was, saved) in
            [("JAN-27", "Jan-27"), ("Sept-1", "01-Sep"), ("MÄR-27", "Mrz 27"), ("true", "TRUE")]
        {
            assert_eq!(outline(saved).unwrap(), outline(was).unwrap(), "{saved}");
        }
        for (one, other) in
            [("juin-27", "juil-27"), ("Zoë-1", "Zoë-2"), ("май-1", "март-1"), ("A一月", "A二月")]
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
