# Bug 247: behind nginx, Caddy or Traefik no bundle over 16 KiB was saved

**Fixed.** Everybody stayed ready, the doctor passed, and the gateway logged "the backer fell silent".

**The cause.** The producer held the bundle back until the answer began, and the proxy held the answer back until the request ended.

**The fix.** [A hand-in asks in one request, and sends in the next](../decisions/network/proxies.md).

**The tests.** `cli/tests/clients/proxies.rs` runs those three and HAProxy.
