# Bug 4246: an admitted newcomer that left was told to destroy its key

**Fixed.** An outside tester of the operator's tools found it. `leave` filed nothing and succeeded, and the service ended. The next turn seated the dead key.

**The cause.** Both looked only at seats.

**The fix.** `Client::expects` also asks a third and one for the admissions, and for the turn that has begun. While either has the key, `leave` refuses and names what to do, and the service does not end.

**The cost.** A service that has left ends only once the network answers.

The case is `no_command_costs_a_seat`.
