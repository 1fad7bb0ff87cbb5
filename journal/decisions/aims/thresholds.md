---
round: 2
topic: "Closing the holes"
summary: "Each founder proves that it knows its secret, because the library tolerates one liar fewer than we promise."
---

# A third, or less than a third

## The problem

We promise safety when ⌊n/3⌋ validators lie: 200 of 600. commonware's fault model, `N3f1`, tolerates
⌊(n − 1)/3⌋: 199. The two differ exactly when three divides n. Our quorum equals the library's, so we
had assumed that everything carried over. A review showed that the key generation did not.

A dealer's polynomial has a quorum of coefficients, 401. The library argues that 401 shares are checked
honestly, so the dealer must know every coefficient. With 200 liars only 400 are. The last dealer
then has one free coefficient, and uses it to subtract everybody else's constant term. At 30 founders
the review held the beacon's secret, chose its tickets, and made final a block that nobody honest checked.

## The fix

| option | what decided it |
|---|---|
| A polynomial of one degree less | A third of liars and the revealed shares would come within one share of a beacon, and the library has no such setting |
| Promise 199 of 600 | It changes the promise to fit the bug |
| Commit to the dealings in an extra round | Every founder must be awake for one more round |
| **Each dealer signs its commitment with its constant term** | Chosen: 48 bytes and one pairing check for each dealing |

The constant term is the polynomial's value at zero, so it is the 401st point. The signature covers the
plan and the dealer's index. Without the index a dealer could negate an honest commitment and its proof.

The proof is checked by whoever acks a dealing, and is not in the logs. That is enough, because a sound
log has a quorum of acks on its commitment, and so at least one honest ack. Reveals give the dealer no
freedom: the library checks each against the commitment, so a revealed share pins the polynomial just
as an acked one does. `a_third_of_the_founders_cannot_choose_the_beacons_key` plays the attack at 6, 9
and 12 founders, with every permitted number of reveals. It fails when the proof is not checked.

## Every other borrowed threshold

`crates/protocol/tests/thresholds.rs` checks the arithmetic for every size from 4 to 1,024.

| use | what it needs | at 600, with 200 liars | result |
|---|---|---|---|
| Simplex certificates, and our seals | Two quorums share an honest validator | They share 202 | Holds |
| Simplex's "f + 1 honest validators" | The honest signers of one certificate block a conflicting one | 201 honest signers leave 399, short of 401 | Holds. Outside its tests, Simplex never calls `max_faults`; it counts only quorums |
| Simplex's progress | A quorum votes | 400 honest | **Stalls** if all 200 are silent. Progress is promised only below a third |
| Dealers in a choice | One is honest | 201 of 401 | Holds |
| A dealer knows its polynomial | 401 pinned points | 400 shares | **Was broken**; the proof of possession gives the 401st |
| Secrecy after reveals | The liars know fewer than 401 shares of an honest polynomial | 200 + 199 | Holds |
| Recovering a beacon | 401 shares, and a unique result | The result is checked against the key | Holds. It stalls when the log does |
| The test networks' dealer | The same degree as the ceremony | 401 shares | Holds |
| Erasure code | The honest signers of a saved certificate hold enough chunks | 400 − 200 = 200 | Holds. The coder has no fault model; we pass it both counts |

Whoever adds resharing must repeat this audit. There the constant term is the dealer's old share, and
the library's count of revealed shares again assumes 199.
