//! Whose certificates are believed. They are read again and again, so a change needs no restart.

use parking_lot::Mutex;
use rustls::{
    RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use std::{
    path::Path,
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};

/// Names a PEM file of authorities that are believed beside the system's.
pub(crate) const CA_FILE: &str = "LATTICE_CA_FILE";
const READ_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, thiserror::Error)]
#[error("{CA_FILE} names {0}")]
pub struct BadAuthorities(String);

type Authorities = Result<Arc<RootCertStore>, BadAuthorities>;

static NEWEST: LazyLock<Mutex<Authorities>> = LazyLock::new(|| {
    let mut system = Vec::new();
    let first = read(&mut system);
    thread::spawn(move || keep_reading(system));
    first.into()
});

/// It is the same allocation for as long as they stay the same.
pub(crate) fn newest() -> Authorities {
    NEWEST.lock().clone()
}

/// A file that is being written, or cannot be read for now, changes nothing.
fn keep_reading(mut system: Vec<CertificateDer<'static>>) {
    let mut has_warned = false;
    loop {
        thread::sleep(READ_EVERY);
        let read = read(&mut system);
        match &read {
            Ok(new) if !newest().is_ok_and(|old| old.roots == new.roots) => {
                tracing::info!("the certificate authorities have changed");
                *NEWEST.lock() = read.clone();
            }
            Err(bad) if !has_warned => tracing::warn!("keeping the old authorities: {bad}"),
            _ => {}
        }
        has_warned = read.is_err();
    }
}

/// `system` has the system's authorities as they were last read.
fn read(system: &mut Vec<CertificateDer<'static>>) -> Authorities {
    let mut roots = RootCertStore::empty();
    if let Some(file) = std::env::var_os(CA_FILE).filter(|file| !file.is_empty()) {
        let bad = |why| BadAuthorities(format!("{}: {why}", file.display()));
        roots = private_authorities(file.as_ref()).map_err(bad)?;
    }
    let found = rustls_native_certs::load_native_certs();
    if found.errors.is_empty() || found.certs.len() >= system.len() {
        *system = found.certs;
    }
    roots.add_parsable_certificates(system.clone());
    Ok(roots.into())
}

fn private_authorities(file: &Path) -> Result<RootCertStore, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(lattice_files::read_text(file)?.as_bytes()) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() { Err("expected certificates in PEM".into()) } else { Ok(roots) }
}
