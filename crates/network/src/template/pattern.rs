//! Text with arithmetic in braces, like `packer{a / 10}.{a % 10}` or `antenna{a:4}.vdif`.

use std::fmt::Write;

use serde_json::{Number, Value};

/// Bytes between a pair of braces, which also bounds the parser's depth.
const LONGEST_FORMULA: usize = 200;
const WIDEST_NUMBER: usize = 20;

pub(super) struct Pattern<'a>(Vec<Part<'a>>);

enum Part<'a> {
    Text(&'a str),
    Number { formula: Formula<'a>, source: &'a str, width: Option<usize> },
}

enum Formula<'a> {
    Constant(u64),
    Range(&'a str),
    Operation(char, Box<[Formula<'a>; 2]>),
}

impl<'a> Pattern<'a> {
    pub(super) fn parse(text: &'a str) -> Result<Self, String> {
        let (mut parts, mut rest) = (Vec::new(), text);
        while let Some(at) = rest.find(['{', '}']) {
            let (brace, after) = rest[at..].split_at(1);
            if after.starts_with(brace) {
                parts.push(Part::Text(&rest[..=at]));
                rest = &after[1..];
                continue;
            }
            let unpaired =
                || format!("a `{brace}` has no partner; write `{brace}{brace}` for the character itself");
            let (source, after) = after.split_once('}').filter(|_| brace == "{").ok_or_else(unpaired)?;
            parts.extend((at > 0).then_some(Part::Text(&rest[..at])));
            parts.push(Part::number(source).ok_or_else(|| {
                format!("cannot read `{{{source}}}`; use ranges, whole numbers, + - * / % and brackets, then perhaps `:WIDTH`")
            })?);
            rest = after;
        }
        parts.extend((!rest.is_empty()).then_some(Part::Text(rest)));
        Ok(Self(parts))
    }

    /// The ranges that it mentions.
    pub(super) fn names(&self) -> Vec<&'a str> {
        let mut names = Vec::new();
        for part in &self.0 {
            if let Part::Number { formula, .. } = part {
                formula.list_names(&mut names);
            }
        }
        names
    }

    pub(super) fn text(&self, values: &[(&str, u64)]) -> Result<String, String> {
        let mut text = String::new();
        for part in &self.0 {
            match part {
                Part::Text(plain) => text += plain,
                Part::Number { formula, source, width } => {
                    let (number, width) = (formula.number(source, values)?, width.unwrap_or(0));
                    write!(text, "{:0>width$}", number.to_string()).expect("a string takes any text");
                }
            }
        }
        Ok(text)
    }

    /// A number, if the pattern is nothing but a formula, and otherwise text.
    pub(super) fn value(&self, values: &[(&str, u64)]) -> Result<Value, String> {
        match &self.0[..] {
            [Part::Number { formula, source, width: None }] => {
                formula.number(source, values).map(Value::Number)
            }
            _ => self.text(values).map(Value::String),
        }
    }
}

impl<'a> Part<'a> {
    fn number(source: &'a str) -> Option<Self> {
        let (mut rest, width) = match source.split_once(':') {
            _ if source.len() > LONGEST_FORMULA => return None,
            Some((formula, width)) => {
                (formula, Some(width.trim().parse().ok().filter(|&width| width <= WIDEST_NUMBER)?))
            }
            None => (source, None),
        };
        let formula = Formula::parse(&mut rest, 0)?;
        rest.trim().is_empty().then_some(Part::Number { formula, source, width })
    }
}

impl<'a> Formula<'a> {
    /// Reads from the start of `rest` the operations that bind at least as tightly as `level`.
    fn parse(rest: &mut &'a str, level: usize) -> Option<Self> {
        const OPERATORS: [&str; 2] = ["+-", "*/%"];
        let Some(operators) = OPERATORS.get(level) else { return Self::parse_operand(rest) };
        let mut formula = Self::parse(rest, level + 1)?;
        while let Some(operator) = take(rest, operators) {
            formula = Formula::Operation(operator, Box::new([formula, Self::parse(rest, level + 1)?]));
        }
        Some(formula)
    }

    fn parse_operand(rest: &mut &'a str) -> Option<Self> {
        if take(rest, "(").is_some() {
            return Self::parse(rest, 0).filter(|_| take(rest, ")").is_some());
        }
        let word;
        (word, *rest) =
            rest.split_at(rest.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap_or(rest.len()));
        match word.chars().next()? {
            '0'..='9' => word.parse().ok().map(Formula::Constant),
            _ => Some(Formula::Range(word)),
        }
    }

    fn list_names(&self, names: &mut Vec<&'a str>) {
        match self {
            Formula::Constant(_) => {}
            Formula::Range(name) => names.push(name),
            Formula::Operation(_, operands) => operands.iter().for_each(|operand| operand.list_names(names)),
        }
    }

    fn number(&self, source: &str, values: &[(&str, u64)]) -> Result<Number, String> {
        let number = self.evaluate(values).and_then(|value| Number::from_i128(value).ok_or(OVERFLOWS.into()));
        number.map_err(|fault| format!("`{{{source}}}` {fault}"))
    }

    fn evaluate(&self, values: &[(&str, u64)]) -> Result<i128, String> {
        match self {
            Formula::Constant(value) => Ok((*value).into()),
            Formula::Range(name) => {
                match values.binary_search_by(|value| value.0.cmp(name)).ok().map(|index| values[index]) {
                    Some((_, value)) => Ok(value.into()),
                    None => {
                        Err(format!("uses `{name}`, but only the ranges in the process's name have a value"))
                    }
                }
            }
            Formula::Operation(operator, operands) => {
                let (left, right) = (operands[0].evaluate(values)?, operands[1].evaluate(values)?);
                let result = match operator {
                    '+' => left.checked_add(right),
                    '-' => left.checked_sub(right),
                    '*' => left.checked_mul(right),
                    '/' => left.checked_div_euclid(right),
                    _ => left.checked_rem_euclid(right),
                };
                result.ok_or_else(|| if right == 0 { "divides by 0" } else { OVERFLOWS }.into())
            }
        }
    }
}

const OVERFLOWS: &str = "does not fit in 64 bits";

/// Passes over spaces, and then over the next character if it is one of `choices`.
fn take(rest: &mut &str, choices: &str) -> Option<char> {
    *rest = rest.trim_start();
    let next = rest.chars().next().filter(|&next| choices.contains(next))?;
    *rest = &rest[1..];
    Some(next)
}
