# A hand-in asks in one request and sends in the next, so that proxies can carry it

## The problem

A refusal must not cost an upload, so a producer sent 16 KiB, and the rest once the answer had begun. [Warm requests](warm-uploads.md) go on beside
their answers too. Both need HTTP/1.1 to run both ways at once, and [behind most proxies nothing large was saved](../../bugs/bug-247-nothing-saved-behind-a-proxy.md).
nginx reads a whole request first. With that switched off, uploads still stuck at an MTU of 1,500. Caddy and Traefik stuck too, and HAProxy worked.

## What was decided

- A bundle over 16 KiB takes two requests on one connection. `step=ask` makes the checks that came before the bundle. `step=send` makes them again,
  and is answered once the bundle has arrived. The ask takes the round trip that the agreement took.
- The backer keeps nothing between the two. An ask holds the places that a hand-in holds, and only until its body has come, so strangers gain nothing.
- The ask carries 12 KiB, which are dropped. Those first bytes also double TCP's window, and an empty ask would put all of slow start a round trip later.
  More would not fit into the first window.
- No heartbeats come during the upload. So the producer asks `/healthz` every 250 ms meanwhile, and replaces a frozen backer as soon as before.
- Streamed answers have `X-Accel-Buffering: no`, so that nginx passes heartbeats and events on.
- Before a producer pads a connection, it looks for a word in the `Connection` header of `/healthz`, which proxies must drop. Without it, that backer stays cold.

## What it costs

The whole of `submit --backers`, on new connections over Linux's CUBIC, 100 ms and 500 Mbit/s. Each figure is the median of seven, in seconds.

| bundle | 8 kB | 20 kB | 35 kB | 60 kB | 1 MB | 5 MiB |
|---|---|---|---|---|---|---|
| d7b9d78 | 0.64 | 0.73 | 0.73 | 0.83 | 1.24 | 1.52 |
| two steps | 0.64 | 0.73 | **0.83** | 0.83 | 1.25 | 1.53 |

The first 12 KiB are sent twice. So a cold bundle that just fitted one of slow start's rounds takes one more: by calculation from 29 to 43 kB, and in
a band as wide at each later round. Warm hand-ins are unchanged. A backer checks an accepted cold block's two signatures twice.

On emulated links of 20 Mbit/s, three runs had longest waits of 7.3, 8.3 and 10.0 s, against 7.4, 8.5 and 9.2 s on d7b9d78. The machine was busy.
[The commands](../../../experiments/warm-uploads) repeat both.

A distant producer's large bundles lose what warming gains, at each backer behind nginx, Caddy or Traefik.

## The other options

None of these was built.

| option | why not |
|---|---|
| Send every bundle unasked | Under overload each refusal would cost an upload. |
| `Expect: 100-continue` | nginx answers it by itself, and our HTTP client does not wait for it. |
| Keep the old way, and change over when a backer is silent | Each new group would cost a timeout, and thin links would look like proxies. |
| Keep the ask's bytes and places under a token | It would close the bands above, but needs a table that expires, and a way back when an entry has gone. |
| One request for the heartbeats, and another for the bundle | It would carry warm uploads through proxies too. It doubles the connections, and needs that table. |

## Wrong guesses, and what is not known

I took it to be safe to answer as soon as the last byte had come. But on a busy machine Traefik then cut off one answer in the tests. Go's proxies
[close a request's body when its answer begins](https://github.com/golang/go/issues/40747), and may not have seen its end by then. So a backer waits 50 ms with the answer to a request that has
`X-Forwarded-For`, and works meanwhile. A stand-in server behind Traefik lost 1 of 12,000 answers without that pause and none with it, which is too few to prove the cure.
A hand-in that is cut off is repeated, like any that fails.

I expected every proxy to drop the word in `Connection`. HAProxy 2.6 passes it on. It also carries warm requests, so no harm is done.
A proxy that passed it on and buffered too would look like a silent backer for each warm hand-in. None of the four does.
