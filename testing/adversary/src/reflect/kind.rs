//! Every kind of message, and what a rule can name in each.

use super::{
    edit::Inventor,
    engine,
    field::{Field, Schema, definition, inner_name, parts},
};
use borsh::schema::{BorshSchemaContainer, Definition};
use bytes::Bytes;
use lattice_consensus::wire::{ConsensusMessage, EngineMessage};
use lattice_net::Lane;
use lattice_protocol::decode;
use lattice_validator::wire::Message;
use std::{collections::BTreeMap, sync::LazyLock};

/// Each wire type, with its prefix in the names of kinds and with its lane.
static FAMILIES: LazyLock<[(&str, Lane, BorshSchemaContainer); 3]> = LazyLock::new(|| {
    [
        ("engine", Lane::Engine, BorshSchemaContainer::for_type::<EngineMessage>()),
        ("consensus", Lane::Log, BorshSchemaContainer::for_type::<ConsensusMessage>()),
        ("validator", Lane::Duty, BorshSchemaContainer::for_type::<Message>()),
    ]
});

static KINDS: LazyLock<Vec<Kind>> = LazyLock::new(|| {
    let mut kinds = Vec::new();
    for (prefix, lane, schema) in &*FAMILIES {
        let Definition::Enum { variants, .. } = definition(schema, schema.declaration()) else {
            panic!("every wire type is an enum");
        };
        for (tag, variant, declaration) in variants {
            let mut kind = Kind {
                name: format!("{prefix}.{variant}"),
                fields: BTreeMap::new(),
                variants: Vec::new(),
                schema,
                lane: *lane,
                tag: *tag as u8,
            };
            kind.survey(schema, variant, declaration, 0);
            kinds.push(kind);
        }
    }
    kinds
});

/// One variant of one of the wire types.
#[derive(Debug)]
pub struct Kind {
    /// Such as `engine.Vote`.
    pub name: String,
    /// The name of every field that it can hold, and within how many structs the outermost lies.
    pub fields: BTreeMap<&'static str, usize>,
    /// The variants of the outermost enums that it can hold.
    pub variants: Vec<&'static str>,
    pub(super) schema: Schema,
    lane: Lane,
    tag: u8,
}

impl Kind {
    pub fn all() -> &'static [Self] {
        &KINDS
    }

    pub fn of(lane: Lane, message: &[u8]) -> Option<&'static Self> {
        let lane = if lane == Lane::Bulk { Lane::Duty } else { lane };
        KINDS.iter().find(|kind| kind.lane == lane && message.first() == Some(&kind.tag))
    }

    /// The lane on which an honest validator would send `message`.
    pub fn lane(&self, message: &[u8]) -> Lane {
        let bulk = || decode::<Message>(message).map_or(Lane::Duty, |message| message.lane());
        if self.lane == Lane::Duty { bulk() } else { self.lane }
    }

    pub fn read(&self, message: &Bytes) -> Option<Field> {
        let declaration = self.schema.declaration();
        let mut field = Field::read(self.schema, declaration, declaration, &mut message.clone())?;
        if self.lane == Lane::Engine {
            engine::open_all(&mut field);
        }
        Some(field)
    }

    /// A message of this kind that nobody sent. It holds the variant `holding` wherever it can.
    pub fn invent(&self, holding: Option<&str>, heard: &super::Heard) -> Field {
        let declaration = self.schema.declaration();
        let inventor = Inventor { schema: self.schema, holding, heard };
        inventor.variant(declaration, declaration, self.tag.into())
    }

    fn survey(&mut self, schema: Schema, name: &'static str, declaration: &str, depth: usize) {
        let definition = definition(schema, declaration);
        let parts = parts(name, definition);
        if !matches!(definition, Definition::Struct { .. } | Definition::Tuple { .. }) {
            let least = self.fields.entry(name).or_insert(depth);
            *least = depth.min(*least);
        }
        match definition {
            Definition::Sequence { elements, length_width, .. } if elements == "u8" => {
                let opened = engine::schema();
                if self.lane == Lane::Engine && *length_width > 0 && !std::ptr::eq(schema, opened) {
                    self.survey(opened, name, opened.declaration(), 0);
                }
            }
            Definition::Sequence { elements, .. } => self.survey(schema, elements, elements, depth),
            Definition::Enum { variants, .. } => {
                for (_, variant, inner) in variants {
                    if depth < 4 && !self.variants.contains(&&**variant) {
                        self.variants.push(variant);
                    }
                    self.survey(schema, inner_name(name, variant), inner, depth + 1);
                }
            }
            _ => {
                let depth = depth + usize::from(parts.len() > 1);
                parts.into_iter().for_each(|(name, part)| self.survey(schema, name, part, depth));
            }
        }
    }
}
