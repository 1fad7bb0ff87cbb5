//! Opens the folders of a network that has stopped, and founds its successor. `docs/upgrading.md` has
//! the steps, and `docs/protocol/revivals.md` the reasons. Only the commands import this crate.
//!
//! | module | job |
//! |---|---|
//! | `disk`, `frozen` | Read a validator's folder, and the formats of versions 1 to 3 |
//! | `evidence`, `replay`, `successor`, `promised`, `judging`, `account` | Work out the successor from what is known |
//! | `exchange`, `reports`, `meeting`, `heirs` | Agree on it through a shared folder, unless the epoch has closed |
//! | `join`, `estate` | One operator's part, and what its new validator inherits |
//! | `teams`, `export`, `last_rulings`, `gateway` | A team's proofs, archive and gateway |

mod account;
mod certificate;
mod disk;
mod estate;
mod evidence;
mod exchange;
mod export;
mod frozen;
mod gateway;
mod heirs;
mod join;
mod judging;
mod last_rulings;
mod meeting;
mod promised;
mod replay;
mod reports;
mod successor;
mod teams;
#[cfg(test)]
mod tests;

pub use account::Account;
pub use export::{Exported, export};
pub use gateway::{Moved, move_gateway};
pub use join::{Home, Joined};
pub use meeting::{Disk, Terms};
pub use teams::{Status, hand_in, status};

use lattice_protocol::{Proof, ValidatorSet};
use std::{
    cell::{Cell, RefCell},
    time::{Duration, Instant},
};

/// Whether `proof` shows a block final in this epoch or an earlier one.
fn is_final(network: &ValidatorSet, proof: &Proof) -> bool {
    proof.verify_from(network, 1).is_ok()
}

/// Tells a person what is going on.
pub struct Progress {
    show: Box<dyn Fn(&str)>,
    last: RefCell<String>,
    shown_at: Cell<Instant>,
}

impl Progress {
    const PAUSE: Duration = Duration::from_secs(2);

    pub fn new(show: impl Fn(&str) + 'static) -> Self {
        Self { show: Box::new(show), last: RefCell::default(), shown_at: Instant::now().into() }
    }

    fn say(&self, text: &str) {
        self.shown_at.set(Instant::now());
        if self.last.replace(text.into()) != text {
            (self.show)(text);
        }
    }

    /// For what changes too often to show each time.
    fn count(&self, text: impl FnOnce() -> String) {
        if self.shown_at.get().elapsed() >= Self::PAUSE {
            self.say(&text());
        }
    }
}
