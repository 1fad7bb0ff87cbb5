# Bug 1001: A backup that was copied over a gateway's folder hid its queue

**Fixed.**

**How it showed.** The test of the operator's tools at 17f47d9e found it. After a change of validators a gateway got a new disk, took 24 blocks, and had its backup copied over its folder. 17 never became final. With a backup from before the change it did not start, and advised deleting sound blocks.

**The cause.** An epoch's queue may be in the folder's root or in `epoch-N`, and a start read only one. A block that was signed for another epoch than `owner` names was called damaged.

**The fix.** `gateway/src/leftovers.rs` lists every queue under the folder, and finds each block's epoch by its signature. Each start and each crossing takes these blocks up, and signs those of earlier epochs again. A file is removed only after that is synced, and a crossing no longer removes a whole folder. Only a failed checksum counts as damage. Always using `epoch-N` was not chosen, since existing folders have both forms.

**The test.** `no_backup_that_is_copied_over_a_gateways_folder_hides_a_queued_block`, in `cli/tests/carry_over/changes/backups.rs`, plays both backups, and also a backup that holds the only copies.
Its first form never finished. After the second lost disk it named a parent by the id from before the change, which no validator had ever seen. The gateway rightly said 410 `no-record`, and the test repeated the post for three minutes. It now goes on with the id in the answer, and fails at once on a refusal.

**What it cost.** A start reads its queue twice. If it finds blocks of an earlier epoch, it answers nobody until the validators have told it which of them are final.

**Its limits.** A damaged file outside the queue in use, or one of no known epoch, is logged and left where it is.
