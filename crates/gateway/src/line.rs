//! Which block belongs into a gap of the queue, or in the place of a damaged file at its end.
//!
//! The block above a gap names only its last id. Another block at its lower end would take the place of
//! one that has got 200, and strand all above. So the queue's ids are also kept outside it, in `line`.
//! That file is synced only while there is a gap. Without it, a damaged file's name is all that is known.

use crate::{
    Gateway, Ledger,
    accept::Post,
    disk::{Disk, at, name_of, sealed, unsealed},
    ledger::lacks,
    restore::set_aside,
    terms::under,
};
use lattice_client::{Draft, blocking};
use lattice_http::{Problem, wire::ChainInfo};
use lattice_protocol::{BlockId, Header, Tip};
use std::{collections::BTreeMap, fs, path::Path};

const LINE: &str = "line";

type Line = BTreeMap<u64, BlockId>;

impl Ledger {
    /// The file may be old, or a backup's. So it counts only below an id that a queued block names.
    pub(super) fn with_lost_blocks(mut self, folder: &Path) -> Self {
        let file = fs::read(folder.join(LINE)).unwrap_or_default();
        let line: Line =
            unsealed(&file).and_then(|it| serde_json::from_slice(it).ok()).unwrap_or_default();
        let mut headers = self.alive.values().map(|it| &it.header);
        let top = headers.rfind(|it| line.get(&(it.number - 1)) == Some(&it.parent));
        for (&number, &id) in line.range(..top.map_or(0, |it| it.number)) {
            if number > self.final_number() && self.status(id).is_none() {
                self.damaged.entry(number).or_insert(id);
            }
        }
        self
    }
}

impl Gateway {
    /// Call it at a start, and before a block joins the queue.
    pub(super) async fn note_line(&self) {
        let mut line = self.ledger.borrow().damaged.clone();
        let has_a_gap = !line.is_empty();
        line.extend(self.ledger.borrow().alive.iter().map(|(at, it)| (*at, it.id)));
        if line.len() < 2 {
            return;
        }
        let (path, json) = (self.epoch.folder.join(LINE), serde_json::json!(line).to_string());
        let write = move |disk: &Disk| {
            if has_a_gap {
                return disk.write(&path, json.as_bytes());
            }
            let unfinished = path.with_extension(lattice_files::UNFINISHED);
            disk.is_in_place()?;
            let written = fs::write(&unfinished, sealed(json.as_bytes()));
            written.and_then(|()| fs::rename(unfinished, &path)).map_err(at(&path))
        };
        _ = self.on_disk(write).await;
    }

    /// The lost block that `post` repeats, if that has rules which an upgrade has replaced since.
    pub(super) async fn lost_under_outgoing_rules(
        &self,
        terms: &ChainInfo,
        parent: Tip,
        post: &Post,
    ) -> Result<Option<Draft>, Problem> {
        let number = parent.number + 1;
        let lost = {
            let ledger = self.ledger.borrow();
            let missing = ledger.missing().filter(|it| it.number == number).map(|it| it.id);
            missing.or(ledger.damaged.get(&number).copied())
        };
        let has_a_choice = terms.choices(number).count() > 1;
        let Some(lost) = lost.filter(|_| has_a_choice && self.may_produce(terms).is_ok()) else {
            return Ok(None);
        };
        for old in terms.choices(number) {
            match self.draft_under(&under(terms, old), parent, post.clone()).await {
                Ok(draft) if draft.id() == lost || self.had_id(draft.clone(), lost).await => {
                    self.epoch.originals.lock().insert(draft.id(), lost);
                    return Ok(Some(draft));
                }
                Err(problem) if problem.code.is_passing() => return Err(problem),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Fails if another block than `draft` belongs in its place.
    pub(super) async fn fits_the_gap(&self, draft: &Draft) -> Result<(), Problem> {
        let (header, id) = (&draft.header.body, draft.id());
        let (lost, may_have_crossed) = {
            let ledger = self.ledger.borrow();
            let missing = ledger.missing();
            if let Some(missing) = missing.filter(|it| it.number == header.number) {
                let fits = missing.id == id || ledger.has_loose_child_for(header);
                return fits.then_some(()).ok_or_else(|| lacks((missing.number, missing.id)));
            }
            let Some(&lost) = ledger.damaged.get(&header.number) else { return Ok(()) };
            // At the queue's end, nothing shows which epoch the name is from.
            let is_loose = |it: Tip| ledger.loose.contains(&ledger.alive[&(it.number + 1)].id);
            (lost, missing.is_none_or(is_loose))
        };
        if lost != id {
            if !(may_have_crossed && self.had_id(draft.clone(), lost).await) {
                return Err(lacks((header.number, lost)));
            }
            self.epoch.originals.lock().insert(id, lost);
        }
        Ok(())
    }

    /// Frees the places of the damaged blocks from this number on. Their files go too, or the next
    /// start would wait for them again.
    pub(super) async fn give_up_damaged(&self, first: u64) {
        for (number, block) in self.change(|ledger| ledger.damaged.split_off(&first)) {
            tracing::warn!(%block, number, "a damaged block is given up");
            let path = self.epoch.folder.join("queue").join(name_of(number, block));
            _ = self.on_disk(move |disk| disk.is_in_place().and_then(|()| set_aside(&path))).await;
        }
    }

    /// Whether `draft` is the twin of the block `old` of an earlier epoch.
    async fn had_id(&self, Draft { header, bundle, .. }: Draft, old: BlockId) -> bool {
        let (header, own) = (header.body, self.client.validator_set().clone());
        let mut parents = vec![header.parent];
        parents.extend(
            self.epoch.twins.borrow().iter().filter(|it| *it.1 == header.parent).map(|it| *it.0),
        );
        blocking(move || {
            std::iter::successors(own.predecessor(), |it| it.predecessor()).any(|epoch| {
                let twin = lattice_client::twin(&epoch, &header, header.parent_tip(), &bundle);
                parents.iter().any(|&parent| Header { parent, ..twin.clone() }.id() == old)
            })
        })
        .await
    }
}
