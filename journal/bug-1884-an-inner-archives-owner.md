# Bug 1884: A backup does not mend an inner archive's owner

**Open.** The test of the fixes after ec8f8d49 found it.

The import opens the gateway's own archive first, which refuses the damaged `owner`. The gateway does not start, but the backup stays.
The backup's sound owner should replace it before that. No fix has been tried. The case `inner_archives_owner` is expected to fail.
