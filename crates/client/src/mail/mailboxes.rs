//! Finding the mailbox with which a chain's next block begins.

use crate::{Client, Code, Error, blocking};
use lattice_mail::{Mailbox, Opened};
use lattice_protocol::{Digest, Header, ValidatorIndex, decode};

impl Client {
    /// The mailbox after a saved block. That of a chain's final tip outlasts its bundle.
    pub async fn mailbox(&self, header: &Header) -> Result<Mailbox, Error> {
        let Some(root) = header.mailbox() else { return Ok(Mailbox::default()) };
        let is_gone = |error: &Error| matches!(error.code(), Some(Code::Expired | Code::NoRecord));
        let no_bundle = match self.bundle(header.id()).await {
            Ok(bundle) => {
                let invalid =
                    |flaw| Code::WrongParent.because(format!("the parent is invalid: {flaw}"));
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
