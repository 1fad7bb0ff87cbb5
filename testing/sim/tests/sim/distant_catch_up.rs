//! A validator comes back after two minutes, over links on which a MiB takes over half a second.
//!
//! The environment variables `VALIDATORS`, `SEED`, `MBIT_S` and `DOWN_S` replace the test's own.

use lattice_protocol::{
    ChainName, ChainUpdate, Limits, Params, Part, Registration, Rules, SignedChainUpdate,
    SigningKey, encode,
};
use lattice_sim::{Conduct, Hardware, Load, Setup, World, simulate};

const LIMIT_MS: u64 = 60_000;
/// Catching up is watched for no longer than this.
const PATIENCE_MS: u64 = 180_000;
const CHAINS: u32 = 6;
const ABSENT: u16 = 6;

fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |text| text.parse().unwrap())
}

fn height(world: &World, validator: u16) -> u64 {
    world.handle(validator).map_or(0, |handle| handle.status().height)
}

/// Makes the state larger than one piece of a snapshot.
async fn upload_a_module(world: &mut World, bytes: usize) {
    let (key, chain) = (SigningKey::new(&world.registrar), "large".parse::<ChainName>().unwrap());
    let module = lattice_executor::toy::padded(1, bytes).into();
    let rules = Rules { module, limits: Limits::default() };
    let mut registration = Registration::new(chain.clone(), key.public(), rules.clone());
    registration.rules.module.clear();
    let upload = |(sequence, part)| ChainUpdate::Upload { chain: chain.clone(), sequence, part };
    let uploads = (0..).zip(Part::split(&rules)).map(upload);
    let handle = world.handle(0).unwrap();
    for (done, update) in
        (0..).zip([lattice_relay::testing::register(registration)].into_iter().chain(uploads))
    {
        let update = SignedChainUpdate::new(world.validator_set(), &key, update);
        handle.submit_chain_update(update).unwrap();
        let is_final =
            |_: &World| handle.state().chain(&chain).is_some_and(|it| it.sequence == done);
        world.expect("the update is final", 10_000, is_final).await;
    }
}

/// The time from its start until it is synced.
fn catch_up_ms(hardware: Hardware) -> u64 {
    let params = Params::default();
    let load = |place| Load { interval_ms: 3000, phase_ms: Some(place * 500), ..Load::TINY };
    let setup = Setup {
        chains: vec![Conduct::Honest; CHAINS as usize],
        loads: (0..CHAINS).map(load).collect(),
        block_time_ms: params.block_time_ms,
        period_heights: params.period_heights,
        hardware: Some(hardware),
        quick: true,
        ..Setup::new(setting("SEED", 1), setting("VALIDATORS", 7) as u16)
    };
    let mut took_ms = 0;
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        // Its connections carry nothing meanwhile, so they are as cold as a real restart's new ones.
        world.machine(ABSENT).kill();
        world.net().cut_off(&[ABSENT], false);
        upload_a_module(world, 3_000_000).await;
        world.produce();
        world.run_for(setting("DOWN_S", 120) * 1000).await;
        println!("the state has {} bytes", encode(&*world.handle(0).unwrap().state()).len());

        world.net().heal();
        world.machine(ABSENT).start();
        let began_ms = world.now_ms();
        let is_synced = |world: &World| world.handle(ABSENT).is_some_and(|it| it.status().synced);
        while !is_synced(world) && took_ms < PATIENCE_MS && world.checker().is_content() {
            world.run_for(1000).await;
            took_ms = world.now_ms() - began_ms;
            if took_ms / 1000 % 20 == 1 {
                let behind = height(world, 0).saturating_sub(height(world, ABSENT));
                println!("after {} s it is {behind} heights behind", took_ms / 1000);
            }
        }
    })
    .unwrap();
    println!("it took {took_ms} ms");
    took_ms
}

#[test]
#[ignore = "long"]
fn it_catches_up_over_fast_links() {
    assert!(catch_up_ms(Hardware::REFERENCE) < LIMIT_MS);
}

/// The whole snapshot would take two seconds.
#[test]
#[ignore = "long"]
fn it_catches_up_over_a_thin_link() {
    let took_ms = catch_up_ms(Hardware { mbit_s: setting("MBIT_S", 15), ..Hardware::REFERENCE });
    assert!(took_ms < LIMIT_MS, "it was not synced for {took_ms} ms");
}
