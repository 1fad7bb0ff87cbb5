//! Functions that have beaten a WebAssembly compiler, or that are the costliest of their kind
//! within the caps. `journal/decisions/rules/interpreter.md` says where they come from.

use lattice_executor::MAX_FUNCTION_BYTES;

/// What a function needs beside the instructions that are repeated.
const SPARE_BYTES: usize = 3_100;
/// With the few that a step adds, this is the cap.
const OPERANDS: usize = 997;

/// What the shapes refer to, beside a memory.
pub const PRELUDE: &str =
    r#"(table 4096 funcref) (func $none) (func $zero (result i32) i32.const 0)"#;

/// One way to make a module costly.
pub struct Shape {
    pub name: &'static str,
    /// Functions of about this many bytes at most. The first takes one `i32` and gives nothing.
    functions: fn(usize) -> String,
}

impl Shape {
    /// As many of its largest functions as fit in `code_bytes`. The first is called `$shape`.
    pub fn items(&self, code_bytes: usize) -> String {
        let each = code_bytes.min(MAX_FUNCTION_BYTES);
        let functions = (self.functions)(each - SPARE_BYTES).repeat(code_bytes / each);
        functions.replacen("(func", "(func $shape", 1)
    }

    /// Rules that consist of these items, and call the first.
    pub fn module(&self, code_bytes: usize) -> Vec<u8> {
        let text = format!(
            r#"(module (memory (export "memory") 1) {PRELUDE} {}
                 (func (export "alloc") (param i32) (result i32) i32.const 0)
                 (func (export "validate") (param i32 i32 i32) (result i32)
                   (call $shape (i32.const 5000)) i32.const 0))"#,
            self.items(code_bytes)
        );
        wat::parse_str(text).expect("the text is well formed")
    }

    /// # Panics
    /// If there is none of that name.
    pub fn named(name: &str) -> &'static Self {
        SHAPES.iter().find(|shape| shape.name == name).expect("there is such a shape")
    }
}

const fn shape(name: &'static str, functions: fn(usize) -> String) -> Shape {
    Shape { name, functions }
}

