//! What the relay blocks after the newest snapshot have ruled. A power cut takes those proofs from the
//! store of rulings, since a validator that starts again makes them anew.

use crate::{
    Progress,
    disk::DataFolder,
    evidence::{Block, Evidence, Item},
    replay::Ruled,
};
use lattice_protocol::{ChainName, FinalityCertificate, Header, Proof, ValidatorSet};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Default)]
pub struct LastRulings {
    pub proofs: Vec<Proof>,
    /// The number of each chain's newest final block.
    pub tips: BTreeMap<ChainName, u64>,
    /// The blocks that were included, and have no finalized ruling.
    pub pending: Vec<Header>,
}

impl LastRulings {
    /// It goes as far as the folders allow, and tells `progress` if that is not to the end.
    pub fn read<'a>(
        old: &Arc<ValidatorSet>,
        folders: impl Iterator<Item = &'a DataFolder> + Clone,
        progress: &Progress,
    ) -> anyhow::Result<Self> {
        let (mut evidence, mut last) = (Evidence::new(old.clone()), Self::default());
        progress.say("replaying the last relay blocks");
        for folder in folders.clone() {
            folder.snapshots()?.into_iter().for_each(|it| _ = evidence.add(Item::Snapshot(it)));
        }
        folders.into_iter().try_for_each(|folder| folder.add_relay_blocks(&mut evidence))?;
        if let Err(why) = last.replay(&evidence) {
            progress.say(&format!(
                "NOT CHECKED: whether later blocks were final than are named here, since the relay \
                 chain cannot be replayed to its end: {why:#}"
            ));
        }
        Ok(last)
    }

    fn replay(&mut self, evidence: &Evidence) -> anyhow::Result<()> {
        let (old, mut state, path) = (&evidence.old, evidence.first_state()?, evidence.path());
        // The rest is only notarized, so it can give no proof.
        let sealed = (0..path.len()).map_while(|at| Some((path[at], seal(evidence, &path[at..])?)));
        let replayed = sealed.into_iter().try_for_each(|(Block { header, entries }, seal)| {
            for Ruled { header, ruling, path } in state.apply(old, header, entries)? {
                self.proofs.extend(path.map(|(index, path)| Proof {
                    version: Proof::version_for(&header),
                    genesis: old.hash(),
                    header,
                    ruling,
                    index,
                    path,
                    finality_certificate: seal.clone(),
                    links: Vec::new(),
                    anchor: None,
                }));
            }
            anyhow::Ok(())
        });
        let tip = |chain| state.tip(&chain).map(|(number, _)| (chain, number));
        self.tips = state.chain_names().into_iter().filter_map(tip).collect();
        self.pending = state.pending_headers();
        replayed?;
        let (_, view, _) = evidence.base();
        let reached = path.last().map_or(view, |it| it.header.view);
        let has_later = evidence.certificates.keys().any(|it| it.1 && it.0 > reached);
        anyhow::ensure!(!has_later, "these folders lack some finalized relay blocks");
        Ok(())
    }
}

/// What shows that the first of these relay blocks is final.
fn seal(evidence: &Evidence, blocks: &[&Block]) -> Option<FinalityCertificate> {
    let finalized = |(at, it): (usize, &&Block)| Some((at, evidence.finalization(&it.header)?));
    let (last, finalization) = blocks.iter().enumerate().find_map(finalized)?;
    let headers = blocks[..=last].iter().map(|it| it.header.clone()).collect();
    Some(FinalityCertificate { headers, finalization })
}
