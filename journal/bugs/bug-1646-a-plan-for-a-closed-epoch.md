# Bug 1646: `ceremony plan --follows` took a closed epoch

**Fixed.** A reader of the command suspected it.

Operators learned that the plan was stale only after its ceremony. The command now refuses if a third and one say that the epoch has closed. [Bug 1645](bug-1645-a-lapse-undoes-edits.md) has the test.
