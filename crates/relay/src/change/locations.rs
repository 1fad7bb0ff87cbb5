//! Where the validators that have moved are now. A closed epoch takes moves too, since it serves on.

use crate::{Rejection, State, draft::Draft, shared::commit_whole, state::known};
use lattice_protocol::{Location, Signed, ValidatorIndex, ValidatorSet};
use std::collections::BTreeMap;

commit_whole!(Signed<Location>);

impl State {
    /// With their signatures, so that a client can take them from any one validator.
    pub fn locations(&self) -> &BTreeMap<ValidatorIndex, Signed<Location>> {
        &self.changes.locations
    }

    pub(super) fn vet_move(
        &self,
        validator_set: &ValidatorSet,
        new: &Location,
    ) -> Result<(), Rejection> {
        known(validator_set, new.validator)?;
        if self.locations().get(&new.validator).is_some_and(|last| new.number <= last.body.number) {
            return Err(Rejection::Duplicate);
        }
        new.flaw().map_or(Ok(()), |what| Err(Rejection::OutOfRange(what)))
    }
}

impl Draft<'_> {
    pub(super) fn move_to(&mut self, location: &Signed<Location>) -> Result<(), Rejection> {
        self.state.vet_move(self.validator_set, &location.body)?;
        location.check(self.validator_set)?;
        self.state.changes.locations.edit().insert(location.body.validator, location.clone());
        Ok(())
    }
}