pub const SHAPES: &[Shape] = &[
    // Against an optimising compiler.
    shape("copies", copies),
    shape("copies on the stack", |_| copies_on_the_stack()),
    shape("joins", |bytes| joins(bytes / 12)),
    shape("edges", |bytes| branching_over_locals("block", bytes / 10)),
    shape("back edges", |bytes| branching_over_locals("loop", bytes / 10)),
    shape("live values", |bytes| live_values(bytes / 26)),
    shape("loops that branch", |bytes| nested("loop ", "local.get 0 br_if 0 end ", bytes / 7)),
    shape("50,000 locals", |_| function("local.get 0 call $shape", 49_999, "i32")),
    shape("wide calls", |bytes| wide_calls(bytes / 5)),
    shape("wide branches", |bytes| wide_branches(bytes / 4)),
    // Against a compiler that works in one pass.
    shape("taller stack", |bytes| tall(bytes / 9, "block end ", bytes / 5)),
    shape("too many locals", |_| function("", 9_999, "v128").repeat(100)),
    shape("many locals", |_| function("", 9_999, "v128")),
    shape("many functions", |bytes| function("", 0, "i32").repeat(bytes / 210)),
    shape("many parameters", |bytes| {
        function("", 0, "i32")
            + &format!("(func (param {}))", "i64 ".repeat(48)).repeat(bytes / 520)
    }),
    shape("tall blocks", |bytes| tall(OPERANDS, "block end ", bytes / 3)),
    shape("tall sets", |bytes| tall(OPERANDS, "local.tee 0 ", bytes / 2)),
    shape("tall calls", |bytes| tall(OPERANDS, "call $none ", bytes / 2)),
    shape("tall loops", |bytes| tall(OPERANDS, "loop end ", bytes / 3)),
    shape("tall growth", |bytes| tall(OPERANDS, "memory.grow ", bytes / 2)),
    shape("branches", |bytes| tall(OPERANDS, "local.get 0 br_if 0 ", bytes / 4)),
    shape("nested blocks", |bytes| nested("block ", "end ", bytes / 3)),
    shape("nested loops", |bytes| nested("loop ", "end ", bytes / 3)),
    shape("nested ifs", |bytes| nested("local.get 0 if ", "end ", bytes / 5)),
    shape("jumps", |bytes| tall(0, "block br 0 end ", bytes / 5)),
    shape("branch table", |bytes| {
        tall(0, &format!("block local.get 0 br_table {} end ", "0 ".repeat(bytes / 2)), 2)
    }),
    shape("indirect calls", |bytes| tall(0, "local.get 0 call_indirect ", bytes / 5)),
    shape("table reads", |bytes| tall(0, "local.get 0 table.get 0 drop ", bytes / 5)),
    shape("table copies", |bytes| tall(0, &bulk("table.copy"), bytes / 10)),
    shape("memory copies", |bytes| tall(0, &bulk("memory.copy"), bytes / 10)),
    shape("growth", |bytes| tall(1, "memory.grow ", bytes / 2)),
    shape("loads", |bytes| tall(1, "i32.load ", bytes / 3)),
    shape("conversions", |bytes| chain("", "f32.convert_i32_u i32.trunc_f32_u ", bytes / 2)),
    shape("long conversions", |bytes| {
        chain("i64.extend_i32_u", "f64.convert_i64_u i64.trunc_f64_u ", bytes / 2)
    }),
    shape("roots", |bytes| chain("f32.convert_i32_u", "f32.sqrt ", bytes)),
    shape("divisions", |bytes| tall(1, "local.get 0 i32.rem_s ", bytes / 3)),
    // Against the interpreter, which looks down the operands for locals wherever a block begins.
    shape("deep local", |bytes| {
        let (above, steps) = ("i32.const 0 ".repeat(OPERANDS), "block end ".repeat(bytes / 3));
        function(&format!("local.get 0 {above} {steps} return"), 0, "i32")
    }),
    shape("deep and shallow locals", |bytes| {
        let (above, step) = ("i32.const 0 ".repeat(OPERANDS), "local.get 0 block end drop ");
        function(&format!("local.get 0 {above} {} return", step.repeat(bytes / 6)), 0, "i32")
    }),
    // Against the meter, which adds most to these.
    shape("calls that branch", |bytes| tall(0, "call $zero br_if 0 ", bytes / 4)),
    shape("loops that call", |bytes| tall(0, "loop call $zero br_if 0 end ", bytes / 7)),
    shape("arms that call", |bytes| {
        tall(0, "call $zero if call $none else call $none end ", bytes / 10)
    }),
    shape("short arms", |bytes| tall(0, "call $zero if nop else nop end ", bytes / 8)),
    shape("block parameters", |bytes| {
        tall(OPERANDS, "block (param i32) drop end local.get 0 ", bytes / 6)
    }),
];

fn function(body: &str, locals: usize, kind: &str) -> String {
    format!("(func (param i32) (local {}) {body})", format!("{kind} ").repeat(locals))
}

/// The text once for each number from 1 to `count`, which takes the place of `#`.
fn each(text: &str, count: usize) -> String {
    (1..=count).map(|number| text.replace('#', &number.to_string())).collect()
}

/// A switch on the parameter, with `count` arms that are alike.
fn arms(count: usize, arm: &str) -> String {
    let (blocks, arms) = ("block ".repeat(count), format!("end {arm} ").repeat(count));
    format!("{blocks} local.get 0 br_table 0 {} {arms}", each("# ", count - 1))
}

fn tall(operands: usize, step: &str, steps: usize) -> String {
    let (pushes, drops) = ("i32.const 0 ".repeat(operands), "drop ".repeat(operands));
    function(&format!("{pushes} {} {drops}", step.repeat(steps)), 1, "i32")
}

