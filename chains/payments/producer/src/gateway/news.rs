//! The final blocks that a ledger lacks.
//!
//! A payment to another chain only debits its payer, so payments to different payees leave the same
//! head. Only the hash of the body, in the final header, tells which of them was made.

use lattice_protocol::{Header, Mail};
use serde::Deserialize;

use super::{Gateway, Status, Tip};
use crate::{Error, Ledger, Store};

/// One step of a ledger towards the chain's head.
pub enum News {
    /// The bundle of a final block.
    Final(Vec<u8>),
    /// Bundles that each lead to the same head as a final block which has expired. None need be that block.
    Alike(Vec<Vec<u8>>),
}

impl News {
    /// One that moves the ledger as the final block does.
    pub fn bundle(&self) -> &[u8] {
        match self {
            Self::Final(bundle) => bundle,
            Self::Alike(all) => all.first().map_or(&[], Vec::as_slice),
        }
    }
}

impl Gateway {
    /// The final blocks that the store's ledger lacks, oldest first, for [`Store::follow`]. The store
    /// has those that it made itself, and the network has the last day's. So a producer may be
    /// stopped at any moment, and for any time.
    ///
    /// # Errors
    /// If the gateway or the disk fails, or the ledger is not this chain's.
    pub async fn news(&self, store: &Store) -> Result<Vec<News>, Error> {
        let Tip { mut number, mut id, mut head } = self.tip().await?;
        let (mut on_disk, mut missing) = (store.reachable()?, Vec::new());
        while head != hex::encode(store.ledger().head()) {
            if number == 0 {
                return Err(Error::OtherChain);
            }
            let mut alike = on_disk.get(&head).cloned().unwrap_or_default();
            let news = if store.ledger().abroad().is_ok() {
                match self.final_body(number, &mut id, &alike).await {
                    Err(Error::Gone(_)) if !alike.is_empty() => Some(News::Alike(alike)),
                    body => body?.map(News::Final),
                }
            } else if let Some(bundle) = alike.pop() {
                // The parent of a block on disk is on disk too, or is the ledger. So it needs no id.
                Some(News::Final(bundle))
            } else {
                let bundle = self.get(&format!("blocks/{id}/bundle")).await?.bytes().await?;
                id = self.get(&format!("blocks/{id}")).await?.json::<Status>().await?.parent;
                Some(News::Final(bundle.into()))
            };
            if let Some(news) = news {
                on_disk.remove(&head);
                head = hex::encode(Ledger::head_before(news.bundle()).ok_or(Error::OtherChain)?);
                missing.push(news);
            }
            number -= 1;
        }
        missing.reverse();
        Ok(missing)
    }

    /// The header of a final block. An archive that has lost the proof knows it only by its `id`,
    /// which is another block's if its child's header was gone.
    async fn final_header(&self, number: u64, id: &str) -> Result<Header, Error> {
        match self.header(&format!("chains/{}/final/{number}", self.chain)).await {
            Err(gone @ Error::Gone(_)) => {
                let by_id = self.header(&format!("blocks/{id}")).await.ok();
                by_id.filter(|it| it.number == number && it.id().to_string() == id).ok_or(gone)
            }
            header => header,
        }
    }

    async fn header(&self, path: &str) -> Result<Header, Error> {
        #[derive(Deserialize)]
        struct Answer {
            header: Header,
        }
        Ok(self.get(path).await?.json::<Answer>().await?.header)
    }

    /// The body of a final block, unless that leaves the head as it is. It is fetched if it is not `known`.
    /// `id` becomes the parent's.
    async fn final_body(
        &self,
        number: u64,
        id: &mut String,
        known: &[Vec<u8>],
    ) -> Result<Option<Vec<u8>>, Error> {
        let header = self.final_header(number, id).await?;
        *id = header.parent.to_string();
        if header.head == header.parent_head {
            return Ok(None);
        }
        let hash = header.mail.as_ref().map(|mail| mail.body);
        if let Some(body) = known.iter().find(|body| Some(Mail::hash_of(body)) == hash) {
            return Ok(Some(body.clone()));
        }
        let path = format!("blocks/{}/bundle?body=true", header.id());
        Ok(Some(self.get(&path).await?.bytes().await?.into()))
    }
}
