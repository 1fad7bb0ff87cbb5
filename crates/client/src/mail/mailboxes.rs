//! Finding the mailbox with which a chain's next block begins.

use crate::{Client, Code, Error, ProvenChain, blocking, past::is_absent, wire::Mailboxes};
use lattice_mail::{Mailbox, Opened};
use lattice_protocol::{ChainName, Digest, Header, ValidatorIndex, decode};

impl Client {
    /// Makes `None` of what was not `found` about a chain's block, if that is final and surely has no
    /// mailbox. A tip that was carried over from the first release may have no proof or header any more.
    pub async fn unless_without_mail<T, E: Clone + Into<Error> + From<Error>>(
        &self,
        (chain, number): (&ChainName, u64),
        found: Result<T, E>,
    ) -> Result<Option<T>, E> {
        let absent = match found {
            Err(no) if no.clone().into().code().is_some_and(is_absent) => no,
            found => return found.map(Some),
        };
        let ProvenChain { height, info } = self.current_chain(chain).await?;
        let path = &format!("/v1/mailboxes?min_height={height}");
        let is_listed = async |at| Ok(self.get::<Mailboxes>(at, path).await?.0.contains_key(chain));
        let may_have =
            number > info.finalized.number || self.agreed(self.certain(), is_listed).await?;
        if may_have { Err(absent) } else { Ok(None) }
    }

    /// The mailbox after a saved block. That of a chain's final tip outlasts its bundle.
    pub async fn mailbox(&self, header: &Header) -> Result<Mailbox, Error> {
        let Some(root) = header.mailbox() else { return Ok(Mailbox::default()) };
        let is_gone = |error: &Error| matches!(error.code(), Some(Code::Expired | Code::NoRecord));
        let no_bundle = match self.bundle(header.id()).await {
            Ok(bundle) => {
                let invalid =
                    |flaw| Code::ParentFailed.because(format!("the parent is invalid: {flaw}"));
                return Ok(blocking(move || Opened::new(&bundle)).await.map_err(invalid)?.mailbox);
            }
            Err(error) => error,
        };
        if !is_gone(&no_bundle) {
            return self.hasty().idle_mailbox(root).await.or(Err(no_bundle));
        }
        match self.idle_mailbox(root).await {
            Err(error) if is_gone(&error) => Err(Code::Expired
                .because(format!(
                    "the chain's mailbox was in the bundle of its block {}, which has expired; post \
                     that bundle to the gateway again, or restore the folder `mail` in its directory",
                    header.number
                ))
                .into()),
            kept => kept,
        }
    }

    /// The mailbox with this root, from a validator that keeps it for an idle chain.
    pub async fn idle_mailbox(&self, root: Digest) -> Result<Mailbox, Error> {
        self.anybodys("mailbox", |at| self.mailbox_at(at, root, "")).await
    }

    pub(crate) async fn mailbox_at(
        &self,
        at: ValidatorIndex,
        root: Digest,
        query: &str,
    ) -> Result<Mailbox, Error> {
        let path = &format!("/v1/mailboxes/{root}?{query}");
        let bytes =
            self.get_bytes(at, path, Mailbox::MOST_BYTES, self.0.config.request_time).await?;
        let verify = move || decode(&bytes).ok().filter(|it: &Mailbox| it.root() == root);
        blocking(verify).await.ok_or_else(|| Error::lie("that is another mailbox"))
    }
}
