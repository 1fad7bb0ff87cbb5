//! Which of the terms that a block may name it is signed for.

use lattice_http::{Code, Problem};
use lattice_protocol::{Digest, RulesInfo};

/// The first of these [choices](lattice_protocol::ChainInfo::choices) that has the `named` hash, or a
/// module with that hash. So a producer that names its module gets new limits without knowing of them.
pub fn chosen(
    choices: impl IntoIterator<Item = RulesInfo>,
    named: Option<Digest>,
) -> Result<RulesInfo, Problem> {
    let choices = Vec::from_iter(choices);
    let is_named = |it: &&RulesInfo| named.is_none_or(|hash| [it.hash, it.module].contains(&hash));
    choices.iter().find(is_named).copied().ok_or_else(|| {
        let each = choices.iter().map(|it| format!("{} (module {})", it.hash, it.module));
        let usable = Vec::from_iter(each).join(" or ");
        Code::WrongRules.because(format!("that block cannot have these rules, but only {usable}"))
    })
}
