//! Finds the loads that can hold up a later load, so that they can be priced as cache misses.
//!
//! A processor overlaps many misses, unless one load's address comes from another load: then it
//! waits for each in turn. A flat price that covered this would make hashing unaffordable. So only
//! a load whose *result* can reach an address, or the target of a jump, pays more.
//!
//! The analysis is a graph of which values come from which. It ignores the order of instructions,
//! and takes time linear in the module. It decides fuel, so it is part of the protocol.

use std::collections::BTreeMap;

use wasmparser::Operator;

type Node = u32;

/// Whatever reaches this node steers a load or a jump.
const ADDRESS: Node = 0;
/// Constants, and values in unreachable code. It comes from nothing.
const CONSTANT: Node = 1;

/// Where values are kept or passed. The first number is a function's or a global's index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Local(u32, u32),
    Arguments(u32),
    Results(u32),
    Global(u32),
    /// What any indirect call returns.
    AnyResults,
}

pub(crate) struct Flows {
    /// For each node, the newest of the edges that lead to it.
    newest: Vec<Option<u32>>,
    /// Where each edge comes from, and the edge before it that leads to the same node.
    edges: Vec<(Node, Option<u32>)>,
    places: BTreeMap<Place, Node>,
    /// Each load's result, with its offset in the module.
    loads: Vec<(Node, usize)>,
    function: u32,
    operands: Vec<Node>,
}

impl Flows {
    pub fn new() -> Self {
        let (places, loads, operands) = (BTreeMap::new(), Vec::new(), Vec::new());
        Self { newest: vec![None; 2], edges: Vec::new(), places, loads, function: 0, operands }
    }

    pub fn enter(&mut self, function: u32, parameters: u32) {
        self.function = function;
        self.operands.clear();
        let arguments = self.place(Place::Arguments(function));
        for parameter in 0..parameters {
            self.put(Place::Local(function, parameter), &[arguments]);
        }
        let results = self.place(Place::Results(function));
        self.put(Place::AnyResults, &[results]);
    }

    /// Follows one instruction, which takes `taken` operands and leaves `height` on the stack.
    pub fn follow(&mut self, at: &Instruction<'_>, taken: usize, height: usize) {
        use Operator::*;
        let inputs = self.operands.split_off(self.operands.len().saturating_sub(taken));
        let function = self.function;
        let output = match *at.operator {
            LocalGet { local_index } => self.place(Place::Local(function, local_index)),
            LocalSet { local_index } | LocalTee { local_index } => {
                self.put(Place::Local(function, local_index), &inputs);
                inputs.first().copied().unwrap_or(CONSTANT)
            }
            GlobalGet { global_index } => self.place(Place::Global(global_index)),
            GlobalSet { global_index } => self.put(Place::Global(global_index), &inputs),
            Call { function_index } => {
                self.put(Place::Arguments(function_index), &inputs);
                self.place(Place::Results(function_index))
            }
            CallIndirect { .. } => {
                self.steer(&inputs);
                self.place(Place::AnyResults)
            }
            Return => self.put(Place::Results(function), &inputs),
            End if at.ends_function => self.put(Place::Results(function), &inputs),
            // The condition steers nothing: the processor guesses it and goes on.
            If { .. } | BrIf { .. } => self.steer(&inputs[..inputs.len().saturating_sub(1)]),
            // Values that cross from one block to another are rare, and are not followed.
            Block { .. } | Loop { .. } | Else | End | Br { .. } | BrTable { .. } => {
                self.steer(&inputs)
            }
            MemoryCopy { .. } | TableGet { .. } => self.steer(&inputs),
            _ if at.is_load => {
                self.steer(&inputs[..inputs.len().min(1)]);
                // A load into a lane also passes on the rest of its vector.
                let result = self.node(inputs.get(1..).unwrap_or_default());
                self.loads.push((result, at.offset));
                result
            }
            _ if inputs.is_empty() => CONSTANT,
            _ if inputs.len() == 1 => inputs[0],
            _ => self.node(&inputs),
        };
        self.operands.resize(height, output);
    }

    /// The offsets of the loads whose results can steer a load or a jump, in ascending order.
    pub fn chased_loads(mut self) -> Vec<usize> {
        let mut reached = vec![false; self.newest.len()];
        let mut next = vec![ADDRESS];
        while let Some(node) = next.pop() {
            reached[node as usize] = true;
            let mut edge = self.newest[node as usize].take();
            while let Some((source, earlier)) = edge.map(|edge| self.edges[edge as usize]) {
                next.push(source);
                edge = earlier;
            }
        }
        let chased = self.loads.iter().filter(|(node, _)| reached[*node as usize]);
        chased.map(|(_, offset)| *offset).collect()
    }

    fn node(&mut self, sources: &[Node]) -> Node {
        let node = self.newest.len() as Node;
        self.newest.push(None);
        self.connect(node, sources);
        node
    }

    fn connect(&mut self, node: Node, sources: &[Node]) {
        for &source in sources.iter().filter(|&&source| source != CONSTANT) {
            let earlier = self.newest[node as usize].replace(self.edges.len() as u32);
            self.edges.push((source, earlier));
        }
    }

    fn place(&mut self, place: Place) -> Node {
        *self.places.entry(place).or_insert_with(|| {
            self.newest.push(None);
            self.newest.len() as Node - 1
        })
    }

    fn put(&mut self, place: Place, values: &[Node]) -> Node {
        let node = self.place(place);
        self.connect(node, values);
        node
    }

    fn steer(&mut self, values: &[Node]) -> Node {
        self.connect(ADDRESS, values);
        CONSTANT
    }
}

/// An instruction in its place.
pub(crate) struct Instruction<'a> {
    pub operator: &'a Operator<'a>,
    pub offset: usize,
    pub is_load: bool,
    pub ends_function: bool,
}

/// Whether the instruction that begins with these bytes reads linear memory into a value.
pub(crate) fn is_load(code: &[u8]) -> bool {
    const VECTOR_PREFIX: u8 = 0xfd;
    let Some((&opcode, rest)) = code.split_first() else { return false };
    if opcode != VECTOR_PREFIX {
        return (0x28..=0x35).contains(&opcode);
    }
    let vector_opcode = wasmparser::BinaryReader::new(rest, 0).read_var_u32();
    matches!(vector_opcode, Ok(0x00..=0x0a | 0x54..=0x57 | 0x5c | 0x5d))
}