fn chain(first: &str, step: &str, steps: usize) -> String {
    function(&format!("local.get 0 {first} {} drop", step.repeat(steps)), 0, "i32")
}

fn nested(opening: &str, closing: &str, depth: usize) -> String {
    function(&(opening.repeat(depth) + &closing.repeat(depth)), 0, "i32")
}

fn bulk(instruction: &str) -> String {
    format!("local.get 0 local.get 0 local.get 0 {instruction} ")
}

/// An optimiser copies a pure computation into each arm that uses its result.
fn copies(bytes: usize) -> String {
    let steps = "i32.const 7 i32.rem_s ".repeat(bytes / 4);
    let arms = arms(bytes / 56, "local.get 0 local.get 1 i32.store return");
    function(&format!("local.get 0 {steps} local.set 1 {arms}"), 1, "i32")
}

/// Each of those copies gets its own place on the native stack. The arms never
/// run: it only calls itself, as deep as its parameter says.
fn copies_on_the_stack() -> String {
    let step = |at| format!("local.get {at} i64.popcnt local.set {} ", at + 1);
    let steps: String = (1..100).map(step).collect();
    let fold: String = (1..100).rev().map(|at| format!("local.get {at} i64.rotl ")).collect();
    let arm = "local.get 0 local.get 100 i64.store local.get 0 i32.load offset=16
        if local.get 0 local.get 1 i64.store offset=8 return end";
    let body = format!(
        "(if (local.get 0) (then (call $shape (i32.sub (local.get 0) (i32.const 1)))))
         (br_if 0 (i32.ge_s (local.get 0) (i32.const 0)))
         local.get 0 i64.load local.set 1 {steps}
         local.get 100 {fold} local.set 1 {}",
        arms(100, arm)
    );
    function(&body, 100, "i64")
}

fn sets(locals: usize) -> String {
    format!("local.get 0 i32.load {} drop ", each("local.tee # ", locals))
}

/// Every local has two possible values at every join.
fn joins(locals: usize) -> String {
    let locals = locals.min(9_999);
    let joins = arms(locals / 5, "").replacen("end", &format!("end {}", sets(locals)), 1);
    function(&(joins + &each("local.get # drop ", locals)), locals, "i32")
}

/// Every branch carries every local.
fn branching_over_locals(opening: &str, locals: usize) -> String {
    let locals = locals.min(9_999);
    let (uses, branch) = (each("local.get # drop ", locals), "local.get 0 br_if 0 ");
    let inner = [branch, &sets(locals), &branch.repeat(locals / 2)].concat();
    let body = match opening {
        "loop" => format!("loop {uses} {inner} end"),
        _ => format!("block {inner} end {uses}"),
    };
    function(&body, locals, "i32")
}

/// Every local is live across every call.
fn live_values(locals: usize) -> String {
    let loads = each("local.get 0 i32.load offset=# local.set # ", locals);
    let calls = "(if (local.get 0) (then call $none))".repeat(locals);
    function(
        &[loads, calls, each("local.get 0 local.get # i32.store ", locals)].concat(),
        locals,
        "i32",
    )
}

/// Each call gives 32 vectors, and the next takes them.
fn wide_calls(calls: usize) -> String {
    let vectors = "v128 ".repeat(32);
    let call = format!("local.get 0 call_indirect (param {vectors}) (result {vectors}) ");
    function(&format!("{} {} return", "local.get 1 ".repeat(32), call.repeat(calls)), 1, "v128")
}

/// Each branch moves 32 vectors.
fn wide_branches(branches: usize) -> String {
    let (vectors, values) = ("v128 ".repeat(32), "local.get 1 ".repeat(32));
    let branches = "local.get 0 br_if 0 ".repeat(branches);
    let body = format!("block (result {vectors}) i32.const 0 {values} {branches} br 0 end return");
    function(&body, 1, "v128")
}
