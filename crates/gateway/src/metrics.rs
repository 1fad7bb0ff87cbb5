//! What the gateway tells Prometheus. `deploy/alerts.yml` goes by these names.

use super::Gateway;
use lattice_http::server::metrics::metric;

impl Gateway {
    pub(super) fn own_metrics(&self) -> String {
        let state = self.state.borrow();
        let (counts, is_ready) = (&state.counts, self.can_post(&state).is_ok());
        let ((queued, waiting_s), newest) = (state.waiting(), state.core.final_number());
        let [behind, lost] = self.archive.as_ref().map_or([0; 2], |it| it.lacks(newest));
        [
            metric("gateway_ready", "Whether it can take a post", u8::from(is_ready)),
            metric("gateway_queued_blocks", "Accepted blocks that have not ended", queued),
            metric("gateway_waiting_seconds", "The age of the oldest of them", waiting_s),
            metric("gateway_final_number", "The newest final block", newest),
            metric("gateway_accepted_total", "Blocks accepted", counts.accepted),
            metric("gateway_final_total", "Blocks that became final", counts.finalized),
            metric("gateway_failed_total", "Blocks that have failed or were dropped", counts.dead),
            metric("gateway_turned_away_total", "Posts that found no room", counts.turned_away),
            metric("gateway_archive_behind_blocks", "Final blocks not yet archived", behind),
            metric("gateway_archive_lost_blocks", "Those that expired before they were", lost),
            self.office.metrics(),
            self.room.text(),
            self.archive_room(),
        ]
        .concat()
    }

    fn archive_room(&self) -> String {
        let [bytes, inodes] = self.archive_room.as_ref().map(|it| it.newest()).unwrap_or_default();
        let bytes = bytes.map(|[free, all]| {
            metric("gateway_archive_free_bytes", "Room left on the archive's disk", free)
                + &metric("gateway_archive_size_bytes", "The size of that disk", all)
        });
        let inodes = inodes.map(|[free, all]| {
            metric("gateway_archive_free_inodes", "Files that fit there. A block takes two", free)
                + &metric("gateway_archive_inodes", "All the files that it can hold", all)
        });
        bytes.unwrap_or_default() + &inodes.unwrap_or_default()
    }
}
