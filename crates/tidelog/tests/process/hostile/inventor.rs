//! Makes up any value of the protocol's types, by answering the questions that serde asks in decoding one. So it
//! knows of every request and field without being told.
//!
//! Two generators are used. One settles a value's *shape*: its variants, lengths and the sort of each number. Values
//! with one shape differ only in their numbers, and a flood of them is what finds a cost that is quadratic.

use std::sync::LazyLock;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::de::value::SeqDeserializer;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, Deserialize, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};
use tidelog_protocol::Shapes;
use tidelog_protocol::wire::Batch;
use tidelog_protocol::{HashFunction, KeyHash, Random, Record};

use super::Target;

const EDGES: [u64; 8] = [0, 1, 2, 1 << 16, u32::MAX as u64, i64::MAX as u64, u64::MAX - 1, u64::MAX];
const LENGTHS: [usize; 16] = [0, 0, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 1000, 1000, 30_000];
/// In all of one value's lists together.
const MAX_ITEMS: usize = 60_000;

pub struct Inventor<'a> {
    target: &'a Target,
    shape: Random,
    values: Random,
    /// Counts values and items, so that each can be different.
    serial: u64,
    items_left: usize,
    /// Which variants to choose, outermost first. Any further ones are part of the shape.
    path: &'a [usize],
    /// The variants that the last value was chosen from, outermost first.
    pub choices: Vec<&'static [&'static str]>,
    /// A number that is being read a byte at a time.
    bytes: Vec<u8>,
    hashes: Hashes,
    last_hash: u64,
}

/// How the next hashes are chosen.
#[derive(Clone, Copy)]
enum Hashes {
    /// Zero, and then rising, as the runs of a range map must be.
    FromZero,
    Rising,
    /// Low and high by turns, which makes each range lie inside the last.
    Low,
    High,
}

impl<'a> Inventor<'a> {
    pub fn new(target: &'a Target, path: &'a [usize], seed: u64) -> Self {
        let (values, (choices, bytes)) = (Random::seed_from_u64(seed), Default::default());
        let (shape, hashes) = (values.clone(), Hashes::Rising);
        Self {
            target,
            shape,
            values,
            serial: seed << 20,
            items_left: 0,
            path,
            choices,
            bytes,
            hashes,
            last_hash: 0,
        }
    }

    /// `None` if the type will not have what was made up.
    pub fn invent<T: DeserializeOwned>(&mut self, shape: u64) -> Option<T> {
        (self.shape, self.items_left) = (Random::seed_from_u64(shape), MAX_ITEMS);
        self.hashes = if self.shape.random() { Hashes::Rising } else { Hashes::Low };
        self.serial = self.serial.wrapping_add(1);
        self.choices.clear();
        T::deserialize(self).ok()
    }

    fn number(&mut self) -> u64 {
        match self.shape.random_range(0..8) {
            0..3 => 0,
            3 => self.values.random_range(0..4),
            4 => *EDGES.choose(&mut self.values).unwrap(),
            5 | 6 => self.serial,
            _ => self.values.random(),
        }
    }

    /// Mostly one of `real`, so that the request gets somewhere. The first and last partitions have records.
    fn id_among(&mut self, real: &[u64]) -> u64 {
        match self.shape.random_range(0..8) {
            0 => self.number(),
            1 => *real.choose(&mut self.values).unwrap(),
            2..5 => real[0],
            _ => real[real.len() - 1],
        }
    }

    fn hash(&mut self) -> u64 {
        self.last_hash += 1;
        let (hash, next) = match self.hashes {
            Hashes::FromZero => (0, Hashes::Rising),
            Hashes::Rising => (2 * self.last_hash, Hashes::Rising),
            Hashes::Low => (self.last_hash - 1, Hashes::High),
            Hashes::High => (u64::MAX - self.last_hash, Hashes::Low),
        };
        self.hashes = next;
        hash
    }

    fn length(&mut self) -> usize {
        let length = self.items_left.min(*LENGTHS.choose(&mut self.shape).unwrap());
        self.items_left -= length;
        length
    }

    /// They travel encoded, so serde does not see inside.
    fn batches(&mut self) -> Result<Vec<u8>, Error> {
        let (mut batches, count, shape) = (Vec::new(), self.length(), self.shape.clone());
        for _ in 0..count {
            (self.shape, self.serial) = (shape.clone(), self.serial.wrapping_add(1));
            let (tag, producer, stream, partition, epoch, first_seq, unsettled, fresh) =
                Deserialize::deserialize(&mut *self)?;
            let has_rows = self.shape.random_bool(0.3);
            let records = &self.records(has_rows);
            Batch {
                tag,
                producer,
                stream,
                partition,
                epoch,
                first_seq,
                unsettled,
                numbering: tidelog_protocol::wire::BatchNumbering::Native {
                    fresh,
                    lease: tidelog_protocol::wire::Lease::Endless,
                },
                records,
                shapes: if has_rows { &SHAPES } else { &[] },
            }
            .encode_into(&mut batches);
        }
        Ok(batches)
    }

