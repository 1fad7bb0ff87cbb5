//! Whose certificates are believed. They are read again and again, so a change needs no restart.

use parking_lot::Mutex;
use rustls::{
    RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use std::{
    collections::BTreeSet,
    path::Path,
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};

/// Names a PEM file of authorities that are believed beside the system's.
pub(crate) const CA_FILE: &str = "LATTICE_CA_FILE";
const READ_EVERY: Duration = Duration::from_secs(5);
const MOST_BAD_READS: u32 = 12;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{CA_FILE} names {0}")]
pub struct BadAuthorities(String);

type Authorities = Result<Arc<RootCertStore>, BadAuthorities>;

static NEWEST: LazyLock<Mutex<Authorities>> = LazyLock::new(|| {
    let mut sources = Sources::default();
    let first = sources.read();
    thread::spawn(move || keep_reading(sources));
    first.into()
});

/// It is the same allocation for as long as they stay the same.
pub(crate) fn newest() -> Authorities {
    NEWEST.lock().clone()
}

fn keep_reading(mut sources: Sources) {
    loop {
        thread::sleep(READ_EVERY);
        if let Ok(new) = sources.read()
            && !newest().is_ok_and(|old| old.roots == new.roots)
        {
            tracing::info!("the certificate authorities have changed");
            *NEWEST.lock() = Ok(new);
        }
    }
}

/// A file that is being written, or cannot be read for now, changes nothing. A fault that lasts must
/// not keep a removed authority believed.
#[derive(Default)]
struct Sources {
    system: Vec<CertificateDer<'static>>,
    /// Those of the last read.
    system_faults: BTreeSet<String>,
    /// `None` until it has been read well.
    private: Option<RootCertStore>,
    bad_reads: u32,
}

impl Sources {
    fn read(&mut self) -> Authorities {
        let found = rustls_native_certs::load_native_certs();
        let file = std::env::var_os(CA_FILE).filter(|file| !file.is_empty());
        let private = file.map_or(Ok(RootCertStore::empty()), |file| {
            let bad = |why| BadAuthorities(format!("{}: {why}", file.display()));
            private_authorities(file.as_ref()).map_err(bad)
        });
        self.take(found.certs, found.errors.iter().map(ToString::to_string).collect(), private)
    }

    fn take(
        &mut self,
        system: Vec<CertificateDer<'static>>,
        faults: BTreeSet<String>,
        private: Result<RootCertStore, BadAuthorities>,
    ) -> Authorities {
        if faults.is_subset(&self.system_faults) || system.len() >= self.system.len() {
            self.system = system;
        }
        self.system_faults = faults;
        self.bad_reads = if private.is_ok() { 0 } else { self.bad_reads.saturating_add(1) };
        let mut roots = match (private, self.private.take()) {
            (Ok(new), _) => new,
            (Err(bad), None) => return Err(bad),
            (Err(_), Some(_)) if self.bad_reads > MOST_BAD_READS => RootCertStore::empty(),
            (Err(bad), Some(old)) => {
                if self.bad_reads == 1 {
                    tracing::warn!("keeping the old authorities for a minute: {bad}");
                }
                old
            }
        };
        self.private = Some(roots.clone());
        roots.add_parsable_certificates(self.system.clone());
        Ok(roots.into())
    }
}

fn private_authorities(file: &Path) -> Result<RootCertStore, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(lattice_files::read_text(file)?.as_bytes()) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() { Err("expected certificates in PEM".into()) } else { Ok(roots) }
}

/// Bug 1563.
#[cfg(test)]
#[test]
fn a_lasting_fault_keeps_no_removed_authority() {
    let (subject, subject_public_key_info) = (vec![1].into(), vec![2].into());
    let own =
        rustls::pki_types::TrustAnchor { subject, subject_public_key_info, name_constraints: None };
    let mut sources = Sources::default();
    sources.take(vec![vec![3].into()], [].into(), Ok(RootCertStore { roots: vec![own] })).unwrap();
    for read in 1..=MOST_BAD_READS + 1 {
        let roots = sources.take(
            Vec::new(),
            ["malformed".into()].into(),
            Err(BadAuthorities("empty".into())),
        );
        assert_eq!(sources.system.len(), usize::from(read == 1));
        assert_eq!(roots.unwrap().len(), usize::from(read <= MOST_BAD_READS));
    }
}
