//! Reads and writes Borsh by its schema.

use super::engine;
use borsh::schema::{BorshSchemaContainer, Definition, Fields};
use bytes::{Buf, Bytes};

pub(super) type Schema = &'static BorshSchemaContainer;

/// A message, or any part of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    /// A field without a name of its own has that of its wrapper, or else of its type.
    pub(super) name: &'static str,
    /// Its type's name.
    pub(super) declaration: &'static str,
    pub(super) value: Value,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Value {
    Number {
        number: u64,
        width: usize,
    },
    /// Arrays are not `counted`: their length is not written.
    Bytes {
        bytes: Bytes,
        counted: bool,
    },
    List {
        items: Vec<Field>,
        counted: bool,
    },
    Struct(Vec<Field>),
    Variant {
        tag: u8,
        variant: &'static str,
        inner: Box<Field>,
    },
    /// Bytes that hold a vote or a certificate in the engine's own encoding.
    Engine(Box<Field>),
}

pub(super) fn definition(schema: Schema, declaration: &str) -> &'static Definition {
    schema.get_definition(declaration).expect("a schema defines every type that it names")
}

/// The names and the types of the parts of a struct or a tuple that is itself called `name`.
pub(super) fn parts(
    name: &'static str,
    definition: &'static Definition,
) -> Vec<(&'static str, &'static str)> {
    match definition {
        Definition::Struct { fields: Fields::NamedFields(all) } => {
            all.iter().map(|(name, declaration)| (&**name, &**declaration)).collect()
        }
        Definition::Struct { fields: Fields::UnnamedFields(all) }
        | Definition::Tuple { elements: all } => match &all[..] {
            [only] => vec![(name, only)],
            _ => all.iter().map(|declaration| (&**declaration, &**declaration)).collect(),
        },
        _ => Vec::new(),
    }
}

/// What a variant's contents are called.
pub(super) fn inner_name(outer: &'static str, variant: &'static str) -> &'static str {
    if variant == "Some" { outer } else { variant }
}

impl Field {
    pub(super) fn read(
        schema: Schema,
        name: &'static str,
        declaration: &'static str,
        rest: &mut Bytes,
    ) -> Option<Self> {
        let value = match definition(schema, declaration) {
            &Definition::Primitive(width) => {
                let width = usize::from(width);
                Value::Number { number: rest.try_get_uint_le(width).ok()?, width }
            }
            Definition::Sequence { length_width, length_range, elements } => {
                let counted = *length_width > 0;
                let length =
                    if counted { rest.try_get_u32_le().ok()?.into() } else { *length_range.end() };
                let length = usize::try_from(length).ok().filter(|&it| it <= rest.len())?;
                if elements == "u8" {
                    Value::Bytes { bytes: rest.split_to(length), counted }
                } else {
                    let items = (0..length).map(|_| Self::read(schema, elements, elements, rest));
                    Value::List { items: items.collect::<Option<_>>()?, counted }
                }
            }
            Definition::Enum { variants, .. } => {
                let tag = rest.try_get_u8().ok()?;
                let (_, variant, inner) = variants.iter().find(|it| it.0 == i64::from(tag))?;
                let inner = Self::read(schema, inner_name(name, variant), inner, rest)?;
                Value::Variant { tag, variant, inner: Box::new(inner) }
            }
            other => {
                let read = |(name, declaration)| Self::read(schema, name, declaration, rest);
                Value::Struct(parts(name, other).into_iter().map(read).collect::<Option<_>>()?)
            }
        };
        Some(Self { name, declaration, value })
    }

    pub fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        self.write(&mut out);
        out.into()
    }

    fn write(&self, out: &mut Vec<u8>) {
        let count = |out: &mut Vec<u8>, counted: bool, length: usize| {
            if counted {
                out.extend((length as u32).to_le_bytes());
            }
        };
        match &self.value {
            Value::Number { number, width } => out.extend(&number.to_le_bytes()[..*width]),
            Value::Bytes { bytes, counted } => {
                count(out, *counted, bytes.len());
                out.extend_from_slice(bytes);
            }
            Value::List { items, counted } => {
                count(out, *counted, items.len());
                items.iter().for_each(|item| item.write(out));
            }
            Value::Struct(fields) => fields.iter().for_each(|field| field.write(out)),
            Value::Variant { tag, inner, .. } => {
                out.push(*tag);
                inner.write(out);
            }
            Value::Engine(opened) => {
                let bytes = engine::close(opened);
                count(out, true, bytes.len());
                out.extend_from_slice(&bytes);
            }
        }
    }

    pub(super) fn children(&self) -> &[Self] {
        match &self.value {
            Value::Number { .. } | Value::Bytes { .. } => &[],
            Value::List { items: all, .. } | Value::Struct(all) => all,
            Value::Variant { inner, .. } | Value::Engine(inner) => std::slice::from_ref(inner),
        }
    }

    pub(super) fn children_mut(&mut self) -> &mut [Self] {
        match &mut self.value {
            Value::Number { .. } | Value::Bytes { .. } => &mut [],
            Value::List { items: all, .. } | Value::Struct(all) => all,
            Value::Variant { inner, .. } | Value::Engine(inner) => std::slice::from_mut(inner),
        }
    }

    fn any(&self, is: &impl Fn(&Self) -> bool) -> bool {
        is(self) || self.children().iter().any(|child| child.any(is))
    }

    /// Whether this variant of some enum is anywhere in it.
    pub fn holds(&self, wanted: &str) -> bool {
        self.any(&|one| matches!(one.value, Value::Variant { variant, .. } if variant == wanted))
    }

    /// Whether it holds a signature or a ticket's secret, and so proves something.
    pub fn is_signed(&self) -> bool {
        self.any(&|one| ["signature", "secret"].contains(&one.name))
    }
}
