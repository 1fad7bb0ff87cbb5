# Why the outside check keeps its own network and judge

The plan was to delete the network, the driver and the judge of `testing/outside`, about 1,060 lines, and to play its plans on `testing/promises`. We keep them.
A search for repeated code found one run of six or more lines that the two shared, which sent a request and is now one function, and four pairs of files with runs of three to five. They already share the test chain, its twin, the cuttable wires and the meaning of "stored".
The rest is alike in purpose and not in logic. The two records have different events, and each judge reads its own. The outside judge was written from the documents alone, by people who had not read the code, so a misreading of a promise in one judge is unlikely to be in the other.
A merge would mean writing its rules and its tamperings anew against another record, and so losing that independence. It would also rebuild a step of the landing check just before a release.
The cost is that a change to the founding commands or to a server's options must be made in both `outside/network.py` and `promises/net.py`.
