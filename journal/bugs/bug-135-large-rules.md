# Bug 135: a gateway on a modest link never got rules with a large module

**Fixed.**

**How it showed.** A tester of the clients registered a chain with a module of 4 MB, and let its gateway receive 25 Mbit/s. Each post without a head got 503, and a block with a wrong head stayed `received` for ever.

**The cause.** Rules were fetched like a small answer: 5 s for all of it, and more validators after each 250 ms. The copies shared the link, and all ran out of time. Nothing was kept, so each post fetched the module again.

**The fix.** Rules are fetched like a bundle. An answer must begin within 5 s and may take 90 s, and more validators are asked only after each 3.6 s.
A client keeps the last eight by their hash, and callers who need the same rules wait for one fetch.

**The tests.** In `client/tests/thirds/rules.rs`, `large_rules_are_fetched_once_for_all_who_need_them` failed before. The other keeps silent validators from getting the 90 s.

**The cost.** The size is not known beforehand, so a silent validator delays the first fetch of even a small module by 3.6 s, and not by 250 ms. If all 24 that are asked are silent, the error comes after 64 s. Liars who begin an answer and stall can hold a fetch that no honest validator answers for 90 s. A client holds up to 32 MiB more.
Copies still share the link. By computation, the largest module needs about 6 Mbit/s among many validators, and the largest bundle about 4.
