# Bug 1032: A running gateway never learned of a new authority

**Fixed.** The test of other systems' reports at 17f47d9e found it. Certificates were renewed under an authority that had been added to `LATTICE_CA_FILE`, and the chain stopped when the validators restarted.

**The cause.** A process read the authorities once.

**The fix.** A thread reads the file and the system's store every 5 s. After a change, each client takes a new pool of connections, so a removed authority stops counting too. A file that cannot be read changes nothing, and is logged.

**The test** is `a_running_gateway_follows_its_file_of_authorities`.

**The cost.** Those reads, in networks with HTTPS, and new handshakes after a change.
