//! Angles as people write them: decimal degrees, or sexagesimal.

use kahn_process::prelude::*;

const DEGREE_MARKS: &str = "d°º";
const OTHER_MARKS: &str = "hms:'\"′″’”";

/// A number of degrees, or text such as `"05:34:31.9"`, `"5h34m31.9s"`, `"-0° 30′"` or `"26 42 S"`.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "expected degrees, or text such as \"-26:42:11.9\"")]
pub enum Angle {
    Degrees(f64),
    Text(String),
}

impl Angle {
    /// In degrees. Sexagesimal text is in hours, unless it is marked as degrees.
    pub fn right_ascension(&self) -> Result<f64> {
        self.checked("ra", 360.0, "", true)
    }

    /// In degrees, up to `most` either way. `sides` has the letters that stand for plus and minus.
    pub fn degrees(&self, key: &str, most: f64, sides: &str) -> Result<f64> {
        self.checked(key, most, sides, false)
    }

    fn checked(&self, key: &str, most: f64, sides: &str, may_be_hours: bool) -> Result<f64> {
        let (degrees, shown) = match self {
            Self::Degrees(degrees) => (Some(*degrees), degrees.to_string()),
            Self::Text(text) => (parse(text.trim(), sides, may_be_hours), format!("{text:.40?}")),
        };
        let example =
            if may_be_hours { "hours such as \"05:34:31.9\"" } else { "text such as \"-26:42:11.9\"" };
        degrees.filter(|degrees| degrees.abs() <= most).with_context(|| {
            format!("`{key}` is in degrees, from -{most} to {most}, or {example}, not {shown}")
        })
    }
}

fn parse(text: &str, sides: &str, may_be_hours: bool) -> Option<f64> {
    let side = sides.chars().enumerate().find_map(|(index, letter)| {
        Some((text.strip_suffix(letter).or(text.strip_prefix(letter))?, index == 1))
    });
    let (text, is_negative) = side.unwrap_or_else(|| match text.strip_prefix(['-', '−']) {
        Some(rest) => (rest, true),
        None => (text.strip_prefix('+').unwrap_or(text), false),
    });
    let is_mark = |letter: char| {
        letter.is_whitespace() || DEGREE_MARKS.contains(letter) || OTHER_MARKS.contains(letter)
    };
    let words: Vec<_> = text.split(is_mark).filter(|word| !word.is_empty()).collect();
    // Each mark of a unit must follow the number that it belongs to.
    for (place, marks) in ["hd°º", "m′’", "s″”\""].into_iter().enumerate() {
        let before = text.split_once(|letter| marks.contains(letter)).map(|(before, _)| before);
        before
            .is_none_or(|before| before.split(is_mark).filter(|word| !word.is_empty()).count() == place + 1)
            .then_some(())?;
    }
    // Any other small `s` may stand for south.
    let marks_of_seconds = text.matches(['s', '″', '”', '"']).count();
    (may_be_hours || !text.contains('s') || text.contains('m') && marks_of_seconds == 1).then_some(())?;
    let mut total = 0.0;
    for (place, word) in words.iter().enumerate() {
        let is_digit = |letter: char| letter.is_ascii_digit() || letter == '.' && place + 1 == words.len();
        let part: f64 = Some(word).filter(|word| word.chars().all(is_digit))?.parse().ok()?;
        total += Some(part).filter(|&part| place == 0 || part < 60.0)? / [1.0, 60.0, 3600.0].get(place)?;
    }
    let is_hours = text.contains('h')
        || may_be_hours && words.len() > 1 && !text.contains(|letter| DEGREE_MARKS.contains(letter));
    let size = total * if is_hours { 15.0 } else { 1.0 };
    (!words.is_empty() && (may_be_hours || !is_hours)).then_some(if is_negative { -size } else { size })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_usual_spelling_is_read_and_no_other() {
        let text = |text: &str| Angle::Text(text.into());
        for spelling in ["05:30:00", "5h30m", "5.5h", " 05 30 00.0 ", "82.5", "82d30m00s", "82°30′"] {
            assert_eq!(text(spelling).right_ascension().unwrap(), 82.5, "{spelling}");
        }
        for spelling in ["-00:30:00", "−0° 30′ 0″", "0 30 S", "S0d30m", "-0d30m0s", "-.5", "-0°30'00\""]
        {
            assert_eq!(text(spelling).degrees("dec", 90.0, "NS").unwrap(), -0.5, "{spelling}");
        }
        for wrong in [
            "",
            "1h",
            "1:60",
            "1.5:30",
            "1:2:3:4",
            "-1 S",
            "91",
            "1 E",
            "30m",
            "1d30s",
            "1:-2",
            "nan",
            "1 2 3 s",
            "1°2′3″ s",
        ] {
            assert!(text(wrong).degrees("dec", 90.0, "NS").is_err(), "{wrong}");
        }
        assert!(text("83:37:59").right_ascension().is_err());
    }
}
