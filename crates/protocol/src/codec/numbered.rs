//! Structs that can gain fields. [`Numbered`](crate::Numbered) derives this encoding.
//!
//! ```text
//! the positional fields | how many numbered fields follow | for each, in rising order: number | length | value
//! ```
//!
//! A numbered field is left out while it has its default, so a build that adds one writes the same bytes as the last until
//! it sets it. A missing field is read as its default, and an unknown one is skipped. Skipping is safe for a client, which
//! stores nothing. A node never has to: set a new field only from the [`Version`](crate::Version) that brings it.
//!
//! Data from before numbered fields has only the positional ones. [`stored`](super::stored) tells the two apart.

use std::cell::Cell;
use std::fmt;
use std::marker::PhantomData;

use serde::de::{DeserializeSeed, EnumAccess, Error, SeqAccess, VariantAccess, Visitor};
use serde::ser::{SerializeSeq, SerializeTuple};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

// Serde has no way to pass it down to a field.
thread_local!(static IS_UNMARKED: Cell<bool> = const { Cell::new(false) });

/// Whether the value at hand is within an [`Unmarked`](super::stored::Unmarked).
pub fn is_unmarked() -> bool {
    IS_UNMARKED.get()
}

pub(super) fn as_unmarked<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(bool);

    impl Drop for Restore {
        fn drop(&mut self) {
            IS_UNMARKED.set(self.0);
        }
    }

    let _outer = Restore(IS_UNMARKED.replace(true));
    work()
}

/// What the derive macro knows of a struct.
pub trait Fields: Sized {
    /// The names of the positional fields, and then one for the list of numbered fields.
    const PARTS: &'static [&'static str];
    /// The name of the field that has each number, or an empty one.
    const NUMBERED: &'static [&'static str];

    /// Writes each positional field.
    fn write_positional<S: SerializeTuple>(&self, out: &mut S) -> Result<(), S::Error>;
    /// How many numbered fields are [set](is_set).
    fn count_numbered(&self) -> usize;
    /// Writes those.
    fn write_numbered<S: SerializeSeq>(&self, out: &mut S) -> Result<(), S::Error>;
    /// Reads the positional fields, and gives the others their defaults.
    fn read_positional<'de, A: SeqAccess<'de>>(parts: &mut A) -> Result<Self, A::Error>;
    /// Reads the field that has this number, or skips it if none has.
    fn read_numbered<'de, A: VariantAccess<'de>>(&mut self, number: u32, field: A) -> Result<(), A::Error>;
}

/// Writes a struct.
pub fn serialize<T: Fields, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    let mut parts = serializer.serialize_tuple(parts_of::<T>().len())?;
    value.write_positional(&mut parts)?;
    if !is_unmarked() {
        parts.serialize_element(&List(value))?;
    }
    parts.end()
}

/// Reads a struct.
pub fn deserialize<'de, T: Fields, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    deserializer.deserialize_struct("", parts_of::<T>(), Parts(PhantomData))
}

/// Whether a numbered field is written.
pub fn is_set<T: Default + PartialEq>(value: &T) -> bool {
    *value != T::default()
}

/// Writes one numbered field, if it is set.
pub fn write_field<T: Default + PartialEq + Serialize, S: SerializeSeq>(
    number: u32,
    value: &T,
    out: &mut S,
) -> Result<(), S::Error> {
    if is_set(value) { out.serialize_element(&(number, super::encoded_bytes(value), value)) } else { Ok(()) }
}

/// Reads what follows a known field's number. The value goes through the same decoder as the rest, which may be counting.
pub fn read_field<'de, T: Deserialize<'de>, A: VariantAccess<'de>>(field: A) -> Result<T, A::Error> {
    field.newtype_variant::<(u64, T)>().map(|(_length, value)| value)
}

/// Steps over what follows an unknown field's number.
pub fn skip_field<'de, A: VariantAccess<'de>>(field: A) -> Result<(), A::Error> {
    field.newtype_variant::<bytes::Bytes>().map(drop)
}

/// The next part of a value, which must be there.
pub fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(ends_early)
}

fn ends_early<E: Error>() -> E {
    E::custom("the value ends early")
}

