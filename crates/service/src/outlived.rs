//! A validator that was down while its epoch retired, and the next one too, has nobody left to let it go.

use crate::{Service, validators::Validator};
use lattice_protocol::ValidatorSet;
use serde::de::IgnoredAny;
use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

const PAUSE: Duration = Duration::from_secs(10);

pub async fn sweep(service: Arc<Service>) -> Infallible {
    loop {
        tokio::time::sleep(PAUSE).await;
        let all = service.validators.all();
        let Some(oldest) = all.first() else { continue };
        for later in all.iter().filter(|it| may_testify(&it.seat.epoch, &oldest.seat.epoch)) {
            if needs_no_earlier(later).await && oldest.get_bytes("/readyz").await.is_err() {
                tracing::info!("epoch {} has long retired", oldest.seat.epoch.epoch());
                service.discard(oldest).await;
                break;
            }
        }
    }
}

/// Whether `later`, once it has waited for its predecessor's retention, has waited for that of `old` too.
fn may_testify(later: &ValidatorSet, old: &ValidatorSet) -> bool {
    let waits_ms = later.opening().and_then(|it| Some(it.awaited.as_ref()?.retention_ms));
    later.epoch() > old.epoch() + 1 && waits_ms >= Some(old.params().retention_ms)
}

/// Whether all that its predecessor kept has expired or is copied. `/v1/change/earlier` would not do:
/// a revival says at once that it asks no predecessor (bug 2847).
async fn needs_no_earlier(validator: &Validator) -> bool {
    validator.is_linked.load(Relaxed)
        && matches!(validator.get::<Option<IgnoredAny>>("/v1/change/waiver").await, Ok(Some(_)))
}
