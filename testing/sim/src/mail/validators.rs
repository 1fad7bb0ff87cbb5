//! What the library would find of messages among the validators.
//!
//! Bundles are rebuilt by real validators, and so really expire. Idle mailboxes and keepers' rounds belong
//! to the node, which has files and HTTP. So stand-ins drive the real [`Depot`]s here.

use crate::{Truth, machine::Site, shards::across};
use lattice_client::{Code, Problem, wire::Mailboxes};
use lattice_mail::{Cursor, Depot, Finality, Letter, Mailbox, Opened, Pile};
use lattice_protocol::{BlockId, ChainName, ChainProof, ValidatorIndex};
use lattice_validator::Missing;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// So that a backlog takes several answers.
const LETTER_BYTES: usize = 60;

/// An epoch, one of its validators, and a sender.
type Keeper = (u32, ValidatorIndex, ChainName);

pub(crate) struct Validators {
    first: Arc<Site>,
    /// Otherwise keepers give only hashes, as beyond their room.
    pub has_room: bool,
    depots: Mutex<BTreeMap<Keeper, Depot>>,
}

fn silence() -> Problem {
    Code::Unavailable.because("too few validators answer")
}

pub(super) fn opened(block: &Truth) -> Opened {
    Opened::new(&block.bundle).expect("a final block has a sound envelope")
}

impl Validators {
    pub fn new(first: Arc<Site>, has_room: bool) -> Self {
        Self { first, has_room, depots: Mutex::default() }
    }

    fn sites(&self) -> Vec<Arc<Site>> {
        std::iter::successors(Some(self.first.clone()), |it| it.next.borrow().clone()).collect()
    }

    /// The newest epoch that has begun its work.
    pub fn newest(&self) -> Arc<Site> {
        let works = |site: &Arc<Site>| site.checker.state().chains().next().is_some();
        self.sites().into_iter().rfind(works).expect("the first has its chains")
    }

    /// The chain's final blocks in all epochs, oldest first.
    pub fn finals(&self, chain: &ChainName) -> Vec<Arc<Truth>> {
        let of = |site: Arc<Site>| {
            Vec::from_iter(
                site.checker.finals(chain).into_iter().flat_map(|id| site.checker.truth(id)),
            )
        };
        self.sites().into_iter().flat_map(of).collect()
    }

    /// That of the chain's newest final block.
    pub fn mailbox(&self, chain: &ChainName) -> Mailbox {
        self.finals(chain).last().map(|tip| opened(tip).mailbox).unwrap_or_default()
    }

    pub fn senders(&self, site: &Site) -> Result<Mailboxes, Problem> {
        let state = site.state().ok_or_else(silence)?;
        let mailing = state.chains().filter(|chain| chain.mailbox.is_some());
        Ok(Mailboxes(mailing.map(|chain| (chain.name.clone(), chain.finalized.number)).collect()))
    }

    /// Whether a validator of any epoch can still rebuild it.
    pub async fn has_bundle(&self, id: BlockId) -> Result<bool, Problem> {
        let home = self.sites().into_iter().find(|site| site.checker.is_final(id));
        let handles = Vec::from_iter(home.iter().flat_map(|site| site.honest_handles()));
        let mut is_gone = handles.is_empty();
        for handle in handles {
            match across(handle.bundle(id, [127, 0, 0, 1].into())).await {
                Ok(_) => return Ok(true),
                Err(why) => is_gone |= matches!(why, Missing::Expired | Missing::NoRecord),
            }
        }
        if is_gone { Ok(false) } else { Err(silence()) }
    }

    /// The chain's final blocks, and a proof of this epoch for the last.
    async fn proven(&self, site: &Site, chain: &ChainName) -> Option<(Vec<Arc<Truth>>, Finality)> {
        let handle = site.honest_handles().max_by_key(|handle| handle.state().height())?;
        let state = Some(handle.state()).filter(|state| state.moved_to().is_none())?;
        let (info, state_witness) = (state.chain(chain)?.info(), state.witness(chain)?);
        let (_, finality_certificate) = across(handle.consensus().block(state.height())).await?;
        let finals = self.finals(chain).get(..info.finalized.number as usize)?.to_vec();
        let proof =
            ChainProof { chain: info, state_witness, reader_witness: None, finality_certificate };
        let header = finals.last()?.header.body.clone();
        Some((finals, Finality::of_tip(site.validator_set.epoch(), header, proof)))
    }

