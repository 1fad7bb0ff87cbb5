//! Giving a body its envelope. Nothing is signed, and nothing is taken until the bundle is posted.

use super::{Aside, wrong};
use crate::{Gateway, edge::Reply, posts::trial, site::Newest, wishes::Wanted};
use axum::{
    Extension,
    body::Body,
    extract::State,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use lattice_client::{Preparation, Prepared, Runner, blocking, chosen};
use lattice_http::{
    Code, Problem,
    server::{Binary, Caller, Path, Query, Reads, receive, send},
    wire::BlockStatus,
};
use lattice_mail::{Leeway, Letter, MAX_IN_A_LETTER, MAX_LETTERS, Mailbox, Offer, Opened};
use lattice_producer::{Bundle, Place, Post, Purpose};
use lattice_protocol::{BlockId, ChainName, Head, Header, MAX_BUNDLE_BYTES, Mail, RulesInfo, Tip};
use serde::Deserialize;
use std::{collections::BTreeMap, sync::Arc, time::Instant};
use utoipa::IntoParams;

/// How many messages to take from each sender.
#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
struct Take(BTreeMap<ChainName, u64>);

impl TryFrom<String> for Take {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let pair = |pair: &str| {
            let (from, count) = pair.split_once(':')?;
            Some((
                from.parse().ok()?,
                count.parse().ok().filter(|it| *it <= MAX_IN_A_LETTER as u64)?,
            ))
        };
        let pairs = text.split_terminator(',');
        let counts: Option<BTreeMap<_, _>> = pairs.clone().map(pair).collect();
        counts.filter(|all| all.len() == pairs.count() && all.len() <= MAX_LETTERS).map(Self).ok_or_else(|| {
            format!("it is like `a:3,b:1`, with up to {MAX_LETTERS} senders, each once, and counts of up to {MAX_IN_A_LETTER}")
        })
    }
}

#[derive(Clone, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Options {
    /// By default, the last block handed in that is still alive. Name it to retry safely.
    parent: Option<BlockId>,
    /// The rules' time. By default relay time, which is also the latest.
    time_ms: Option<u64>,
    /// Exactly so many messages from each sender, as in `a:3,b:1`. By default the senders take turns.
    #[param(value_type = Option<String>)]
    take: Option<Take>,
    /// The hash of the rules to run, that of their module, or by default `newest`.
    #[param(value_type = Option<String>)]
    rules: Option<Wanted>,
    /// As for a post.
    // `false` saves three round trips on a busy chain, and is off for the same reason as there. Use it
    // where the post does. See `journal/decisions/rules/ethereum-node.md`.
    current: Option<bool>,
}

impl Options {
    fn leeway(&self) -> Leeway {
        Leeway { time: self.time_ms.is_none(), take: self.take.is_none() }
    }
}

/// Who says that a new envelope is too old.
#[derive(Clone, Copy)]
pub(super) enum Age {
    Vetted,
    /// The gateway has just chosen its time, so only a stall here can have aged it. That must not end a post.
    LeftToValidators,
}

impl Age {
    pub(super) fn applied_to(self, mail: Mail) -> Mail {
        Mail { until_ms: mail.until_ms.filter(|_| matches!(self, Self::Vetted)), ..mail }
    }
}

/// A bundle, and what the answer's headers say of it.
#[derive(Default)]
struct Made {
    bundle: Bytes,
    headers: Vec<(&'static str, String)>,
}

impl Made {
    fn new(bundle: Bytes, head: Head, Opened { envelope, .. }: &Opened) -> Self {
        let taken =
            envelope.letters.iter().map(|it| format!("{}:{}", it.sender(), it.messages.len()));
        let headers = vec![
            ("lattice-head", head.to_string()),
            ("lattice-time-ms", envelope.time_ms.to_string()),
            ("lattice-take", Vec::from_iter(taken).join(",")),
        ];
        Self { bundle, headers }
    }
}

/// Runs the rules on a body, and gives the bundle to post: its envelope, and then the body.
#[utoipa::path(post, path = "/v1/chains/{name}/prepare", params(("name" = ChainName, Path), Options),
    request_body(description = "What the rules get. It may be empty", content = Binary,
        content_type = "application/octet-stream"),
    responses((status = 200, body = Binary, content_type = "application/octet-stream",
        description = "The bundle. If the parent has a child with this body, it is that child's. \
            For a chain without mail it is the body",
        headers(
            ("lattice-parent" = String, description = "The parent to post it on"),
            ("lattice-head" = String, description = "The head that the rules give"),
            ("lattice-time-ms" = u64, description = "Its time"),
            ("lattice-take" = String, description = "What it takes, as in `take`"),
            ("lattice-set-aside" = String, description = "The senders on whose next message the rules fail")))))]
