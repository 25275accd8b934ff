//! Refuses JSON that has a key twice, of which the decoder would keep the last and so drop a payment,
//! or that has too many fields to decode.

use std::collections::HashSet;
use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};

use crate::wire::MAX_FIELDS;

/// Any JSON in which no object has two keys that differ only by case and underscores, and how many
/// fields it has at any depth.
#[derive(Default)]
pub struct Unrepeated(usize);

impl Unrepeated {
    fn add<E: Error>(&mut self, field: Self) -> Result<(), E> {
        self.0 += 1 + field.0;
        match self.0 > MAX_FIELDS {
            true => Err(E::custom(format!("it has over {MAX_FIELDS} fields"))),
            false => Ok(()),
        }
    }
}

impl<'de> Deserialize<'de> for Unrepeated {
    fn deserialize<D: Deserializer<'de>>(text: D) -> Result<Self, D::Error> {
        text.deserialize_any(Self::default())
    }
}

macro_rules! accept {
    ($($visit:ident($($kind:ty)?))*) => {$(
        fn $visit<E>(self $(, _: $kind)?) -> Result<Self, E> {
            Ok(self)
        }
    )*};
}

impl<'de> Visitor<'de> for Unrepeated {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("JSON")
    }

    accept! { visit_unit() visit_bool(bool) visit_i64(i64) visit_u64(u64) visit_f64(f64) visit_str(&str) }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(item) = list.next_element()? {
            self.add(item)?;
        }
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut object: A) -> Result<Self, A::Error> {
        let mut seen = HashSet::new();
        while let Some((key, value)) = object.next_entry::<String, Self>()? {
            self.add(value)?;
            if !seen.insert(key.replace('_', "").to_lowercase()) {
                return Err(A::Error::custom(format!("{key:?} is given twice")));
            }
        }
        Ok(self)
    }
}