    /// Adds what bundles have of a pair from message `first` on, and what keepers have of expired ones.
    /// Gives the number of the sender's tip.
    async fn gather(
        &self,
        (site, depot): (&Site, &mut Depot),
        (from, to): (&ChainName, &ChainName),
        first: u64,
        has_room: bool,
    ) -> Result<u64, Problem> {
        let (finals, finality) = self.proven(site, from).await.ok_or_else(silence)?;
        let (tip, blocks) =
            (finals.len() as u64, finals.iter().rev().map(|it| (it.id(), opened(it))));
        let blocks = Vec::from_iter(blocks.take_while(|(_, it)| it.mailbox.sent(to) > first));
        let Some(source) = blocks.first().and_then(|it| it.1.mailbox.source(to, finality.clone()))
        else {
            return Ok(tip);
        };
        depot.follow(to, source, first);
        let unsought = depot.unsought().get(to).copied().unwrap_or(u64::MAX);
        let letters =
            blocks.iter().flat_map(|(id, it)| Some((*id, it.letter(to, finality.clone())?)));
        for (id, letter) in
            Vec::from_iter(letters.filter(|it| it.1.numbers().max() >= Some(unsought)))
        {
            if !self.has_bundle(id).await? {
                // Only now can the hashes of later messages prove the copies.
                for mut copy in self.copies(from) {
                    if !has_room {
                        copy.forget_messages();
                    }
                    depot.adopt(copy);
                }
                break;
            }
            depot.add(to, &letter);
        }
        depot.note_sought(to);
        Ok(tip)
    }

    /// Those of the keepers that are up, in any epoch.
    fn copies(&self, from: &ChainName) -> Vec<Depot> {
        let sites = self.sites();
        let is_up = |(epoch, at, sender): &Keeper| {
            sender == from && sites[*epoch as usize - 1].handle(*at).is_some()
        };
        self.depots.lock().iter().filter(|it| is_up(it.0)).map(|it| it.1.clone()).collect()
    }

    /// One round of every keeper that is up. What fails waits for the next.
    pub async fn keep(&self, chains: &[ChainName]) {
        let site = &self.newest();
        for at in Vec::from_iter(site.honest_handles().map(|handle| handle.index())) {
            for from in chains {
                let keeper = (site.validator_set.epoch(), at, from.clone());
                let mut depot = self.depots.lock().get(&keeper).cloned().unwrap_or_default();
                let mut is_whole = true;
                for to in chains {
                    let taken = self.mailbox(to).received(from);
                    is_whole &=
                        self.gather((site, &mut depot), (from, to), taken, true).await.is_ok();
                }
                depot.trim(usize::MAX);
                if is_whole && site.handle(at).is_some() {
                    self.depots.lock().insert(keeper, depot);
                }
            }
        }
    }

    pub fn lose_disk(&self, site: &Site, validator: ValidatorIndex) {
        let lost = (site.validator_set.epoch(), validator);
        self.depots.lock().retain(|(epoch, at, _), _| (*epoch, *at) != lost);
    }

    pub async fn letters(
        &self,
        site: &Site,
        pair: (&ChainName, &ChainName),
        Cursor { message, .. }: Cursor,
    ) -> Result<(Vec<Letter>, Cursor), Problem> {
        let mut depot = Depot::default();
        let block = Some(self.gather((site, &mut depot), pair, message, self.has_room).await?);
        let Some(backlog) = depot.backlogs().get(pair.1) else {
            return Ok((Vec::new(), Cursor { block, message }));
        };
        let sent = backlog.untaken().end;
        let letter = backlog.letter(message, LETTER_BYTES).or(backlog.anchor(sent));
        let message = letter.as_ref().map_or(sent, |it| it.numbers().end);
        Ok((Vec::from_iter(letter), Cursor { block: block.filter(|_| message == sent), message }))
    }

    pub async fn anchor(
        &self,
        site: &Site,
        pair: (&ChainName, &ChainName),
        (pile, first): (&Pile, u64),
    ) -> Result<Letter, Problem> {
        let mut depot = Depot::default();
        self.gather((site, &mut depot), pair, first, self.has_room).await?;
        let backlog = depot.backlogs().get(pair.1).ok_or_else(silence)?;
        let end = Some(pile.lacks(first)).filter(|end| *end > first);
        backlog.anchor(end.unwrap_or(backlog.untaken().end)).ok_or_else(silence)
    }

    /// The mailbox of a final block, and its letters unless its bundle has expired.
    pub async fn own(
        &self,
        chain: &ChainName,
        number: u64,
    ) -> Result<(Mailbox, Vec<(ChainName, Letter)>), Problem> {
        let finals = self.finals(chain);
        let block = finals.get(number as usize - 1).ok_or_else(silence)?;
        let (own, is_tip) = (opened(block), number == finals.len() as u64);
        if !self.has_bundle(block.id()).await? {
            let expired = || Code::Expired.because("its bundle has expired");
            return is_tip.then(|| (own.mailbox, Vec::new())).ok_or_else(expired);
        }
        let site = self.sites().into_iter().find(|site| site.checker.is_final(block.id()));
        let handle = site.and_then(|site| site.honest_handles().last()).ok_or_else(silence)?;
        let proof = across(handle.final_block(chain, number)).await.ok().and_then(|it| it.proof);
        let finality =
            Finality::of_block(handle.validator_set().linked(proof.ok_or_else(silence)?));
        let letter = |to: &ChainName| Some((to.clone(), own.letter(to, finality.clone())?));
        let sent = own.envelope.receivers().filter_map(letter).collect();
        Ok((own.mailbox, sent))
    }
}
