//! Founds a devnet, or finds the one that its folder holds.

use super::{Options, OwnChain};
use crate::{
    Toy,
    machine::{Ports, Site},
};
use anyhow::{Context, Result, ensure};
use lattice_files as files;
use lattice_node::{Config, keyfile};
use lattice_protocol::{
    ChainName, Founded, Limits, MAX_VALIDATORS, Registration, Rules, Seed, SigningKey,
    ValidatorIndex, ValidatorSet, deal,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fs, net::SocketAddr, path::PathBuf, sync::Arc};

const VALIDATORS: u16 = 7;
const TOY_CHAINS: u16 = 3;

/// `founded.json`. It is written first, to claim the folder, and again once all else is there.
#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    complete: bool,
    /// The genesis lists this many toy chains, and then the users' chains.
    toy_chains: usize,
    /// Two for each validator, and then one for each gateway.
    ports: Vec<u16>,
}

pub struct Founding {
    pub validator_set: Arc<ValidatorSet>,
    toy_chains: usize,
    ports: Ports,
}

pub fn registrar_file(site: &Site) -> PathBuf {
    site.root.join("registrar.key")
}

/// The key of a chain's owner, who is also its producer.
pub fn key_file(site: &Site, chain: &ChainName) -> PathBuf {
    site.root.join(format!("chains/{chain}/producer.key"))
}

impl Manifest {
    fn file(site: &Site) -> PathBuf {
        site.root.join("founded.json")
    }

    fn save(&self, site: &Site) -> Result<()> {
        Ok(files::replace(&Self::file(site), &serde_json::to_vec(self)?, files::PUBLIC)?)
    }
}

impl Founding {
    pub fn open(site: &Site, options: &Options) -> Result<Self> {
        let manifest = fs::read(Manifest::file(site)).ok();
        let manifest = manifest.map(|json| serde_json::from_slice::<Manifest>(&json)).transpose();
        let ours =
            ["genesis.json", "registrar.key", "validators", "chains"].map(|n| site.root.join(n));
        match manifest.context("founded.json is damaged")? {
            Some(manifest) if manifest.complete => return Self::resume(site, options, manifest),
            // A founding was cut short before any validator ran.
            Some(_) => ours.iter().for_each(|path| {
                let _ = fs::remove_dir_all(path).or_else(|_| fs::remove_file(path));
            }),
            None => {
                let taken = ours.iter().find(|path| path.exists()).map(|path| path.display());
                ensure!(taken.is_none(), "{} is in the way of a new devnet", taken.unwrap());
            }
        }
        Self::found(site, options)
    }

    fn found(site: &Site, options: &Options) -> Result<Self> {
        let size = options.validators.unwrap_or(VALIDATORS);
        ensure!((4..=MAX_VALIDATORS).contains(&size.into()), "a devnet has 4 to 1024 validators");
        let toy_chains = options.toy_chains.unwrap_or(TOY_CHAINS);
        let toys = (0..toy_chains.into()).map(|variant| Ok(toy_chain(variant)));
        let users = options.chains.iter().map(user_chain);
        let (chains, seeds): (Vec<_>, Vec<_>) = toys.chain(users).collect::<Result<_>>()?;
        let names: BTreeSet<_> = chains.iter().map(|chain| &chain.name).collect();
        ensure!(names.len() == chains.len(), "two chains have the same name");

        Manifest::default().save(site)?;
        for (chain, seed) in chains.iter().zip(&seeds) {
            keyfile::write(&key_file(site, &chain.name), seed, None)?;
        }
        let ports = Ports::reserve(2 * usize::from(size) + options.chains.len())?;
        let settings = options.tuning.fit(size.into(), 1);
        let params = settings.params();
        let Founded { genesis, validators, registrar } =
            deal(&mut rand::rng(), size, params, chains, |v| addresses(&ports, v));
        let validator_set = ValidatorSet::new(genesis)?;
        site.write_genesis(validator_set.genesis())?;
        keyfile::write(&registrar_file(site), &registrar, None)?;
        let member = |(v, keys)| (v, site.config(v, sockets(&ports, v), &settings), keys);
        site.found(&(0..).zip(&validators).map(member).collect::<Vec<_>>())?;
        let toy_chains = toy_chains.into();
        Manifest { complete: true, toy_chains, ports: ports.numbers.clone() }.save(site)?;
        Ok(Self { validator_set, toy_chains, ports })
    }

