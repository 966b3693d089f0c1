//! The names of jobs and processes.

use std::cmp::Ordering;

use crate::limits;

/// Checks the name of a job or a process. Names become file names, so they hold only letters, digits, `_`
/// and `-`.
pub fn check_name(name: &str) -> Result<(), String> {
    let is_allowed = |c: char| c.is_alphanumeric() || c == '_' || c == '-';
    if name.is_empty() {
        Err("a name cannot be empty".into())
    } else if name.len() > limits::NAME_BYTES {
        Err(format!("the name is {} bytes long; shorten it to {}", name.len(), limits::NAME_BYTES))
    } else if let Some(bad) = name.chars().find(|&c| !is_allowed(c)) {
        let better = name.replace(|c| !is_allowed(c), "_");
        Err(format!("a name cannot hold {bad:?}; use letters, digits, `_` and `-`, as in `{better}`"))
    } else {
        Ok(())
    }
}

/// The name that a process shares with its like: each run of digits becomes `*`.
pub fn stage_of(name: &str) -> String {
    let mut stage = String::with_capacity(name.len());
    for c in name.chars() {
        if !c.is_ascii_digit() {
            stage.push(c);
        } else if !stage.ends_with('*') {
            stage.push('*');
        }
    }
    stage
}

/// What to say about a word that isn't `known`: the nearest one that is, or else the choices.
pub fn did_you_mean<'a>(word: &str, known: impl IntoIterator<Item = &'a str>) -> String {
    const MOST_LISTED: usize = 40;
    let known: Vec<&str> = known.into_iter().collect();
    let typed: String = word.trim().to_lowercase().chars().take(limits::NAME_BYTES).collect();
    let distances = known.iter().map(|&name| (strsim::osa_distance(&typed, &name.to_lowercase()), name));
    match distances.min() {
        None => "there are none".into(),
        Some((distance, name)) if distance <= typed.chars().count().div_ceil(3) => {
            format!("did you mean `{name}`?")
        }
        Some((_, name)) if known.len() > MOST_LISTED => format!("the nearest is `{name}`"),
        Some(_) => format!("choose from `{}`", known.join("`, `")),
    }
}

/// Orders names as people do, with `antenna2` before `antenna10`.
pub(crate) fn natural_order(left: &str, right: &str) -> Ordering {
    let (left, right) = (left.as_bytes(), right.as_bytes());
    let common = left.iter().zip(right).take_while(|(l, r)| l == r).count();
    let digits = |name: &[u8]| name[common..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    let (left_digits, right_digits) = (digits(left), digits(right));
    let in_number = (common > 0 && left[common - 1].is_ascii_digit()) || left_digits.min(right_digits) > 0;
    let by_length = if in_number { left_digits.cmp(&right_digits) } else { Ordering::Equal };
    by_length.then_with(|| left.get(common).cmp(&right.get(common)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_in_names_sort_by_value() {
        let sorted = ["a", "a-1", "a1", "a1-z", "a1z", "a2", "a10", "a10-2", "a10-11", "a19", "a100", "ab"];
        for (i, left) in sorted.iter().enumerate() {
            for (j, right) in sorted.iter().enumerate() {
                assert_eq!(natural_order(left, right), i.cmp(&j), "{left} and {right}");
            }
        }
    }
}
