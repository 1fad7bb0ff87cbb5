# Bug 4052: a restarted validator takes itself for a second process

**Open, and not tried.** An outside tester of the core found it. It takes a tunnel that still delivers the dead process's bytes for over 8 s, while new connections are quick. The validator exits with "runs in two places", and the systemd unit starts it again.

**The cause.** `net/src/mesh/rivals.rs` takes any bytes on the old connection for the answer to its knock. The knock should carry a nonce that the answer must echo, which changes the peer protocol.

The case `restart_behind_a_slow_tunnel` is expected to fail.
