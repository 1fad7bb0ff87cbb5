# Bug 4602: three more tests of the landing check could fail by chance

**Fixed.** The tests were wrong. A loop on crowded cores showed the first, and a reading of the tests the others.

| test | cause | fix |
|---|---|---|
| `outside --short`, promise 14 | The forger gave up on a current read after 2 s, and the judge took that for a synced server's silence. Such a read waits for a relay block. With faulty leaders and crowded cores, a tenth took over 1.2 s, and the longest 5.3 s. If the forgers are caught on another chain first, the forger makes hundreds of them | It waits 15 s, as the other readers do, and is still judged |
| The bridge's `network.test.mjs` | It bound ten ports at 0 and released each. Two were the same in 26 of 5,000 tries | It takes ports that the system does not hand out, and holds their UDP twins |
| "the node listens on one port" | It listed the node's files and then read each, so one that closed in between was an error | A file that has gone is no socket |

Node's `fetch` and Chromium refuse some ports, such as 6,000 and 10,080. The bridge's range has none of them. The devnets' range has only 10,080, which marks a block of ports and is never given to a server.
