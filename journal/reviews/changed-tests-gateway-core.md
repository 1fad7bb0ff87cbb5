# Tests changed for the gateway's core

| test | why | what replaces it, and why that is as strict |
|---|---|---|
| Every simulated run with an honest producer | It had a delivery loop of its own | The core delivers. Blocks are owed from the same moment, and no limit changed. |
| Every random plan | It had no gateways | It has one more chain, so each seed is another run. |
| The gate's figures | Its four seeds draw anew | [Sixteen seeds](../decisions/gateway/pure-core.md#honest-producers-run-the-core-too) show the same waits as before. |
| `nothing_new_is_signed_before_a_quorum_has_listed` | [A force now waits 10 s for the lists](../bugs/bug-2440-a-force-gave-up-all-lists.md) | It lets 10.1 s pass before its last post. It is less strict about that time, and the same otherwise. |
