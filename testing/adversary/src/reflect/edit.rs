//! Sets fields to their edges, and invents messages.

use super::{
    Kind, engine,
    field::{Field, Schema, Value, definition, inner_name, parts},
};
use borsh::schema::Definition;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The most items that an edit gives a list, and the most bytes that those may have together.
const LONG_LIST: usize = 256;
const LONG_LIST_BYTES: usize = 64 << 10;
/// Flipping this bit of a BLS signature negates it, so that only a pairing can tell.
const SIGN_BIT: u8 = 0x20;
const BLS_BYTES: usize = size_of::<lattice_protocol::BlsSignature>();

/// What a field is set to. An enum counts as the number of its variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Edge {
    /// A list becomes empty.
    Zero,
    /// A list's items are repeated until it is long.
    Most,
    /// A list gets its last item twice. Bytes have one bit flipped.
    OneMore,
    /// A list loses its last item. Bytes have one bit flipped.
    OneLess,
    Random,
    /// The newest value that the liars have heard in a like field.
    Heard,
}

impl Edge {
    pub const ALL: [Self; 6] =
        [Self::Zero, Self::Most, Self::OneMore, Self::OneLess, Self::Random, Self::Heard];

    fn number(self, old: u64, most: u64, rng: &mut impl Rng) -> u64 {
        match self {
            Self::Zero => 0,
            Self::Most => most,
            Self::OneMore => old.saturating_add(1).min(most),
            Self::OneLess => old.saturating_sub(1),
            Self::Random => rng.random_range(0..=most),
            Self::Heard => old,
        }
    }
}

/// By the name of the field. `*` stands for every number and hash that has no edit of its own.
pub type Edits = BTreeMap<String, Edge>;

/// Real values to lie with: numbers by their field's name and type, and hashes by their type.
#[derive(Default)]
pub struct Heard(BTreeMap<(&'static str, &'static str), Value>);

impl Heard {
    /// Later messages replace earlier ones.
    pub fn note(&mut self, field: &Field) {
        match Self::key(field) {
            Some(key) => _ = self.0.insert(key, field.value.clone()),
            None => field.children().iter().for_each(|child| self.note(child)),
        }
    }

    fn key(field: &Field) -> Option<(&'static str, &'static str)> {
        match (&field.value, field.children()) {
            (Value::Number { .. } | Value::Bytes { .. }, _) => {
                Some((field.name, field.declaration))
            }
            (Value::Struct(_), [Field { value: Value::Bytes { .. }, .. }]) => {
                Some(("", field.declaration))
            }
            _ => None,
        }
    }

    /// Whether it had a value for `field`.
    fn fill(&self, field: &mut Field) -> bool {
        let Some(value) = Self::key(field).and_then(|key| self.0.get(&key)) else { return false };
        let name = field.name;
        field.value = value.clone();
        field.children_mut().iter_mut().for_each(|child| child.name = name);
        true
    }
}

/// Makes values of any type, out of what was heard, zeros, and lists of one item.
pub(super) struct Inventor<'a> {
    pub schema: Schema,
    pub holding: Option<&'a str>,
    pub heard: &'a Heard,
}

impl Inventor<'_> {
    fn field(&self, name: &'static str, declaration: &'static str) -> Field {
        let value = match definition(self.schema, declaration) {
            &Definition::Primitive(width) => Value::Number { number: 0, width: width.into() },
            Definition::Sequence { length_width, length_range, elements } => {
                let counted = *length_width > 0;
                let length = if counted { 1 } else { *length_range.end() as usize };
                if elements == "u8" {
                    // A letter, because the bytes may be a name.
                    Value::Bytes { bytes: vec![b'a'; length].into(), counted }
                } else {
                    Value::List { items: vec![self.field(elements, elements); length], counted }
                }
            }
            Definition::Enum { variants, .. } => {
                let wanted = variants.iter().position(|it| Some(&*it.1) == self.holding);
                return self.variant(name, declaration, wanted.unwrap_or(0));
            }
            other => {
                let parts = parts(name, other).into_iter();
                Value::Struct(parts.map(|(name, part)| self.field(name, part)).collect())
            }
        };
        let mut field = Field { name, declaration, value };
        self.heard.fill(&mut field);
        field
    }

    pub fn variant(&self, name: &'static str, declaration: &'static str, place: usize) -> Field {
        let (tag, variant, inner) = &variants(self.schema, declaration)[place];
        let inner = Box::new(self.field(inner_name(name, variant), inner));
        Field { name, declaration, value: Value::Variant { tag: *tag as u8, variant, inner } }
    }
}

fn variants(schema: Schema, declaration: &str) -> &'static [(i64, String, String)] {
    match definition(schema, declaration) {
        Definition::Enum { variants, .. } => variants,
        _ => &[],
    }
}

impl Field {
    /// Edits a whole message of this kind. A list is edited before its items.
    pub fn edit(&mut self, kind: &Kind, edits: &Edits, heard: &Heard, rng: &mut impl Rng) {
        self.edit_within(kind.schema, edits, heard, rng);
    }

    fn edit_within(&mut self, schema: Schema, edits: &Edits, heard: &Heard, rng: &mut impl Rng) {
        let is_leaf =
            matches!(self.value, Value::Number { .. } | Value::Bytes { counted: false, .. });
        match edits.get(self.name).or(edits.get("*").filter(|_| is_leaf)) {
            Some(Edge::Heard) if heard.fill(self) => return,
            Some(&edge) => self.set(edge, Inventor { schema, holding: None, heard }, rng),
            None => {}
        }
        let schema = if matches!(self.value, Value::Engine(_)) { engine::schema() } else { schema };
        for child in self.children_mut() {
            child.edit_within(schema, edits, heard, rng);
        }
    }

    fn set(&mut self, edge: Edge, inventor: Inventor, rng: &mut impl Rng) {
        match &mut self.value {
            Value::Number { width: 0, .. } => {}
            Value::Number { number, width } => {
                let bits = if self.declaration == "bool" { 1 } else { 8 * *width };
                *number = edge.number(*number, u64::MAX >> (64 - bits), rng);
            }
            Value::Bytes { bytes, .. } if !bytes.is_empty() => {
                let mut new = bytes.to_vec();
                match edge {
                    Edge::Zero => new.fill(0),
                    Edge::Most => new.fill(u8::MAX),
                    Edge::OneMore | Edge::OneLess => {
                        new[bytes.len().saturating_sub(BLS_BYTES)] ^= SIGN_BIT;
                    }
                    Edge::Random => rng.fill_bytes(&mut new),
                    Edge::Heard => {}
                }
                *bytes = new.into();
            }
            Value::List { items, counted: true } if !items.is_empty() => {
                let fitting = LONG_LIST_BYTES / items[0].encode().len().max(1);
                let most = LONG_LIST.min(fitting).max(items.len());
                let length = edge.number(items.len() as u64, most as u64, rng) as usize;
                *items = items.iter().cycle().take(length).cloned().collect();
            }
            Value::Variant { tag, .. } => {
                let last = variants(inventor.schema, self.declaration).len() as u64 - 1;
                let place = edge.number((*tag).into(), last, rng);
                if place != u64::from(*tag) {
                    *self = inventor.variant(self.name, self.declaration, place as usize);
                }
            }
            _ => {}
        }
    }
}
