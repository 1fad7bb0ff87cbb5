# Bug 1240: By default a gateway signs for anybody behind a proxy, and any web page reads it

**Fixed.** The new user's test found the first, and the manual admitted both. A gateway took whoever reached it on loopback for its owner. A proxy on its machine is such a caller, and so is a browser.

| option | |
|---|---|
| Refuse requests with forwarding headers | Not built. nginx and HAProxy send none by default. |
| **A token by default, made at the first start** | Chosen. It does not guess who is calling. |

`--no-token` does without, and such a gateway now refuses every request with an `Origin`. It does not check `Host`, so by reading, a page whose name is rebound to loopback can still read it. The default is not open to that.

**The cost.** Programs that sent no token must send one, or their gateway needs the flag. A new disk has a new token, unless one is given.

**The tests** are in `crates/cli/tests/edge/tokens.rs`.