fn parts_of<T: Fields>() -> &'static [&'static str] {
    &T::PARTS[..T::PARTS.len() - usize::from(is_unmarked())]
}

struct Parts<T>(PhantomData<T>);

impl<'de, T: Fields> Visitor<'de> for Parts<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a struct")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<T, A::Error> {
        let mut value = T::read_positional(&mut parts)?;
        if !is_unmarked() {
            parts.next_element_seed(List(&mut value))?.ok_or_else(ends_early)?;
        }
        Ok(value)
    }
}

/// The numbered fields of a struct.
struct List<Reference>(Reference);

impl<T: Fields> Serialize for List<&T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_seq(Some(self.0.count_numbered()))?;
        self.0.write_numbered(&mut fields)?;
        fields.end()
    }
}

impl<'de, T: Fields> DeserializeSeed<'de> for List<&mut T> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de, T: Fields> Visitor<'de> for List<&mut T> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("numbered fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        while fields.next_element_seed(Target(&mut *self.0))?.is_some() {}
        Ok(())
    }
}

/// A field of `T` that has been read. The golden files name each field after this type.
struct Field<T>(PhantomData<T>);

/// The struct into which one field is read. To serde that is an enum, with a variant for each number.
struct Target<'a, T>(&'a mut T);

impl<'de, T: Fields> DeserializeSeed<'de> for Target<'_, T> {
    type Value = Field<T>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Field<T>, D::Error> {
        deserializer.deserialize_enum("Field", T::NUMBERED, self)
    }
}

impl<'de, T: Fields> Visitor<'de> for Target<'_, T> {
    type Value = Field<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a numbered field")
    }

    fn visit_enum<A: EnumAccess<'de>>(self, field: A) -> Result<Field<T>, A::Error> {
        let (number, field) = field.variant()?;
        self.0.read_numbered(number, field).map(|()| Field(PhantomData))
    }
}

#[cfg(test)]
mod tests {
    use crate::Numbered;
    use crate::codec::{self, stored};

    #[derive(Debug, PartialEq, Numbered)]
    struct Earlier {
        id: u8,
        #[number(2)]
        name: String,
    }

    #[derive(Debug, Default, PartialEq, Numbered)]
    struct Later {
        #[number(3)]
        children: Vec<Later>,
        id: u8,
        #[number(1)]
        count: u64,
        #[number(2)]
        name: String,
        #[not_stored]
        cache: u8,
    }

    fn named(id: u8) -> Later {
        Later { id, name: "a".into(), ..Later::default() }
    }

    #[test]
    fn a_new_field_changes_no_bytes_until_it_is_set() {
        let bytes = codec::encode(&Earlier { id: 7, name: "a".into() });
        assert_eq!(bytes, [7, 1, 2, 2, 1, b'a']);
        assert_eq!(codec::encode(&Later { cache: 9, ..named(7) }), bytes);
        assert_eq!(codec::decode(&bytes), Ok(named(7)));
    }

    #[test]
    fn an_unknown_field_is_skipped_wherever_it_lies() {
        let later = (Later { count: 300, children: vec![named(1), named(2)], ..named(7) }, 5u8);
        let bytes = codec::encode(&later);
        assert_eq!(codec::decode(&bytes), Ok((Earlier { id: 7, name: "a".into() }, 5u8)));
        assert_eq!(codec::decode(&bytes), Ok(later));
    }

    #[test]
    fn a_value_that_is_cut_short_is_malformed() {
        let bytes = codec::encode(&Later { count: 300, children: vec![named(1)], ..named(7) });
        for length in 0..bytes.len() {
            assert!(codec::decode::<Later>(&bytes[..length]).is_err());
            assert!(codec::decode::<Earlier>(&bytes[..length]).is_err());
        }
    }

    #[test]
    fn unmarked_data_has_only_positional_fields_however_deep() {
        let plain = |id| Later { id, ..Later::default() };
        assert_eq!(stored::decode(&codec::encode(&[7u8, 8][..])), Ok(vec![plain(7), plain(8)]));
        assert_eq!(stored::decode(&stored::encode(&vec![named(7)])), Ok(vec![named(7)]));
    }
}
