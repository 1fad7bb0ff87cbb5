# Changed tests: settled states

| test | why | what replaces it | why that is as strict |
|---|---|---|---|
| The simulator's checker, `EarlyShare` | R5 now lets a share leave on a quorum of intents | It counts intents and votes to finalize, where it counted only those votes | It is the new rule's own bound. `settling.rs` adds that no height has two settled states |
| `fenced::they_sign_nothing_until_every_one_of_the_others_has_answered` | Answers must now show a skipped view ([2561](../bugs/bug-2561-a-wiped-intent.md)). Its two liars and the validator that hears nothing could show none | Those three answers claim one. Seed, times and assertions are unchanged | The claim can only make the fenced sign sooner, so the half that forbids signing is as strict. The half that demands it no longer holds for a validator that never catches up |
| `only_a_coming_leader_of_a_hurried_view_rehearses` | [Every coming leader](../decisions/consensus/verifying-ahead.md) now rehearses | `only_the_next_two_leaders_rehearse` | It keeps the hurried half, and adds that a leader three views ahead does not rehearse |
