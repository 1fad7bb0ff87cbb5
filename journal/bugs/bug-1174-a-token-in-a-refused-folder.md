# Bug 1174: a refused start wrote its token

**Fixed.** The test of the operator's tools at d3265877 found it.

**How it showed.** A gateway that refused a folder of the first release had already written `token` into it.

**The cause.** The token was made before the folder's version was read.

**The fix.** The version is read first.

**The test.** `a_refused_folder_gets_no_token`, which was not run without the fix.

**The cost.** None.
