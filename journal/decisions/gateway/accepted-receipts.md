# A receipt passes once

`lattice-payments verify` passed a receipt as often as it was shown, and the manual left it to each payee to remember. A shop that used the exit code could be paid once and deliver for ever.

| option | why not |
|---|---|
| Record the receipt's hash | One payment has many receipts, since its proof and its JSON can differ. |
| Record beside the ledger, or in the working directory | A payee has no ledger, and the receipt would pass again from any other folder. |
| Record only when asked to | The default would still be wrong. |
| **One empty file for each chain, currency, payer and nonce, under the home directory** | |

Creating that file is the test, so of eight processes at once only one passes (the case `receipt_passes_once`). It costs two syncs and an inode for each payment.

A crash after the record and before the output leaves a payment accepted that the shop has not seen. The next try names the file, and `--no-record` prints the payment.
The network is not in the name, since its genesis changes with each epoch. A payee who loses the folder, or has one on each machine, can still be shown a receipt twice.
