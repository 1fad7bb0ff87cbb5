# A token crosses a network in plain text only if the operator says so

**The problem.** Whoever reads a gateway's token can have blocks signed. [HTTPS](https.md) was there, but off: `--listen 0.0.0.0:7490` served plain HTTP, and our clients sent the token to any `http://` address. Only the manual warned.

| option | verdict |
|---|---|
| A warning in the log | No fix. Nobody reads it while things work |
| A certificate that the gateway makes itself | Every client, `curl` too, would have to be given it or to skip the check. Skipping it stops only those who just listen |
| Allow private addresses | An office or a cloud network is private, and shared |
| Sign each request with the token | It ends `curl --oauth2-bearer`, and every client that follows the manual |
| **Refuse at both ends, unless given `--plain-http`** | Chosen |

Both ends must refuse. By the time a server refuses a request, the token has crossed.

**Two more ways out,** found by reading the libraries. Both clients sent a request for 127.0.0.1 to the proxy in `http_proxy`, which may be on another machine. And Python's `urllib` took the token along on a redirect to any host. The case `token_in_plain_text` shows both closed.

**The cost.** No time and no bytes, and about 70 lines. A gateway in a container needs one more option.

**What is left.** A gateway on loopback cannot know that a proxy in front of it serves plain HTTP. `localhost` is believed to be loopback. The `lattice` commands send no token at all.
