/// What a source has found missing from its input so far, and has played as zeros.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    /// The bytes of those zeros.
    pub gap_bytes: u64,
    /// What was wrong, for a person.
    pub cause: String,
}
