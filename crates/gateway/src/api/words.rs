//! Protobuf holds an enum as a number. In JSON it is a word. `build/proto.rs` names these for serde.

use std::marker::PhantomData;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub struct One<E>(PhantomData<E>);
pub struct Many<E>(PhantomData<E>);

pub fn is_unspecified(number: &i32) -> bool {
    *number == 0
}

impl<E: TryFrom<i32> + Into<i32> + Serialize + for<'a> Deserialize<'a>> One<E> {
    pub fn serialize<S: Serializer>(number: &i32, to: S) -> Result<S::Ok, S::Error> {
        E::try_from(*number).ok().serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<i32, D::Error> {
        E::deserialize(from).map(E::into)
    }
}

impl<E: TryFrom<i32> + Into<i32> + Serialize + for<'a> Deserialize<'a>> Many<E> {
    pub fn serialize<S: Serializer>(numbers: &[i32], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(numbers.iter().map(|number| E::try_from(*number).ok()))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<i32>, D::Error> {
        Ok(Vec::<E>::deserialize(from)?.into_iter().map(E::into).collect())
    }
}
