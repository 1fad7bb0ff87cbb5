# Bug 1628: A gateway accepted a token file that any user could read

**Fixed.** A review of the gateway's fixes found it by reading. Whoever reads the token can have blocks signed.

**The fix.** The start fails, and names the command that cures it. Unlike a key's file, the group may read it, since the chain's program often runs as another user.

**The test** is `a_token_file_that_anybody_can_read_is_refused`.

**The cost.** A file that `echo` has made needs a `chmod`.
