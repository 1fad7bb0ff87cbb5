//! The pending blocks, with the indexes that spare everybody a pass over all of them.
//!
//! The indexes follow from the blocks, so they are neither stored nor hashed.

use crate::{
    Dispute, Pending,
    shared::{Commit, Shared},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{BlockId, SeatNumber, Serial, ValidatorIndex, probe::visiting};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Deref,
    sync::Arc,
};

type BySerial = BTreeMap<Serial, Shared<Pending>>;

#[derive(Clone, Default)]
pub(crate) struct PendingBlocks {
    blocks: Shared<BySerial>,
    by_id: Arc<BTreeMap<BlockId, Serial>>,
    by_seat: Arc<BTreeMap<SeatNumber, Serial>>,
    /// Those with a dispute, open or ended.
    accused: Arc<BTreeSet<Serial>>,
    /// Those that somebody has called late.
    late: Arc<BTreeSet<Serial>>,
    /// Those without a beacon, by their seats' heights.
    undrawn: Arc<BTreeMap<u64, BTreeSet<Serial>>>,
}

impl PendingBlocks {
    pub fn insert(&mut self, block: Pending) {
        Arc::make_mut(&mut self.by_id).insert(block.id, block.serial);
        Arc::make_mut(&mut self.by_seat).insert(block.seat.number, block.serial);
        if block.dispute.is_some() {
            Arc::make_mut(&mut self.accused).insert(block.serial);
        }
        if !block.late.is_empty() {
            Arc::make_mut(&mut self.late).insert(block.serial);
        }
        if block.beacon.is_none() {
            Arc::make_mut(&mut self.undrawn)
                .entry(block.seat.height)
                .or_default()
                .insert(block.serial);
        }
        self.blocks.edit().insert(block.serial, Shared::new(block));
    }

    pub fn remove(&mut self, serial: Serial) -> Option<Shared<Pending>> {
        let block = self.blocks.edit().remove(&serial)?;
        Arc::make_mut(&mut self.by_id).remove(&block.id);
        Arc::make_mut(&mut self.by_seat).remove(&block.seat.number);
        if block.dispute.is_some() {
            Arc::make_mut(&mut self.accused).remove(&serial);
        }
        if !block.late.is_empty() {
            Arc::make_mut(&mut self.late).remove(&serial);
        }
        if block.beacon.is_none() {
            let mut others = self.take_undrawn(block.seat.height);
            others.remove(&serial);
            if !others.is_empty() {
                Arc::make_mut(&mut self.undrawn).insert(block.seat.height, others);
            }
        }
        Some(block)
    }

    /// Not for opening a dispute or calling it late, and for setting a beacon only after [`Self::take_undrawn`].
    pub fn edit(&mut self, serial: Serial) -> &mut Pending {
        self.blocks.edit().get_mut(&serial).expect("the block was found pending").edit()
    }

    pub fn open_dispute(&mut self, serial: Serial, dispute: Dispute) -> &Pending {
        Arc::make_mut(&mut self.accused).insert(serial);
        let block = self.edit(serial);
        block.dispute = Some(dispute);
        block
    }

    pub fn call_late(&mut self, serial: Serial, by: ValidatorIndex) {
        Arc::make_mut(&mut self.late).insert(serial);
        self.edit(serial).late.insert(by);
    }

    pub fn late(&self) -> impl Iterator<Item = &Arc<Pending>> {
        visiting(self.late.iter()).map(|serial| self.blocks[serial].arc())
    }

    pub fn take_undrawn(&mut self, height: u64) -> BTreeSet<Serial> {
        Arc::make_mut(&mut self.undrawn).remove(&height).unwrap_or_default()
    }

    pub fn serial_of(&self, id: &BlockId) -> Option<Serial> {
        self.by_id.get(id).copied()
    }

    pub fn serial_in(&self, seat: SeatNumber) -> Option<Serial> {
        self.by_seat.get(&seat).copied()
    }

    pub fn undrawn(&self) -> &BTreeMap<u64, BTreeSet<Serial>> {
        &self.undrawn
    }

    pub fn accused(&self) -> impl Iterator<Item = &Arc<Pending>> {
        visiting(self.accused.iter()).map(|serial| self.blocks[serial].arc())
    }
}

impl Deref for PendingBlocks {
    type Target = BySerial;

    fn deref(&self) -> &BySerial {
        &self.blocks
    }
}

impl Commit for PendingBlocks {
    fn commit(&self, out: &mut Vec<u8>) {
        self.blocks.commit(out);
    }
}

impl BorshSerialize for PendingBlocks {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.blocks.serialize(writer)
    }
}

impl BorshDeserialize for PendingBlocks {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut all = Self::default();
        for (serial, block) in BTreeMap::<Serial, Pending>::deserialize_reader(reader)? {
            if serial != block.serial {
                return Err(io::Error::other("a pending block is filed under another serial"));
            }
            all.insert(block);
        }
        Ok(all)
    }
}
