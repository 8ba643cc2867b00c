//! Finds a type's layout by noting the questions that serde asks in decoding it, again and again until every variant has
//! been taken.
//!
//! `serde-reflection` does the same, but knows types by their bare names, and so cannot tell one `Result` from another.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, Visitor};

pub(crate) fn lines_of<T: Deserialize<'static>>(name: &str) -> BTreeSet<String> {
    let mut tracer = Tracer::default();
    loop {
        tracer.unfinished = 0;
        if let Err(error) = T::deserialize(&mut tracer) {
            panic!("{name} does not take the made-up value after {:?}: {error}", tracer.found);
        }
        let root = tracer.found.pop().expect("every value leaves its description");
        if tracer.unfinished == 0 {
            tracer.lines.insert(format!("{name} = {root}"));
            return tracer.lines;
        }
    }
}

#[derive(Default)]
struct Tracer {
    lines: BTreeSet<String>,
    /// The descriptions of values that have been decoded, until whatever holds them takes them.
    found: Vec<String>,
    /// How many of each enum's variants have been explored to the end.
    explored: BTreeMap<&'static str, usize>,
    /// How many enums this pass has left with more to explore.
    unfinished: usize,
}

impl Tracer {
    /// Runs `visit`, and replaces the descriptions of the values that it decodes with one of the whole.
    fn nest<T>(
        &mut self,
        visit: impl FnOnce(&mut Self) -> Result<T, Error>,
        describe: impl FnOnce(Vec<String>) -> String,
    ) -> Result<T, Error> {
        let outer = self.found.len();
        let value = visit(self)?;
        let whole = describe(self.found.split_off(outer));
        self.found.push(whole);
        Ok(value)
    }

    /// Gives the last description a line of its own, and leaves the name of `T` in its place.
    fn define<T>(&mut self, variant: &str) {
        let (name, layout) = (short_name::<T>(), self.found.pop().expect("a value has just been decoded"));
        self.lines.insert(format!("{name}{variant} = {layout}"));
        self.found.push(name);
    }
}

/// Without its modules, so that a type can move.
fn short_name<T>() -> String {
    let words =
        std::any::type_name::<T>().split_inclusive(|c: char| !c.is_alphanumeric() && !"_:".contains(c));
    words.filter_map(|word| word.rsplit("::").next()).collect::<String>().replace("<'_>", "")
}

/// Each value is one that every type of ours accepts: hashes and empty bitmaps are eight zero bytes, and counts are one.
macro_rules! plain {
    ($($method:ident: $name:literal, $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            self.found.push($name.into());
            visitor.$visit($($value)?)
        }
    )*};
}

impl Deserializer<'static> for &mut Tracer {
    type Error = Error;

    plain! {
        deserialize_unit: "()", visit_unit();
        deserialize_bool: "bool", visit_bool(false);
        deserialize_u8: "u8", visit_u8(0);
        deserialize_u16: "u16", visit_u16(1);
        deserialize_u32: "u32", visit_u32(1);
        deserialize_u64: "u64", visit_u64(1);
        deserialize_u128: "u128", visit_u128(1);
        deserialize_i16: "i16", visit_i16(1);
        deserialize_i32: "i32", visit_i32(1);
        deserialize_i64: "i64", visit_i64(1);
        deserialize_f32: "f32", visit_f32(1.0);
        deserialize_f64: "f64", visit_f64(1.0);
        deserialize_str: "string", visit_borrowed_str("");
        deserialize_string: "string", visit_borrowed_str("");
        deserialize_bytes: "bytes", visit_borrowed_bytes(&[0; 8]);
        deserialize_byte_buf: "bytes", visit_borrowed_bytes(&[0; 8]);
    }

    serde::forward_to_deserialize_any! { <V: Visitor<'static>> i8 char unit_struct identifier ignored_any }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("no format has had such a value so far"))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.nest(|tracer| visitor.visit_some(tracer), |inner| format!("{}?", inner.concat()))
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.nest(|tracer| visitor.visit_seq(Items(tracer, 1)), |item| format!("[{}]", item.concat()))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.nest(|tracer| visitor.visit_map(Items(tracer, 1)), |pair| format!("{{{}}}", pair.join(": ")))
    }

    fn deserialize_tuple<V: Visitor<'static>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        let describe = |items: Vec<String>| match &items[..] {
            // What only later versions read is given its own layout.
            [only] if count > 1 => only.clone(),
            [first, ..] if count > 3 && items.iter().all(|item| item == first) => {
                format!("({count} x {first})")
            }
            _ => format!("({})", items.join(", ")),
        };
        self.nest(|tracer| visitor.visit_seq(Items(tracer, count)), describe)
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(&mut *self).inspect(|_| self.define::<V::Value>(""))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor).inspect(|_| self.define::<V::Value>(""))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let value = de::VariantAccess::struct_variant(&mut *self, fields, visitor)?;
        // A range is decoded as a struct, into a tuple.
        if !short_name::<V::Value>().starts_with('(') {
            self.define::<V::Value>("");
        }
        Ok(value)
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = std::any::type_name::<V::Value>();
        let (explored, unfinished) = (self.explored.get(name).copied().unwrap_or(0), self.unfinished);
        let index = explored % variants.len();
        let value = visitor.visit_enum(Variant(self, index as u32))?;
        match variants[index] {
            // No numbered field has this number.
            "" => *self.found.last_mut().expect("it has just been skipped") = short_name::<V::Value>(),
            variant => self.define::<V::Value>(&format!(" {index:02} {variant}")),
        }
        let explored = variants.len().min(explored + usize::from(self.unfinished == unfinished));
        self.explored.insert(name, explored);
        self.unfinished += usize::from(explored < variants.len());
        Ok(value)
    }
}

/// So many more items of a list, or entries of a map.
struct Items<'a>(&'a mut Tracer, usize);

impl de::SeqAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl de::MapAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'static>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'static>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

struct Variant<'a>(&'a mut Tracer, u32);

impl<'a> de::EnumAccess<'static> for Variant<'a> {
    type Error = Error;
    type Variant = &'a mut Tracer;

    fn variant_seed<V: DeserializeSeed<'static>>(self, seed: V) -> Result<(V::Value, Self::Variant), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.1))?, self.0))
    }
}

impl de::VariantAccess<'static> for &mut Tracer {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'static>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let describe = |types: Vec<String>| {
            let named: Vec<_> =
                fields.iter().zip(types).map(|(field, it)| format!("{field}: {it}")).collect();
            format!("{{{}}}", named.join(", "))
        };
        self.nest(|tracer| visitor.visit_seq(Items(tracer, fields.len())), describe)
    }
}
