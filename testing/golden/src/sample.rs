//! Makes sample values of any type that can be deserialized, until every variant of every enum
//! inside it has appeared. Each option is `Some`, each collection has one element, and each number is
//! too large for the next smaller type and differs from its neighbours.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeSeed, EnumAccess, Error as _, MapAccess, SeqAccess, VariantAccess, Visitor,
};
use serde::{Deserialize, Deserializer};

/// The full name of an enum's visitor, which differs for each choice of type parameters.
type EnumId = &'static str;

/// Remembers which variants its samples have had.
#[derive(Default)]
pub struct Sampler {
    /// For each variant that has appeared, the enums that lie directly inside it.
    variants: BTreeMap<EnumId, Vec<Option<BTreeSet<EnumId>>>>,
    /// The variants that are being made, outermost first.
    open: Vec<(EnumId, usize)>,
    count: u8,
    /// The full names of the types that have appeared.
    pub types: BTreeSet<&'static str>,
}

impl Sampler {
    /// At least one sample, and as many more as the variants that have not yet appeared need.
    pub fn samples<T: Deserialize<'static>>(&mut self) -> Vec<T> {
        let mut samples = Vec::new();
        while samples.is_empty() || self.variants.keys().any(|id| self.unfinished(id).is_some()) {
            self.count = 0;
            let sample = self.make(std::marker::PhantomData::<T>);
            samples.push(sample.unwrap_or_else(|error| panic!("{}: {error}", type_name::<T>())));
        }
        samples
    }

    /// The first variant of an enum that has not appeared, or that holds one which has not.
    fn unfinished(&self, id: EnumId) -> Option<usize> {
        self.variants[id].iter().position(|inside| {
            inside.as_ref().is_none_or(|it| it.iter().any(|id| self.unfinished(id).is_some()))
        })
    }

    fn make<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.types.insert(type_name::<S::Value>());
        seed.deserialize(self)
    }

    fn next(&mut self) -> u8 {
        self.count = self.count % 100 + 1;
        self.count
    }

    fn text(&mut self) -> &'static str {
        format!("s{}", self.next()).leak()
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $kind:ident $base:expr;)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($base + $kind::from(self.next()))
        }
    )*};
}

macro_rules! methods {
    ($($($method:ident)|+ ($this:ident, $visitor:ident) $body:block)*) => {$($(
        fn $method<V: Visitor<'static>>($this, $visitor: V) -> Result<V::Value, Error> $body
    )+)*};
}

type Names = &'static [&'static str];

impl Deserializer<'static> for &mut Sampler {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8 128;
        deserialize_u16 visit_u16 u16 1000;
        deserialize_u32 visit_u32 u32 100_000;
        deserialize_u64 visit_u64 u64 5_000_000_000;
        deserialize_i16 visit_i16 i16 -1000;
        deserialize_i32 visit_i32 i32 -100_000;
        deserialize_i64 visit_i64 i64 -5_000_000_000;
        deserialize_f32 visit_f32 f32 0.5;
        deserialize_f64 visit_f64 f64 0.5;
    }

    methods! {
        deserialize_bool (self, visitor) { visitor.visit_bool(self.next() % 2 == 1) }
        deserialize_str | deserialize_string (self, visitor) {
            let is_time = type_name::<V>().contains("DateTime");
            visitor.visit_borrowed_str(if is_time { "2027-01-31T14:00:00Z" } else { self.text() })
        }
        deserialize_bytes | deserialize_byte_buf (self, visitor) {
            visitor.visit_borrowed_bytes(self.text().as_bytes())
        }
        deserialize_unit (self, visitor) { visitor.visit_unit() }
        deserialize_option (self, visitor) { visitor.visit_some(self) }
        deserialize_seq (self, visitor) { visitor.visit_seq(Elements(self, 1)) }
        deserialize_map (self, visitor) { visitor.visit_map(Elements(self, 1)) }
        deserialize_any | deserialize_i8 | deserialize_char | deserialize_identifier
            | deserialize_ignored_any (self, _visitor) {
            Err(Error::custom("part of it cannot be sampled"))
        }
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements(self, len))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        _: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let id = type_name::<V>();
        self.types.insert(type_name::<V::Value>());
        self.variants.entry(id).or_insert_with(|| vec![None; variants.len()]);
        let variant = self.unfinished(id).unwrap_or(0);
        self.variants.get_mut(id).unwrap()[variant].get_or_insert_default();
        if let Some(&(outer, variant)) = self.open.last() {
            self.variants.get_mut(outer).unwrap()[variant].get_or_insert_default().insert(id);
        }
        self.open.push((id, variant));
        let value = visitor.visit_enum(&mut *self);
        self.open.pop();
        value
    }
}

/// This many more elements.
struct Elements<'a>(&'a mut Sampler, usize);

impl SeqAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        self.0.make(seed).map(Some)
    }
}

impl MapAccess<'static> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.0.make(seed)
    }
}

impl EnumAccess<'static> for &mut Sampler {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let &(_, variant) = self.open.last().expect("an enum is being made");
        Ok((seed.deserialize(U32Deserializer::new(variant as u32))?, self))
    }
}

impl VariantAccess<'static> for &mut Sampler {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        self.make(seed)
    }

    fn tuple_variant<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}
