# Bug 2322: `lattice submit` could not be repeated safely

**Fixed.** It was found by reading. The command always built on the newest included block. So after a crash, or an end that claims nothing, a second run could make the body final twice. It also exited with 1 if the body was final under another id.

**The fix** is `--parent`, which every failure now names. A twin's proof gives exit code 0.

**The test** is the case `submit_on_a_parent`.