    fn resume(site: &Site, options: &Options, mut manifest: Manifest) -> Result<Self> {
        let json = lattice_files::read_text(&site.genesis())
            .context("cannot read the devnet's genesis")?;
        let mut genesis = ValidatorSet::from_json(json.as_bytes())?.genesis().clone();
        genesis.check_current()?;
        let known = |name: &ChainName| genesis.chains.iter().any(|chain| chain.name == *name);
        ensure!(
            options.validators.is_none_or(|size| usize::from(size) == genesis.validators.len())
                && options.toy_chains.is_none_or(|toys| usize::from(toys) == manifest.toy_chains)
                && options.chains.iter().all(|own| known(&own.name)),
            "{} holds a devnet with other validators or chains; resume it without these options, \
             or give another --dir",
            site.root.display()
        );
        let (tuning, params) = (&options.tuning, &genesis.params);
        ensure!(
            tuning.retention_ms.is_none_or(|ms| ms == params.retention_ms)
                && tuning.block_time_ms.is_none_or(|ms| ms == params.block_time_ms)
                && tuning.leader_timeout_ms.is_none_or(|ms| ms == params.leader_timeout_ms),
            "this devnet was founded with --retention-ms {} --pace-ms {} --patience-ms {}, which \
             cannot change; resume it without these options, or give another --dir",
            params.retention_ms,
            params.block_time_ms,
            params.leader_timeout_ms
        );
        for own @ OwnChain { name, rules: file, first_head } in &options.chains {
            let module = user_chain(own)?.0.rules.module;
            let founded = genesis.chains.iter().find(|chain| chain.name == *name);
            ensure!(
                founded.is_some_and(|chain| first_head.is_none_or(|head| head == chain.first_head)),
                "{name} was founded with another first head, which cannot change; give another --dir"
            );
            ensure!(
                founded.is_some_and(|chain| chain.rules.module == module),
                "{} is not the rules that {name} was founded with; resume without --chain and use \
                 `lattice chain upgrade`, or give another --dir",
                file.display()
            );
        }
        let ports = match Ports::reclaim(&manifest.ports) {
            Some(ports) => ports,
            None => {
                tracing::warn!("the devnet's ports are taken, so it moves to others");
                Ports::reserve(manifest.ports.len())?
            }
        };
        // Addresses are no part of the genesis's hash.
        for (validator, member) in (0..).zip(&mut genesis.validators) {
            let file = site.config_file(validator);
            let config = Config::load_with(&file, |_| None)?;
            let [listen, api] = sockets(&ports, validator);
            // The folder may be a copy, whose files still name the original's.
            let mut here = site.rehome(validator, config.clone());
            here.checkers = tuning.checkers.or(here.checkers);
            here.threads = tuning.threads.or(here.threads);
            if ports.numbers != manifest.ports || config.listen != listen || here != config {
                Config { listen, api, ..here }.save(&file)?;
            }
            (member.address, member.api) = addresses(&ports, validator);
        }
        site.write_genesis(&genesis)?;
        manifest.ports.clone_from(&ports.numbers);
        manifest.save(site)?;
        Ok(Self {
            validator_set: ValidatorSet::new(genesis)?,
            toy_chains: manifest.toy_chains,
            ports,
        })
    }

    pub fn toys(&self, site: &Site) -> Result<Vec<Toy>> {
        let toy = |(variant, chain): (u64, &Registration)| {
            let seed = keyfile::read(&key_file(site, &chain.name), None)?;
            Ok(Toy::new(chain.name.clone(), variant, &seed))
        };
        (0..).zip(&self.validator_set.genesis().chains).take(self.toy_chains).map(toy).collect()
    }

    /// The users' chains, and their gateways' ports.
    pub fn gateways(&self) -> impl Iterator<Item = (ChainName, u16)> {
        let names = self
            .validator_set
            .genesis()
            .chains
            .iter()
            .skip(self.toy_chains)
            .map(|c| c.name.clone());
        names.zip(
            self.ports.numbers.iter().copied().skip(2 * self.validator_set.thresholds().size()),
        )
    }
}

fn toy_chain(variant: u64) -> (Registration, Seed) {
    let seed = Seed::random(&mut rand::rng());
    let name = format!("toy-{variant}").parse().expect("a short, plain name");
    (Toy::new(name, variant, &seed).registration(Limits::default()), seed)
}

fn user_chain(own: &OwnChain) -> Result<(Registration, Seed)> {
    let OwnChain { name, rules: file, first_head } = own;
    let limits = Limits::default();
    let read = || {
        let module = lattice_executor::to_binary(&lattice_files::wasm_or_text(&fs::read(file)?)?)?;
        let (fuel, memory_bytes) = (limits.fuel, limits.memory_bytes);
        lattice_executor::admit(&module, lattice_executor::Limits { fuel, memory_bytes })?;
        anyhow::Ok(Rules { module: module.into(), limits })
    };
    let rules = read().with_context(|| format!("{} cannot be {name}'s rules", file.display()))?;
    let seed = Seed::random(&mut rand::rng());
    let chain = Registration::new(name.clone(), SigningKey::new(&seed).public(), rules);
    Ok((Registration { first_head: first_head.unwrap_or(chain.first_head), ..chain }, seed))
}

fn sockets(ports: &Ports, validator: ValidatorIndex) -> [SocketAddr; 2] {
    [0, 1].map(|which| ([127, 0, 0, 1], ports.numbers[2 * usize::from(validator) + which]).into())
}

fn addresses(ports: &Ports, validator: ValidatorIndex) -> (String, String) {
    let [mesh, api] = sockets(ports, validator);
    (mesh.to_string(), format!("http://{api}"))
}