    fn records(&mut self, has_rows: bool) -> Vec<u8> {
        let (mut records, count, shape) = (Vec::new(), self.length(), self.shape.clone());
        for _ in 0..count {
            (self.shape, self.serial) = (shape.clone(), self.serial.wrapping_add(1));
            let (key, hash, key_seq) = (self.number().to_le_bytes(), self.number(), self.number());
            let value_bytes = *[0, 1, 100, 1 << 20].choose(&mut self.shape).unwrap();
            let mut value = vec![0; value_bytes.min(self.items_left * 20 / count)];
            let null_value = has_rows && self.shape.random_bool(0.9);
            if null_value {
                // Its shape's place, a size, and any bytes for a digest and a row.
                let (place, size) = (
                    self.shape.random_ratio(1, 20),
                    *[0u32, 40, 8000, 9000].choose(&mut self.shape).unwrap(),
                );
                value = tidelog_protocol::codec::encode(&(
                    u8::from(place) * 99,
                    size,
                    self.number(),
                    self.number(),
                ));
            }
            let [is_misplaced, explicit_hash, filler, may_be_stored] =
                [(); 4].map(|()| self.shape.random_bool(0.1));
            let hash =
                if is_misplaced || explicit_hash { KeyHash(hash) } else { HashFunction::Xxh3.hash(&key) };
            let key_seq = self.shape.random_bool(0.5).then_some(key_seq);
            Record {
                key_seq,
                explicit_hash,
                filler,
                may_be_stored,
                null_value,
                ..Record::new(hash, &key, &value)
            }
            .encode_into(&mut records);
        }
        self.items_left = self.items_left.saturating_sub(records.len() / 20);
        records.truncate(records.len().saturating_sub(self.shape.random_bool(0.05).into()));
        records
    }

    fn items(&mut self, left: usize, are_alike: bool) -> Items<'_, 'a> {
        Items { shape: are_alike.then(|| self.shape.clone()), inventor: self, left }
    }
}

impl<'de> Deserializer<'de> for &mut Inventor<'_> {
    type Error = Error;

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("the protocol has a type that the inventor must be taught")
    }

    serde::forward_to_deserialize_any!(i8 i16 f32 char unit unit_struct identifier ignored_any);

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(if self.shape.random() {
            self.shape.random()
        } else {
            self.serial.is_multiple_of(2)
        })
    }

    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u8(self.bytes.pop().unwrap_or_else(|| self.number() as u8))
    }

    fn deserialize_u16<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u16(self.number() as u16)
    }

    /// It is a few or absurdly many. To ask for thousands of partitions is an administrator's right.
    fn deserialize_u32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let number = self.number() as u32;
        visitor.visit_u32(if number < 1 << 16 { number % 64 } else { number })
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let number = if self.bytes.is_empty() {
            self.number()
        } else {
            self.bytes.drain(..).fold(0, |n, byte| n << 8 | u64::from(byte))
        };
        visitor.visit_u64(number)
    }

    fn deserialize_i32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_i32(self.number() as i32)
    }

    fn deserialize_i64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_i64(self.number() as i64)
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_f64(
            *[0.0, -1.0, 1e-300, 1.0, 1e300, f64::INFINITY, f64::NAN].choose(&mut self.values).unwrap(),
        )
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(match self.shape.random_range(0..8) {
            0 => "é\0".repeat(self.length()),
            1 => format!("n{}", self.number()),
            _ => self.target.name.into(),
        })
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    /// There is nothing to borrow from, so whoever asks for such a value fills this in.
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_bytes(&[])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.records(false))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.shape.random() { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let target = self.target;
        let number = match name {
            "StreamId" => self.id_among(&[target.stream]),
            "PartitionId" => self.id_among(&target.partitions),
            "KeyHash" => self.hash(),
            "MemberId" | "ProducerId" => self.number(),
            _ => return visitor.visit_newtype_struct(self),
        };
        self.bytes = number.to_be_bytes().into();
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.length();
        visitor.visit_seq(self.items(length, length > 3))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.length();
        visitor.visit_map(self.items(length, true))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(length, false))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if name == "Batches" {
            let (batches, mut table) = (self.batches()?, Vec::new());
            SHAPES.put(&mut table);
            return visitor.visit_seq(SeqDeserializer::new([&batches[..], &table].into_iter()));
        }
        if name == "Runs" {
            self.hashes = Hashes::FromZero;
        }
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let any = self.shape.random_range(0..variants.len());
        let number = self.path.get(self.choices.len()).map_or(any, |chosen| chosen % variants.len());
        self.choices.push(variants);
        visitor.visit_enum(Variant(self, number as u32))
    }
}

/// The table of every frame of batches.
static SHAPES: LazyLock<Shapes> = LazyLock::new(|| {
    let (mut cutter, mut shapes) = (tidelog_shapes::Cutter::default(), Shapes::default());
    for number in 0..20u64 {
        let value = format!(
            r#"{{"van":"van-000007","at":"2024-03-01T10:00:{number:02}","metres":{}}}"#,
            number.pow(7)
        );
        cutter
            .cut(b"van-000007", value.as_bytes(), &mut Vec::new())
            .map(|shape| shapes.place(shape, Shapes::MAX));
    }
    assert!(!shapes.is_empty());
    shapes
});

/// The fields of a struct, or the items of a list.
struct Items<'i, 'a> {
    inventor: &'i mut Inventor<'a>,
    left: usize,
    /// The one shape of them all, if they have one.
    shape: Option<Random>,
}

impl<'de> de::SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        if let Some(shape) = &self.shape {
            (self.inventor.shape, self.inventor.serial) =
                (shape.clone(), self.inventor.serial.wrapping_add(1));
        }
        seed.deserialize(&mut *self.inventor).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.inventor)
    }
}

struct Variant<'i, 'a>(&'i mut Inventor<'a>, u32);

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.1))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(fields.len(), visitor)
    }
}
