//! Random modules with the interface of rules. The compiler's tests use them too.

use arbitrary::Unstructured;

/// Every generated module has these imports and exports.
const INTERFACE: &str = r#"(module
    (import "lattice" "keccak256" (func (param i32 i32 i32)))
    (import "lattice" "ed25519_verify" (func (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1 8)
    (func (export "alloc") (param i32) (result i32) unreachable)
    (func (export "validate") (param i32 i32 i32) (result i32) unreachable))"#;

pub fn generate(seed: u64) -> Option<Vec<u8>> {
    let mut noise = vec![0; 256 << (seed % 7)];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut noise);
    let one_in = |byte: usize, count: u8| noise[byte].is_multiple_of(count);
    let config = wasm_smith::Config {
        module_shape: Some(wat::parse_str(INTERFACE).unwrap()),
        // Now and then beyond a cap.
        multi_value_enabled: one_in(0, 16),
        max_table_elements: if one_in(1, 16) { 10_000 } else { 100 },
        const_expr_fuel: if one_in(2, 16) { 50 } else { 1 },
        reference_types_enabled: one_in(3, 4),
        disallow_traps: one_in(4, 2),
        max_instructions: 1_000,
        max_memories: 0,
        exceptions_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        relaxed_simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        ..Default::default()
    };
    let module = wasm_smith::Module::new(config, &mut Unstructured::new(&noise[5..]));
    module.ok().map(|module| module.to_bytes())
}
