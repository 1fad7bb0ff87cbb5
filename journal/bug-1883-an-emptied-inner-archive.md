# Bug 1883: A backup without its inner archive's files is never done

**Open.** The test of the fixes after ec8f8d49 found it. The fix of bug 1846 had brought it.

The archive's import fails on a source with neither `blocks` nor `final`, so each start merges the backup again. The gateway runs, and nothing is lost.
An empty folder should count as no archive. No fix has been tried. The case `emptied_inner_archive` is expected to fail.
