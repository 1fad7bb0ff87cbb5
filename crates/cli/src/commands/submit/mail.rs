//! The envelope of a block that is handed in without a gateway.

use super::Args;
use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, stream};
use lattice_client::{Client, Cursor, Error, Preparation, Prepared, Runner, wire::ChainInfo};
use lattice_mail::{Flaw, Mailbox, Offer, Pile};
use lattice_protocol::{LEAST_MAIL_LIMITS, Limits, PartCount, RulesInfo};
use std::ops::RangeInclusive;

const SENDERS_AT_ONCE: usize = 16;

/// `None` for a chain without mail.
pub async fn prepare(
    client: &Client,
    args: &Args,
    (info, terms): (&ChainInfo, RulesInfo),
    body: &[u8],
) -> anyhow::Result<Option<Prepared>> {
    let parent = info.included;
    let mailbox = async {
        if parent.number == 0 {
            return Ok(Mailbox::default());
        }
        let found = client.header_of(parent.id).await;
        match client.unless_without_mail((&info.name, parent.number), found).await? {
            Some(header) => client.mailbox(&header).await,
            None => Ok(Mailbox::default()),
        }
    };
    let (rules, mailbox) =
        tokio::try_join!(client.rules(&info.name, parent.number + 1, terms.hash), mailbox)?;
    if mailbox == Mailbox::default() && !Runner::uses_mail(&rules) {
        return Ok(None);
    }
    let Limits { fuel, bundle_bytes, .. } = LEAST_MAIL_LIMITS;
    ensure!(
        terms.limits.allow_mail(),
        "a chain with mail needs limits of at least {bundle_bytes} bytes and {fuel} fuel"
    );
    ensure!(args.parts == PartCount::ONE, Flaw::Parts);
    let height = client.current_chain(&info.name).await?.height;
    let time_ms = client.relay_time(&info.name, height).await?;
    let (epochs, cpu_ms) = (client.validator_set().letter_epochs(time_ms), terms.cpu_ms);
    let mut senders = Vec::new();
    if let Some(wanted) = &args.senders {
        let all =
            client.by_rulings().certain_chains().await?.into_iter().filter_map(|(_, info)| info);
        senders.extend(all.filter(|it| wanted.has(&it.name) && it.finalized.number > 0));
    }
    let piles = stream::iter(&senders).map(async |from| {
        let pile = pile(client, (from, info), mailbox.received(&from.name), &epochs).await?;
        Ok::<_, Error>((from.name.clone(), pile))
    });
    let piles = piles.buffer_unordered(SENDERS_AT_ONCE).try_collect().await?;
    let offer = Offer::new(&piles, &mailbox, &epochs, (terms.limits, cpu_ms), |_| false);
    let (parent_head, body) = (parent.head, body.to_vec().into());
    let leeway = lattice_mail::Leeway { time: true, take: true };
    let block = Preparation { rules, parent_head, mailbox, time_ms, leeway, body, cpu_ms };
    let prepared = client.with_most((info.name.clone(), parent.number + 1), block, offer).await?;
    for (from, reason) in &prepared.at_fault {
        eprintln!("the next message from {from} is left out, since {reason}");
    }
    client.confirm_receivers(&prepared.opened.mail().opens).await?;
    client.confirm_room((&info.name, parent.number + 1), &prepared.opened).await?;
    Ok(Some(prepared))
}

/// As many of a sender's messages from number `first` on as could fit a block.
async fn pile(
    client: &Client,
    (from, to): (&ChainInfo, &ChainInfo),
    first: u64,
    epochs: &RangeInclusive<u32>,
) -> Result<Pile, Error> {
    let tip = client.final_block(&from.name, from.finalized.number).await;
    let tip = client.unless_without_mail((&from.name, from.finalized.number), tip).await?;
    let Some(tip) = tip else { return Ok(Pile::default()) };
    let (mut pile, most_bytes) = (Pile::default(), to.limits.bundle_bytes as usize);
    let mut cursor = Cursor { block: None, message: first };
    while cursor.block != Some(tip.header.number) && pile.bytes() < most_bytes {
        let letters;
        (letters, cursor) = client.letters(&tip, &to.name, cursor).await?;
        for mut letter in letters {
            if !letter.source.finality.is_fit(epochs) {
                letter = client.renewed(&letter, &to.name, &()).await?;
            }
            if pile.add(&letter, first, most_bytes).is_none() && pile.bytes() == 0 {
                pile.anchor = Some(letter.only(0..0).into());
            }
        }
    }
    Ok(pile)
}
