# Bug 1883: A backup without its inner archive's files is never done

**Fixed.** The test of the fixes after ec8f8d49 found it. The fix of bug 1846 had brought it.

The archive's import fails on a source with neither `blocks` nor `final`, so each start merged the backup again. The gateway ran, and nothing was lost.

**The fix.** In a backup, such a folder counts as no archive. An archive's own `import` still fails on it, since there it may be a disk that is late (bug 1891).

**The test** is the case `emptied_inner_archive`, which failed before. It costs nothing.
