# Bug 1166: An idle partner that had never paid stayed `uncertain`

**Fixed.** The test of the clients at d3265877 found it. The fix of [bug 1018](bug-1018-unread-mail.md) had caused it.

**How it showed.** `receive` failed each time. The import that it printed got no bytes from `/outbox`, and then 400.

**The cause.** Only a letter ended the doubt, and a letter needs a row in the sender's mailbox.

**The fix** has two parts. The receiver takes the count from [the mailbox that validators keep](bug-1220-idle-mailbox.md), so there is seldom a doubt. They lack that of a chain which was idle before their upgrade. So `/outbox` also gives the tip's proof with the whole mailbox if that has no row, and `/inbox` verifies it. Two neighbouring rows would be shorter, but need more code for a rare request.

**The test** is the case `silent_partner`, which plays both parts and fails without the fix. The case `renewed_silence` crosses a change of validators. It failed on the first try, which renewed the proof only once it had stopped counting at the sender. The case `unread_mail` now demands the exact count where it demanded `uncertain`.

**What it cost.** `/outbox` gives up to about 2 MB where it gave no bytes. A gateway of version 2 answers both with 400.
