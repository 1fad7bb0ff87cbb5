//! Times blocks in workers against Wasmtime set up like Polkadot: WebAssembly 1.0, a stack counter
//! around each call, and no fuel. `experiments/engines/README.md` says how to make the programs.
//!
//!     cargo run --release -p lattice-compiler --example against_polkadot FOLDER

use lattice_executor::{
    Limits, Outcome, Program,
    engine::{HOST_FUNCTIONS, HOST_MODULE},
    toy,
};
use lattice_sandbox::{Rules, Sandbox};
use std::{convert::Infallible, env, fs, path::Path, time::Instant};
use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, GlobalSection, GlobalType, ValType,
    reencode::{self, Reencode, utils},
};
use wasmparser::{FunctionBody, GlobalSectionReader, Operator, Parser};
use wasmtime::{
    Caller, Config, Engine, InstancePre, Linker, Memory, Module, OptLevel, Result, Store,
};

const RUNS: usize = 21;
const LIMITS: Limits = Limits { fuel: 1 << 40, memory_bytes: 256 << 20 };
/// Each block's name, and its rules'.
const BLOCKS: [(&str, &str); 8] = [
    ("toy", "toy"),
    ("payments", "payments"),
    ("transfers", "evm"),
    ("swaps", "evm"),
    ("arithmetic", "evm"),
    ("pairing", "pairing"),
    ("hashing", "hashing"),
    ("maps", "maps"),
];

/// With the index of its global.
struct StackCounter(u32);

impl Reencode for StackCounter {
    type Error = Infallible;

    fn parse_global_section(
        &mut self,
        to: &mut GlobalSection,
        from: GlobalSectionReader,
    ) -> Result<(), reencode::Error> {
        self.0 = from.count();
        utils::parse_global_section(self, to, from)?;
        let kind = GlobalType { val_type: ValType::I32, mutable: true, shared: false };
        to.global(kind, &ConstExpr::i32_const(0));
        Ok(())
    }

    fn parse_function_body(
        &mut self,
        to: &mut CodeSection,
        from: FunctionBody,
    ) -> Result<(), reencode::Error> {
        let (mut function, depth) = (self.new_function_with_parsed_locals(&from)?, self.0);
        for operator in from.get_operators_reader()? {
            let is_call =
                matches!(operator, Ok(Operator::Call { .. } | Operator::CallIndirect { .. }));
            if is_call {
                let mut code = function.instructions();
                code.global_get(depth).i32_const(32).i32_add().global_set(depth).global_get(depth);
                code.i32_const(1 << 16).i32_gt_u().if_(BlockType::Empty).unreachable().end();
            }
            let mut code = function.instruction(&self.instruction(operator?)?).instructions();
            if is_call {
                code.global_get(depth).i32_const(32).i32_sub().global_set(depth);
            }
        }
        to.function(&function);
        Ok(())
    }
}

fn anchor(wasm: &[u8]) -> Result<InstancePre<Option<Memory>>> {
    let (mut counted, mut config) = (wasm_encoder::Module::new(), Config::new());
    StackCounter(0).parse_core_module(&mut counted, Parser::new(0), wasm)?;
    config.cranelift_opt_level(OptLevel::SpeedAndSize).cranelift_nan_canonicalization(true);
    let module = Module::from_binary(&Engine::new(&config)?, &counted.finish())?;
    let mut linker = Linker::new(module.engine());
    type Call<'a> = Caller<'a, Option<Memory>>;
    for function in &HOST_FUNCTIONS {
        let work = |mut call: Call<'_>, a, b, c, d| -> Result<u32> {
            let memory = call.data().expect("it has an instance").data_mut(&mut call);
            Ok(function.call(memory, &mut { i64::MAX }, None, [a, b, c, d])?)
        };
        let (three, name) = (move |call: Call<'_>, a, b, c| work(call, a, b, c, 0), function.name);
        match function.arity {
            (3, 0) => linker.func_wrap(HOST_MODULE, name, move |it: Call<'_>, a, b, c| {
                three(it, a, b, c).map(drop)
            }),
            (3, 1) => linker.func_wrap(HOST_MODULE, name, three),
            _ => linker.func_wrap(HOST_MODULE, name, work),
        }?;
    }
    linker.instantiate_pre(&module)
}

fn run_anchor(
    linked: &InstancePre<Option<Memory>>,
    parent: &[u8],
    bundle: &[u8],
) -> Result<Vec<u8>> {
    let mut store = Store::new(linked.module().engine(), None);
    let instance = linked.instantiate(&mut store)?;
    let memory = instance.get_memory(&mut store, "memory").expect("rules export it");
    *store.data_mut() = Some(memory);
    let alloc = instance.get_typed_func::<u32, u32>(&mut store, "alloc")?;
    let mut put = |bytes: &[u8]| -> Result<u32> {
        let at = alloc.call(&mut store, bytes.len() as u32)?;
        Ok(memory.write(&mut store, at as usize, bytes).map(|()| at)?)
    };
    let arguments = (put(parent)?, put(bundle)?, bundle.len() as u32);
    let at: u32 = instance.get_typed_func(&mut store, "validate")?.call(&mut store, arguments)?;
    Ok(memory.data(&store)[at as usize..][..32].into())
}

