# Bug 4401: a second `join` kept the old ports without a word

**Fixed.** An outside tester of the operator's tools found it. The card had the corrected ports, and `config.toml` the old ones.

`join` now says which ports the file has, if they are not the card's. It still does not change them, since behind a proxy they must differ. No test reads that message.