pub(super) async fn prepare(
    State(gateway): State<Arc<Gateway>>,
    Path(name): Path<ChainName>,
    Query(options): Query<Options>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Response, Problem> {
    let gateway = gateway.serving(&name)?;
    let is_current = options.current != Some(false);
    let (began, parent) = (is_current.then(|| gateway.knock()), options.parent);
    let (body, upload) = receive(&gateway.limits, body, MAX_BUNDLE_BYTES as usize).await?;
    let post = blocking(move || {
        let bundle = Bundle::new(body);
        Post { body: bundle.hash(), mail: None, ..Post::new(bundle, parent) }
    });
    let stated = options.leeway().into();
    let post = Post { purpose: Purpose::Trial, is_current, began, stated, ..post.await };
    let make = gateway.across(|gateway| {
        let (options, post) = (options.clone(), post.clone());
        Box::pin(async move { gateway.make(options, post, caller).await })
    });
    let made = upload.hold(make).await?;
    let post = trial(&{ post });
    drop(upload);
    let Made { bundle, headers } = match made {
        Ok(made) => made,
        Err(no) if no.rival.is_none() => return Err(no),
        Err(no) => {
            let (waiting, gateway) = (gateway.limits.waits.take(1)?, gateway.newest());
            return Err(waiting.hold(gateway.outwait_rival(post, no)).await?);
        }
    };
    Ok((axum::response::AppendHeaders(headers), send(&gateway.limits, bundle)?).into_response())
}

impl Gateway {
    async fn make(
        self: &Arc<Self>,
        options: Options,
        post: Post,
        caller: Caller,
    ) -> Result<Made, Problem> {
        self.catch_up().await;
        self.inheritance.readiness()?;
        let place = self.places.clone().acquire_owned().await;
        let reply = self.hand_over(post.clone(), Box::new(place));
        let (reply, _) = tokio::join!(reply, async {
            if self.is_moving() { self.relay_time(0).await.ok() } else { None }
        });
        let body = post.bundle.bytes().clone();
        let (parent, made) = match self.with_history(&post, reply).await? {
            Reply::Taken(BlockStatus { header, .. }) | Reply::Placed(Place::Taken(header)) => {
                (header.parent, self.made_before(header, body, caller).await)
            }
            Reply::Placed(Place::Free(parent, choices)) => {
                let terms = chosen(choices, options.rules.and_then(Wanted::hash))?;
                (parent.id, self.make_anew(terms, parent, options, body).await)
            }
        };
        let (parent, mut made) = match made {
            Err(no) if [Code::TooSlow, Code::TooLarge, Code::InvalidBlock].contains(&no.code) => {
                let header = self.stored_first_try(&post).await?.ok_or(no)?;
                (
                    header.parent,
                    self.made_before(header, post.bundle.bytes().clone(), caller).await?,
                )
            }
            made => (parent, made?),
        };
        made.headers.push(("lattice-parent", parent.to_string()));
        Ok(made)
    }

    /// Another gateway, with other messages or a better machine, may have had a refused body stored.
    async fn stored_first_try(&self, post: &Post) -> Result<Option<Header>, Problem> {
        let search =
            Post { purpose: Purpose::Search, is_current: true, began: None, ..post.clone() };
        Ok(match self.hand_over(search, Box::new(())).await? {
            Reply::Taken(BlockStatus { header, .. }) | Reply::Placed(Place::Taken(header)) => {
                Some(header)
            }
            Reply::Placed(Place::Free(..)) => None,
        })
    }

    /// A retry must not look like a rival of its own first try.
    async fn made_before(
        self: &Arc<Self>,
        child: Header,
        body: Bytes,
        caller: Caller,
    ) -> Result<Made, Problem> {
        if child.mail.is_none() {
            return Ok(Made { bundle: body, ..Made::default() });
        }
        let bundle = Newest(self.clone()).bundle(child.id(), caller).await?;
        let made =
            blocking(move || Ok(Made::new(bundle.clone(), child.head, &Opened::new(&bundle)?)));
        made.await.map_err(|flaw: lattice_mail::Flaw| Code::InvalidBlock.because(flaw))
    }

    async fn make_anew(
        &self,
        terms: RulesInfo,
        parent: Tip,
        options: Options,
        body: Bytes,
    ) -> Result<Made, Problem> {
        let number = parent.number + 1;
        let (rules, mailbox) =
            tokio::try_join!(self.rules_soon(number, terms.hash), self.mailbox_of(parent))?;
        let rules = rules.rules;
        if mailbox == Mailbox::default() && !Runner::uses_mail(&rules) {
            let own = body.clone();
            if blocking(move || Opened::new(&own)).await.is_ok() {
                let why = "the chain has no mail, so a body may not begin with a whole envelope";
                return Err(Code::InvalidBlock.because(why));
            }
            let empty =
                || Code::EmptyBundle.because("the chain has no mail, so the body may not be empty");
            return Some(Made { bundle: body, ..Made::default() })
                .filter(|it| !it.bundle.is_empty())
                .ok_or_else(empty);
        }
        // These runs take turns, so a chain's first busy blocks would queue behind the interpreter.
        Runner::expect(&rules);
        let time_ms =
            options.time_ms.unwrap_or(self.relay_time(mailbox.time_ms).await?.max(mailbox.time_ms));
        if time_ms < mailbox.time_ms.max(1) {
            return Err(wrong(lattice_mail::Flaw::TimeFalls(mailbox.time_ms.max(1))));
        }
        let leeway = options.leeway();
        let offer = match options.take {
            Some(take) => Err(self.take(take, &mailbox).await?),
            None => Ok(self.offer(terms, &mailbox).await),
        };
        let cpu_ms = terms.cpu_ms;
        let block =
            Preparation { rules, parent_head: parent.head, mailbox, time_ms, leeway, body, cpu_ms };
        let Prepared { bundle, opened, head, .. } =
            self.enclose((number, terms), block, offer, Age::Vetted).await?;
        let aside =
            self.set_aside(&opened.mailbox, terms.hash).into_keys().map(|it| it.to_string());
        let mut made = Made::new(bundle, head, &opened);
        made.headers.push(("lattice-set-aside", Vec::from_iter(aside).join(",")));
        Ok(made)
    }

    /// Runs the rules with as much of an offer as they bear, or else with exactly those letters.
    pub(super) async fn enclose(
        &self,
        (number, terms): (u64, RulesInfo),
        block: Preparation,
        offer: Result<Offer, Vec<Letter>>,
        age: Age,
    ) -> Result<Prepared, Problem> {
        let (limits, rules) = (block.rules.limits, terms.hash);
        let (client, turn) = (self.client.clone(), self.office.running.clone().lock_owned().await);
        let place = (self.chain.clone(), number);
        // A run cannot be cancelled, so it keeps its turn when its caller has gone.
        let run = tokio::spawn(async move {
            let _turn = turn;
            match offer {
                Ok(offer) => client.with_most(place, block, offer).await,
                Err(letters) => client.with_all(place.0, block, letters).await,
            }
        });
        let made = run.await.map_err(|error| Code::Internal.because(error))??;
        for (from, reason) in made.at_fault.clone() {
            let number = made.opened.envelope.mailbox.received(&from);
            tracing::warn!(%from, number, reason, "the rules fail on a message, so its sender is set aside");
            let aside = Aside { number, rules, since: Instant::now(), reason };
            self.office.aside.lock().insert(from, aside);
        }
        self.client.confirm_room((&self.chain, number), &made.opened).await?;
        let (mail, made) = blocking(move || (made.opened.mail(), made)).await;
        self.vet_mail(limits, number, &age.applied_to(mail)).await.map(|()| made)
    }

    async fn take(&self, Take(counts): Take, mailbox: &Mailbox) -> Result<Vec<Letter>, Problem> {
        let (piles, epochs) = (self.office.held.borrow().piles.clone(), self.epochs());
        let wanted = Vec::from_iter(
            counts.into_iter().map(|(from, count)| (mailbox.received(&from), from, count)),
        );
        let letter = move |(first, from, count): (u64, ChainName, u64)| {
            let pile = piles.get(&from).cloned().unwrap_or_default();
            let ready = pile.reach(first, &epochs) - first;
            match pile.letter(first..first + count, &epochs) {
                None if count > 0 => {
                    Some(Err(wrong(format!("{ready} messages from {from} are ready, not {count}"))))
                }
                letter => letter.map(Ok),
            }
        };
        blocking(move || wanted.into_iter().filter_map(letter).collect()).await
    }
}