/// Gives the median times of the interpreter and of compiled code, over the anchor's.
fn compare(sandbox: &Sandbox, folder: &Path, (name, program): (&str, &str)) -> Result<[f64; 2]> {
    let read = |stem, kind| fs::read(folder.join(format!("{stem}.{kind}")));
    let (case, module) = (read(name, "cases")?.leak(), read(program, "wasm")?.into());
    // Four lengths, the parent's head, the new head, a name and the bundle.
    let (parent, bundle) = (case[32..64].try_into()?, &case[96 + usize::from(case[0])..]);
    let (anchor, rules) =
        (anchor(&read(program, "mvp")?)?, Rules { hash: [0; 32], module, limits: LIMITS });
    let (head, mut fuel) = (run_anchor(&anchor, &case[32..64], bundle)?, 0);
    let mut run = |sandbox: &Sandbox, rules: &Rules| match sandbox
        .start(rules.clone(), parent, bundle.into())
        .finish()
    {
        Ok(Outcome::Head { head: ours, fuel_used, .. }) if ours[..] == head => fuel = fuel_used,
        other => panic!("{name}: {other:?}"),
    };
    let rules = Rules { hash: lattice_executor::crypto::blake3(name.as_bytes()), ..rules };
    let compiling = ms(|| sandbox.compile(&rules).expect("they compile"));
    let program = Program::prepare(&rules.module, LIMITS)?;
    let interpreted = median([(); 3].map(|()| ms(|| drop(program.run(parent, bundle.into())))));
    let turns = [(); RUNS]
        .map(|()| [ms(|| drop(run_anchor(&anchor, &parent, bundle))), ms(|| run(sandbox, &rules))]);
    let [anchor, compiled] = [0, 1].map(|engine| median(turns.map(|turn| turn[engine])));
    println!(
        "{name:12} {anchor:9.1} {:12.2} {:9.2} {compiling:13.0} {fuel:11}",
        interpreted / anchor,
        compiled / anchor
    );
    Ok([interpreted / anchor, compiled / anchor])
}

/// Blocks of the toy with no work, of many chains in turn, as a validator gets them.
fn small_blocks(sandbox: &Sandbox) {
    for bytes in [100, 100 << 10, 5 << 20] {
        let toy = |variant: u8| Rules {
            hash: [variant; 32],
            module: toy::module(variant.into()).into(),
            limits: LIMITS,
        };
        let (toys, bundle) = (Vec::from_iter((0..32).map(toy)), &*vec![0; bytes].leak());
        let time = |toys: &[Rules], run: &dyn Fn(&Rules)| {
            median::<201>(std::array::from_fn(|at| ms(|| run(&toys[at % toys.len()]))))
        };
        let here = |it: &Rules| {
            _ = Program::prepare(&it.module, LIMITS).unwrap().run([0; 32], bundle.into()).unwrap()
        };
        let apart =
            |it: &Rules| _ = sandbox.start(it.clone(), [0; 32], bundle.into()).finish().unwrap();
        let (plain, compiled) = toys.split_at(16);
        compiled.iter().for_each(|toy| sandbox.compile(toy).expect("it compiles"));
        println!(
            "{bytes:7} bytes, ms: {:.3} in this process, {:.3} in a worker, {:.3} compiled, {:.3} in a new worker",
            time(plain, &here),
            time(plain, &apart),
            time(&compiled[..1], &apart),
            time(compiled, &apart)
        );
    }
}

/// By the clock, so that the way to the worker and back counts.
fn ms(work: impl FnOnce()) -> f64 {
    let began = Instant::now();
    work();
    began.elapsed().as_secs_f64() * 1e3
}

fn median<const N: usize>(mut times: [f64; N]) -> f64 {
    *times.select_nth_unstable_by(N / 2, f64::total_cmp).1
}

fn main() -> Result<()> {
    lattice_sandbox::enter(Some(lattice_compiler::CRANELIFT));
    let (sandbox, folder) =
        Sandbox::own().zip(env::args().nth(1)).expect("name the programs' folder");
    println!("block        anchor ms  interpreted  compiled  compiling ms        fuel");
    let ratios = BLOCKS.map(|block| compare(&sandbox, folder.as_ref(), block).expect(block.0));
    let mean = |engine| {
        ratios.map(|it: [f64; 2]| -> f64 { it[engine] }).iter().product::<f64>().powf(1.0 / 8.0)
    };
    println!("geometric mean {:20.2} {:9.2}", mean(0usize), mean(1));
    small_blocks(&sandbox);
    Ok(())
}
