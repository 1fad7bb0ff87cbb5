//! What the callers of `/prepare` have asked of their bundles' envelopes.
//!
//! A body that is prepared twice can get two envelopes. The second bundle stands for the first only if
//! they differ in nothing but what its poster left to the gateway. Any other is to be prepared again,
//! which gives the first. So a wish that is forgotten costs a request, and no wrong answer.
//!
//! The file `wishes` is a ring with one sealed slot for each bundle, so damage forgets all that was
//! asked of a bundle, or nothing.

use crate::{
    Gateway,
    disk::{at, sealed, unsealed},
    ledger::disk_fails,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_client::blocking;
use lattice_http::{Code, Problem};
use lattice_mail::{Mailbox, Opened};
use lattice_protocol::{Digest, Header, Mail, decode, encode};
use parking_lot::Mutex;
use std::{
    fs::{self, File},
    io::{self, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

const REMEMBERED: usize = 1024;

/// What a caller has chosen itself.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Wish {
    pub time: bool,
    pub take: bool,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Slot {
    /// The lowest makes room.
    serial: u64,
    bundle: [u8; 32],
    /// Of all who were given it.
    wish: Wish,
}

impl Slot {
    fn write(&self, path: &Path, place: usize) -> io::Result<()> {
        let (bytes, is_new) = (sealed(&encode(self)), !path.exists());
        if is_new {
            lattice_files::replace(path, &[], lattice_files::PRIVATE)?;
        }
        let mut file = File::options().write(true).open(path)?;
        file.seek(SeekFrom::Start((place * bytes.len()) as u64))?;
        file.write_all(&bytes)?;
        file.sync_data()
    }
}

#[derive(Clone, Default)]
pub(super) struct Wishes {
    slots: Arc<Mutex<Vec<Slot>>>,
    /// Held while a slot is written.
    file: Arc<tokio::sync::Mutex<PathBuf>>,
}

impl Gateway {
    /// Fails only if the disk may be left with a weaker wish for this bundle.
    pub(super) async fn note_wish(&self, bundle: Bytes, wish: Wish) -> Result<(), Problem> {
        let (wishes, disk) = (self.wishes.clone(), self.disk.clone());
        let path = wishes.file.clone().lock_owned().await;
        blocking(move || {
            let (place, slot, was_known) = wishes.note(&bundle, wish);
            let written =
                disk.is_in_place().and_then(|()| slot.write(&path, place).map_err(at(&path)));
            let Err(error) = written else { return Ok(()) };
            tracing::warn!(%error, "what was asked of a bundle cannot be written");
            if was_known && (wish.time || wish.take) { Err(disk_fails()) } else { Ok(()) }
        })
        .await
    }
}

impl Wishes {
    /// Call it before the gateway serves.
    pub async fn recall(&self, data: &Path) {
        let path = data.join("wishes");
        self.file.lock().await.clone_from(&path);
        let file = blocking(move || fs::read(path).unwrap_or_default()).await;
        let read = |slot| unsealed(slot).and_then(|it| decode(it).ok()).unwrap_or_default();
        let mut slots =
            Vec::from_iter(file.chunks(sealed(&encode(&Slot::default())).len()).map(read));
        slots.resize(REMEMBERED, Slot::default());
        *self.slots.lock() = slots;
    }

    /// Gives the bundle's place and slot, and whether it had one.
    fn note(&self, bundle: &Bytes, Wish { time, take }: Wish) -> (usize, Slot, bool) {
        let (bundle, mut slots) = (*blake3::hash(bundle).as_bytes(), self.slots.lock());
        let known = slots.iter().position(|it| it.bundle == bundle);
        let oldest = || (0..slots.len()).min_by_key(|at| slots[*at].serial);
        let place = known.or_else(oldest).expect("they were recalled");
        let earlier = known.map(|at| slots[at].wish).unwrap_or_default();
        let wish = Wish { time: time || earlier.time, take: take || earlier.take };
        let serial = slots.iter().map(|it| it.serial).fold(0, u64::max) + 1;
        slots[place] = Slot { serial, bundle, wish };
        (place, slots[place], known.is_some())
    }

    /// What was asked of `bundle`. `None` if that is not known here.
    pub fn of(&self, bundle: &Bytes) -> Option<Asked> {
        let Opened { body, mailbox, .. } = Opened::new(bundle).ok()?;
        let hash = blake3::hash(bundle);
        // A failed write can leave it a second slot.
        let wishes = Vec::from_iter(
            self.slots.lock().iter().filter(|it| hash == it.bundle).map(|it| it.wish),
        );
        (!wishes.is_empty()).then(|| Asked { wishes, body: Mail::hash_of(&body), mailbox })
    }

    pub fn are_met(&self, bundle: &Bytes, header: &Header) -> bool {
        // Rules without mail prepare a bare body.
        header.mail.as_ref().is_some_and(|mail| Mail::hash_of(bundle) == mail.body)
            || self.of(bundle).is_some_and(|asked| asked.is_met_by(header))
    }
}

pub(super) struct Asked {
    wishes: Vec<Wish>,
    body: Digest,
    mailbox: Mailbox,
}

impl Asked {
    pub fn is_met_by(&self, header: &Header) -> bool {
        let Some(mail) = &header.mail else { return false };
        let has_its_time = self.mailbox.time_ms == mail.time_ms;
        let has_its_rows =
            Mailbox { time_ms: mail.time_ms, ..self.mailbox.clone() }.root() == mail.mailbox;
        let is_met = |wish: &Wish| (has_its_time || !wish.time) && (has_its_rows || !wish.take);
        self.wishes.iter().all(is_met) && self.body == mail.body
    }
}

/// `wrong-parent` would have its poster send the body again, on the chain's tip.
pub(super) fn has_another_envelope(taken: &Header) -> Problem {
    Code::WrongMail.because(format!(
        "block {} is {}, with the same body in another envelope; prepare it again with parent={}, \
         which gives that block's bundle",
        taken.number,
        taken.id(),
        taken.parent
    ))
}

#[cfg(test)]
#[tokio::test]
async fn the_oldest_wishes_make_room_also_after_a_restart() {
    let (data, wishes) = (tempfile::tempdir().unwrap(), Wishes::default());
    let note = |number: usize| wishes.note(&number.to_string().into(), Wish::default());
    wishes.recall(data.path()).await;
    for (place, slot, _) in (0..REMEMBERED + 2).map(note) {
        slot.write(&data.path().join("wishes"), place).unwrap();
    }
    wishes.recall(data.path()).await;
    let found = [2, REMEMBERED + 1, 0].map(note).map(|(place, _, was_known)| (place, was_known));
    assert_eq!(found, [(2, true), (1, true), (3, false)]);
}
