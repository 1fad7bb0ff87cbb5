//! Taking the bundles of posts that have ended out of the queue. One that may be final goes only once the
//! archive has it, and its letters are filed. A dropped post has not ended, so its bundle stays.

use crate::{Gateway, State, folder::DiskError, log::Queued};
use bytes::Bytes;
use lattice_client::{blocking, describes};
use lattice_http::wire::{BlockStatus, Stage};
use lattice_producer::{Key, PostId, Signed};
use lattice_protocol::{BlockId, Digest, Header};
use std::{cmp::Reverse, collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// Between two tries of a file that cannot be read. It holds up no other, and no post.
const REREAD_PAUSE: Duration = Duration::from_secs(10);
/// Of the bundles of dropped posts, and of envelopes that were replaced. Two of the longest queues fit. A team
/// that has one block after another dropped in the same place must not fill its disk.
const MOST_SPARE_BYTES: u64 = 6 << 30;

/// How its post has ended, if it has.
fn end_of(state: &State, signed: &Signed) -> Option<BlockStatus> {
    let (core, header) = (&state.core, &signed.header);
    let is_forgotten = || header.number <= core.final_number() && core.stage(header.id()).is_none();
    let end = core.end(PostId::of(header), signed.turn);
    // A drop that a power cut undoes would leave its post without a bundle.
    let is_lasting = |it: &BlockStatus| it.stage <= Stage::Expired || state.unsynced == 0;
    match end {
        None if is_forgotten() => Some(BlockStatus::new(header, Stage::Expired)),
        end => end.filter(is_lasting),
    }
}

/// Those of these unused records whose bundles have no room, which are the oldest.
fn beyond(most_bytes: u64, mut spare: Vec<(Key, Signed)>) -> Vec<(Key, Signed)> {
    spare.sort_by_key(|it| Reverse(it.1.turn));
    let mut bytes = 0;
    spare.retain(|(_, signed)| {
        bytes += u64::from(signed.header.bundle_bytes);
        bytes > most_bytes
    });
    spare
}

impl Gateway {
    pub(crate) async fn keep_retiring(self: &Arc<Self>) -> Infallible {
        let (mut changes, mut unreadable) = (self.state.subscribe(), BTreeMap::new());
        loop {
            changes.mark_unchanged();
            unreadable.retain(|_, until: &mut Instant| *until > Instant::now());
            let mut spare = Vec::new();
            for (key, Queued { signed, .. }) in self.log.queued() {
                let (end, is_spare) = signed.as_ref().map_or((None, false), |signed| {
                    let state = self.state.borrow();
                    (end_of(&state, signed), state.unsynced == 0 && !state.core.is_in_use(signed))
                });
                let read = match (signed, end) {
                    _ if unreadable.contains_key(&key) => continue,
                    (Some(signed), Some(end)) => self.retire(key, signed, end).await,
                    // Until then its team may post it again.
                    (None, _) if key.number() <= self.final_number() => self.reread(key).await,
                    (signed, _) => {
                        spare.extend(signed.filter(|_| is_spare).map(|it| (key, it)));
                        continue;
                    }
                };
                if let Err(error) = read
                    && !self.do_without(key).await
                {
                    tracing::error!(%error, "this file may have a final block's only copy, and is tried again");
                    unreadable.insert(key, Instant::now() + REREAD_PAUSE);
                }
            }
            for (key, signed) in beyond(MOST_SPARE_BYTES, spare) {
                let end = BlockStatus::new(&signed.header, Stage::Dropped);
                tracing::warn!(block = %end.id, "too many bundles are dropped, so the oldest goes");
                if self.retire(key, signed, end).await.is_err() {
                    self.remove_queued(key).await;
                }
            }
            // Several ends come together, and each event would bring a pass over the whole queue.
            sleep(Duration::from_millis(10)).await;
            _ = timeout(REREAD_PAUSE, changes.changed()).await;
        }
    }

    async fn reread(&self, key: Key) -> Result<(), DiskError> {
        let log = self.log.clone();
        blocking(move || log.reread(key)).await.inspect(|()| self.change(|_| ()))
    }

    /// For a file that cannot be read. Returns whether the validators have made up for it.
    async fn do_without(&self, key: Key) -> bool {
        let fetch = async {
            let proof = self.due_proof(key.number()).await.ok()?;
            Some((self.questions.client.bundle(proof.ruling.block).await.ok()?, proof))
        };
        let Ok(Some((bundle, proof))) = timeout(REREAD_PAUSE, fetch).await else { return false };
        self.preserve(vec![proof.header.clone()], &bundle, &BlockStatus::ruled(&proof)).await;
        self.remove_queued(key).await;
        true
    }

    /// It fails only if the bundle cannot be read just now.
    async fn retire(&self, key: Key, signed: Signed, end: BlockStatus) -> Result<(), DiskError> {
        let is_replaced = self.state.borrow().core.is_replaced(&signed);
        if !end.stage.is_dead()
            && !is_replaced
            && (self.archive.is_some() || signed.header.mail.is_some())
        {
            let (log, bundle) = (self.log.clone(), signed.bundle_key());
            let read = match blocking(move || log.bundle(bundle, false)).await {
                // The archive and the outbox then get it from the validators.
                Err(error) if error.is_a_loss() => None,
                bundle => Some(bundle?),
            };
            if let Some(bundle) = read {
                let mut headers = {
                    let core = &self.state.borrow().core;
                    let all = core.blocks_at(end.number).filter(|it| it.1.bundle == signed.bundle);
                    Vec::from_iter(all.map(|it| it.1.header.clone()))
                };
                if headers.contains(&end.header) && end.stage == Stage::Final {
                    headers = vec![end.header.clone()];
                } else if headers.is_empty() {
                    headers.push(signed.header.clone());
                }
                self.preserve(headers, bundle.bytes(), &end).await;
            }
        }
        self.keep_earlier_ids(signed.bundle, &end).await;
        self.remove_queued(key).await;
        Ok(())
    }

    /// Those that this bundle has had, if its post is final under another.
    async fn keep_earlier_ids(&self, bundle: Digest, end: &BlockStatus) {
        let Some(archive) = self.archive.clone().filter(|_| end.stage == Stage::Final) else {
            return;
        };
        let is_earlier = |(id, it): &(BlockId, &Signed)| {
            it.bundle == bundle && it.header.line == end.header.line && *id != end.id
        };
        let headers = {
            let core = &self.state.borrow().core;
            let earlier = core.blocks_at(end.number).filter(is_earlier);
            Vec::from_iter(earlier.map(|it| it.1.header.clone()))
        };
        if !headers.is_empty() {
            self.insist((archive, headers), |_, (archive, headers)| {
                headers.iter().try_for_each(|header| archive.put_twin(header))
            })
            .await;
        }
    }

    /// Keeps what a block that may be final leaves behind. Its `bundle` has had these `headers`.
    pub(crate) async fn preserve(&self, headers: Vec<Header>, bundle: &Bytes, end: &BlockStatus) {
        let proof = self.state.borrow().final_proof(&self.chain, end.number).cloned();
        match (proof.filter(|it| headers.contains(&it.header)), headers.last()) {
            (Some(proof), _) => self.keep_mail(&proof, bundle).await,
            (None, Some(header)) => self.keep_unproven(header, bundle).await,
            (None, None) => {}
        }
        if let Some(archive) = self.archive.clone() {
            // Without an envelope, the line binds the bytes. A wrong file would replace a sound one.
            let (network, bytes) = (self.client.validator_set().clone(), bundle.clone());
            let is_its = move |it: &Header| it.mail.is_none() || describes(&network, it, &bytes);
            let headers: Vec<_> = blocking(|| headers.into_iter().filter(is_its).collect()).await;
            self.insist((archive, headers, bundle.clone()), |_, (archive, headers, bundle)| {
                headers.iter().try_for_each(|header| archive.put_block(header, bundle))
            })
            .await;
        }
    }

    async fn remove_queued(&self, key: Key) {
        let remove = |_: &_, (log, key): &(Arc<crate::log::Log>, Key)| -> Result<(), DiskError> {
            log.remove(*key)
        };
        self.insist((self.log.clone(), key), remove).await;
        self.change(|_| ());
    }

    /// Whether every queued block up to this number has given up its messages.
    pub(crate) fn has_filed(&self, last: u64) -> bool {
        let first = self.log.first_queued().into_iter().chain(self.inheritance.first_queued());
        first.min().is_none_or(|number| number > last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_relay::testing::{Net, chain};

    #[test]
    fn only_the_oldest_spare_bundles_beyond_the_bound_go() {
        let net = Net::new(4, 1);
        let header = net.child(&chain(0), net.state.chain(&chain(0)).unwrap().included, 1);
        let spare = |turn| {
            let header = Header { bundle_bytes: 100, ..header.clone() };
            let (bundle, module) = (Digest::ZERO, Digest::ZERO);
            let (wishes, is_on_own, is_early) = Default::default();
            let signed =
                Signed { turn, epoch: 1, header, bundle, module, wishes, is_on_own, is_early };
            (signed.bundle_key(), signed)
        };
        let gone = |most_bytes| {
            let all = beyond(most_bytes, [2, 4, 1, 3].map(spare).into());
            Vec::from_iter(all.iter().map(|it| it.1.turn))
        };
        assert_eq!((gone(400), gone(299)), (vec![], vec![2, 1]));
    }
}
