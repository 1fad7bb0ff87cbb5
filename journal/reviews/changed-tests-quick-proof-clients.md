# Tests that changed with the quick proof for clients

| test | why | now | why it is as strict |
|---|---|---|---|
| `a_drill_through_gateways_passes_over_long_links` | It took a fetch of 0.4 s as the sign that the links are imposed. A gateway now gives its own recent bundles from its disk, in 4 ms | Saving must take 0.8 s | That needs the gateway's link and the validators' both, where the fetch showed one |
| The schema check of `a_healthy_network` | A validator gives a quick proof only as a backer, and if somebody has waited | That one route may give 404, which is checked against the schema too | All other routes are as before |
| `fuzz::answers`, `clients::liars` | `deliver` gives either kind of proof | The first fails on any quick proof, and the second compares the proven header's id | The same facts are compared |
