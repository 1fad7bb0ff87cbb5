//! A validator's signed word on where it is, which replaces that of the genesis.

use crate::{
    ByValidator, Digest, KeySigned, Signature, SigningKey, Statement, ValidatorIndex, ValidatorSet,
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::io;

/// In one epoch. Each makes everybody look a name up, and remember it.
pub const MAX_MOVES: u16 = 100;
const MOST_BYTES: usize = 255;
/// In a number's encoding, that a consent follows. So the moves of earlier epochs keep their signatures.
const HAS_CONSENT: u16 = 1 << 15;

#[derive(Clone, Debug, PartialEq, Eq, BorshSchema, Serialize, Deserialize)]
pub struct Location {
    pub validator: ValidatorIndex,
    /// It must be above that of the validator's last, so that nobody can replay an old one.
    pub number: u16,
    /// `host:port` for other validators.
    pub address: String,
    /// The URL of its HTTP API.
    pub api: String,
    /// The registrar's signature on all but the number. See [`Self::has_consent`].
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub consent: Option<Signature>,
}

impl BorshSerialize for Location {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let number = self.number.min(!HAS_CONSENT) | self.consent.map_or(0, |_| HAS_CONSENT);
        BorshSerialize::serialize(&(self.validator, number, &self.address, &self.api), writer)?;
        self.consent.map_or(Ok(()), |consent| BorshSerialize::serialize(&consent, writer))
    }
}

impl BorshDeserialize for Location {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (validator, number, address, api): (_, u16, _, _) = <_>::deserialize_reader(reader)?;
        let consent = (number & HAS_CONSENT != 0).then(|| <_>::deserialize_reader(reader));
        Ok(Self {
            validator,
            number: number & !HAS_CONSENT,
            address,
            api,
            consent: consent.transpose()?,
        })
    }
}

#[derive(BorshSerialize)]
struct Consent<'a>(ValidatorIndex, &'a str, &'a str);

impl Statement for Consent<'_> {
    const KIND: &'static str = "consent";
}

impl Location {
    pub fn new(validator: ValidatorIndex, number: u16, address: String, api: String) -> Self {
        Self { validator, number, address, api, consent: None }
    }

    fn place(&self) -> Consent<'_> {
        Consent(self.validator, &self.address, &self.api)
    }

    pub fn consent_by(&self, validator_set: &ValidatorSet, registrar: &SigningKey) -> Signature {
        KeySigned::new(validator_set, registrar, self.place()).signature
    }

    /// Whether the registrar has reviewed this place. In a private network nothing else tells a
    /// validator's new host from another service, at which a liar would aim everybody's requests.
    pub fn has_consent(&self, validator_set: &ValidatorSet) -> bool {
        let (body, key) = (self.place(), validator_set.genesis().registrar);
        self.consent.is_some_and(|signature| {
            KeySigned { body, key, signature }.check(validator_set).is_ok()
        })
    }

    /// Tells two lists apart. A sum of the numbers would not do, since a liar can sign its own as high as it likes.
    pub fn digest_of<'a>(all: impl IntoIterator<Item = &'a Self>) -> Digest {
        Digest::of(
            "locations",
            &Vec::from_iter(all.into_iter().map(|it| (it.validator, it.number))),
        )
    }

    /// Whether its URL has a path, and another than the `reviewed` one. Clients do not follow it then,
    /// so that a liar can have them call only our own routes. The relay chain cannot refuse it, since
    /// no hash covers the URLs of a genesis.
    pub fn has_new_path(&self, reviewed: &str) -> bool {
        let [new, old] =
            [&self.api, reviewed].map(|url| url.trim_end_matches('/').splitn(4, '/').nth(3));
        new.is_some() && new != old
    }

    /// What about it is out of range, if anything.
    ///
    /// Nobody reviews a location, and clients post bundles to it. A URL with a query or a fragment would
    /// swallow the route that they append, and so could aim a gateway's hand-ins at that gateway itself.
    pub fn flaw(&self) -> Option<&'static str> {
        let is_plain = |text: &str, marks: &[u8]| {
            (1..=MOST_BYTES).contains(&text.len())
                && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || marks.contains(&byte))
        };
        let host = self.address.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok());
        let url = ["http://", "https://"].iter().find_map(|scheme| self.api.strip_prefix(scheme));
        if !(1..=MAX_MOVES).contains(&self.number) {
            Some("the number of a validator's moves in one epoch")
        } else if host.is_none_or(|(host, _)| host.is_empty())
            || !is_plain(&self.address, b".-_:[]")
        {
            Some("the address, which must be a plain host:port of up to 255 bytes,")
        } else if !url.is_some_and(|rest| is_plain(rest, b".-_:[]/~") && !rest.starts_with('/')) {
            Some("the URL, which must be a plain one of HTTP or HTTPS without a query,")
        } else {
            None
        }
    }
}

impl Statement for Location {
    const KIND: &'static str = "location";
}

impl ByValidator for Location {
    fn validator(&self) -> ValidatorIndex {
        self.validator
    }
}
