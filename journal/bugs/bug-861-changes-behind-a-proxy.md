# Bug 861: A change of validators stumbled behind a proxy, or after a move

**Fixed.** It was never released. Somebody who had read only the manual found all three.

1. Behind a proxy, `change join` gave each epoch's API the port 7480, which the last epoch's validator still had. That port now takes turns, as the card's do.
2. Run again with another `--api` or `--listen`, it kept the first run's address without a word. It now says to change the configuration too. It does the same for another certificate, which `an_epoch_closes_only_once_clients_can_reach_the_next` tests.
3. `ceremony plan --follows` took the card that a validator had made before it moved, so the new epoch listed the abandoned address. It now refuses that card.
   If its own genesis file already has the new address, it goes by the files that a third and one serve, which `a_plan_refuses_a_card_from_before_a_move_also_…` tests.
   A card from before a move in an earlier epoch still looks like a wish to move. That validator then [counts as absent](bug-1300-unreachable-successor.md).

**The tests** are `behind_a_proxy_three_epochs_in_a_row_have_ports_of_their_own`, and a step each in `a_fifth_validator_joins_…` and `validators_and_clients_follow_signed_moves`.
