use super::ceremony::options_of;
use crate::network::Network;
use lattice_node::words::{about, named};
use lattice_protocol::{
    ValidatorSet,
    turn::{Plan, Settings, Terms, TurnInfo},
};
use std::{
    collections::BTreeMap,
    fmt::{self, Write},
};

/// Show who is to come and go, which terms are accepted, and how far a turn has come
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: Network,
    /// Also list every validator's key
    #[arg(long)]
    all: bool,
}

/// Equal to another if their rolls are. The rest is one validator's word.
struct Report(TurnInfo);

impl PartialEq for Report {
    fn eq(&self, other: &Self) -> bool {
        (&self.0.roll, self.0.is_held) == (&other.0.roll, other.0.is_held)
    }
}

pub fn run(Args { network, all }: Args) -> anyhow::Result<()> {
    network.run_across(async |client, output| {
        let mut client = client.clone();
        let Report(info) = loop {
            match client.turn(Report).await {
                Ok(report) => break report,
                // The turn may have come meanwhile.
                Err(error) => client = client.successor().await.ok().flatten().ok_or(error)?,
            }
        };
        let epoch = client.validator_set();
        let mut json = serde_json::json!(info);
        json["epoch"] = epoch.epoch().into();
        json["validators"] =
            epoch.genesis().validators.iter().map(|it| it.identity.to_string()).collect();
        output.print(&json, describe(epoch, &info, all)?.trim_end())
    })
}

fn describe(epoch: &ValidatorSet, info: &TurnInfo, all: bool) -> Result<String, fmt::Error> {
    let (TurnInfo { roll, now_ms, .. }, size) = (info, epoch.thresholds().size());
    let mut text =
        format!("epoch {}, {size} validators, at least {} stay\n", epoch.epoch(), roll.least);
    let turn = match &info.attempt {
        _ if !info.is_open => {
            "a change of validators is under way; see `lattice change status`".into()
        }
        _ if info.is_held => "turns are held up".into(),
        Some(attempt) => format!("a turn has begun, with {} dealings so far", attempt.dealt.len()),
        None if info.due.is_some() => "a turn is due; it begins once a service calls it".into(),
        None => "no turn is due".to_owned(),
    };
    writeln!(text, "  {turn}")?;
    if info.lacks_room {
        writeln!(text, "  some must wait, since the chains would not fit the next validators")?;
    }
    let when = |ms: u64| match ms.saturating_sub(*now_ms) {
        0 => "at a turn".into(),
        ms => format!("at a turn after {}", about(ms)),
    };
    for admission in &roll.admissions {
        let card = &admission.card;
        writeln!(
            text,
            "  {} joins {}: {:?} {:?}",
            card.identity,
            when(admission.from_ms),
            card.address,
            card.api
        )?;
    }
    let (mut holders, mut accepted) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (index, member) in (0..).zip(&epoch.genesis().validators) {
        let own = roll.standing(index);
        let plan = match (&own.plan, own.dismissed_ms) {
            (Plan::Leave, _) => Some("leaves at a turn".into()),
            (_, Some(ms)) => Some(format!("is dismissed, and leaves {}", when(ms))),
            (Plan::Rotate(card), _) => Some(format!("takes the key {} at a turn", card.identity)),
            (Plan::Stay, None) => all.then(|| format!("{:?}", member.api)),
        };
        if let Some(plan) = plan {
            writeln!(text, "  validator {index}, {}, {plan}", member.identity)?;
        }
        holders.extend(own.holds.then_some(index));
        own.accepts
            .into_iter()
            .for_each(|(terms, _)| accepted.entry(terms).or_default().push(index));
    }
    if !holders.is_empty() {
        let needed = epoch.thresholds().faulty() + 1;
        writeln!(
            text,
            "  {} hold turns up, and it takes {needed}; they are the validators {}",
            holders.len(),
            named(&holders)
        )?;
    }
    for (terms, who) in accepted {
        let words = describe_terms(&terms, &Settings::of(epoch.genesis()), roll.least);
        writeln!(
            text,
            "  {} of {size} accept {words}; they are the validators {}",
            who.len(),
            named(&who)
        )?;
    }
    Ok(text)
}

/// What differs from the terms in force, as the options of `lattice accept`.
pub fn describe_terms(terms: &Terms, now: &Settings, least: u16) -> String {
    let Some(new) = terms.settings() else { return "terms that this release cannot read".into() };
    let spelled = |it: &Settings, least: u16| {
        let mut all = vec![("version".into(), it.version.to_string())];
        all.extend([
            ("--registrar".into(), it.registrar.to_string()),
            ("--least".into(), least.to_string()),
        ]);
        all.into_iter().chain(options_of(&it.params))
    };
    let both = spelled(&new, terms.least).zip(spelled(now, least));
    let changes =
        both.filter(|(new, old)| new != old).map(|((name, value), _)| format!("{name} {value}"));
    Some(Vec::from_iter(changes).join(" "))
        .filter(|it| !it.is_empty())
        .unwrap_or("the terms in force".into())
}
