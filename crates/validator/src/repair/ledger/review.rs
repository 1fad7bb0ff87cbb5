//! The disk's part in following the records.

use super::{Lack, signed_at};
use crate::{Error, jobs::JobRunner};
use futures::future::try_join_all;
use lattice_relay::{Page, PageLink, Record, State};
use std::sync::Arc;

/// In one answer, which then has about 340 kB.
const PAGES_TOGETHER: usize = 64;
const RECORDS_TOGETHER: usize = 1 << 14;

pub enum Start {
    Newest {
        page: Arc<Page>,
        is_first: bool,
    },
    /// With what a peer has sent of it, newest first.
    Hole(PageLink, Vec<Page>),
}

/// A walk from `start` back to the record numbered `end`, or to the floor of `state`.
pub struct Review {
    pub state: Arc<State>,
    pub start: Start,
    pub end: u64,
}

#[derive(Default)]
pub struct Reviewed {
    /// The number after the newest record, if it began there.
    pub read: Option<u64>,
    /// The hole at which it began, with its end.
    pub filled: Option<(u64, u64)>,
    /// The one at which it had to stop.
    pub hole: Option<(PageLink, u64)>,
    pub lacking: Vec<(u64, Lack)>,
}

impl JobRunner {
    pub async fn review(&self, Review { state, start, end }: Review) -> Result<Reviewed, Error> {
        let (shared, mut reviewed) = (&self.handle.0, Reviewed::default());
        let (mut next, given) = match start {
            Start::Newest { page, is_first } => {
                if is_first {
                    shared.chunks.recall_unrecorded().await;
                }
                reviewed.read = Some(page.end());
                (self.review_page(&state, &page, end, &mut reviewed).await?, Vec::new())
            }
            Start::Hole(link, pages) => {
                reviewed.filled = Some((link.number, end));
                (Some(link), pages)
            }
        };
        let (is_written, mut given) = (!given.is_empty(), given.into_iter());
        while let Some(link) = next {
            let is_linked = |page: &Page| page.link() == link;
            let page = match given.next().filter(is_linked) {
                Some(page) => shared.pages.file(&page).await.map(|()| Some(page))?,
                None => shared.pages.get(link.number).await.filter(is_linked),
            };
            let Some(page) = page else { break };
            next = self.review_page(&state, &page, end, &mut reviewed).await?;
            commonware_runtime::reschedule().await;
        }
        if is_written {
            shared.pages.0.sync().await?;
        }
        Ok(Reviewed { hole: next.map(|link| (link, end)), ..reviewed })
    }

    /// Gives the page to go on with.
    async fn review_page(
        &self,
        state: &State,
        page: &Page,
        end: u64,
        reviewed: &mut Reviewed,
    ) -> Result<Option<PageLink>, Error> {
        let new = page.records.get(end.saturating_sub(page.first) as usize..).unwrap_or_default();
        let lacking = self.follow_records(state, new).await?;
        if let Some(Record { tick, .. }) = page.records.last().filter(|_| !lacking.is_empty()) {
            let ruled = lacking.iter().filter(|record| record.is_ruled).count() as u64;
            let held = lacking.len() as u64 - ruled;
            let shared = &self.handle.0;
            let ticks = lacking.iter().map(|it| signed_at(&shared.pages.0, shared.me, it));
            reviewed.lacking.push((
                page.number,
                Lack {
                    ruled,
                    held,
                    oldest: ticks.fold(u64::MAX, u64::min),
                    tick: *tick,
                    end: page.end(),
                    ..Lack::default()
                },
            ));
        }
        Ok(page.earlier.filter(|link| page.first > end && link.tick >= state.floor().tick))
    }

    /// Keeps the chunks of the records that are owed, and gives those whose chunks are not here.
    async fn follow_records(
        &self,
        state: &State,
        records: &[Record],
    ) -> Result<Vec<Record>, Error> {
        let (chunks, floor) = (&self.handle.0.chunks, state.floor().tick);
        chunks.index.unrecorded.strike_out(records);
        let short =
            records.iter().filter(|it| it.tick >= floor && !chunks.index.lasts(&it.block, it.tick));
        let extend = async |record: Record| {
            let is_here = chunks.extend(record.block, record.tick).await?;
            Ok::<_, Error>((!is_here).then_some(record))
        };
        let short = Vec::from_iter(short.copied());
        Ok(try_join_all(short.into_iter().map(extend)).await?.into_iter().flatten().collect())
    }

    /// The records of a page whose chunks are not here. `None` if the page cannot be read.
    pub async fn lacking_in(
        &self,
        state: &State,
        number: u64,
    ) -> Result<Option<Vec<Record>>, Error> {
        let newest = (state.records().number == number).then(|| state.records().clone());
        let page = match newest {
            None => self.handle.0.pages.get(number).await.map(Arc::new),
            newest => newest,
        };
        let Some(page) = page else { return Ok(None) };
        self.follow_records(state, &page.records).await.map(Some)
    }

    /// The pages that are here from `number` down, for a peer.
    pub async fn read_pages(&self, number: u64) -> Vec<Page> {
        let (mut pages, mut records) = (Vec::new(), 0);
        for number in (0..=number).rev().take(PAGES_TOGETHER) {
            let Some(page) = self.handle.0.pages.get(number).await else { break };
            records += page.records.len();
            pages.push(page);
            if records >= RECORDS_TOGETHER {
                break;
            }
        }
        pages
    }
}
