//! The words for the kinds of line and the reasons for failure.

use std::fmt::Debug;

/// `FeeTooLow` is `fee-too-low`.
pub fn name(variant: impl Debug) -> String {
    let mut name = String::new();
    for letter in format!("{variant:?}").chars() {
        name.extend((letter.is_uppercase() && !name.is_empty()).then_some('-'));
        name.push(letter.to_ascii_lowercase());
    }
    name
}
