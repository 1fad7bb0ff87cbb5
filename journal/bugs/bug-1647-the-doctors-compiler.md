# Bug 1647: the doctor judged the compiler by its own process

**Fixed.** A reader of the doctor suspected it.

A service that may make no memory executable only interprets rules, and the doctor said "confined and compiled". It now has the validator make the trial, at `/v1/doctor/compiler`.
Anybody may ask, so that compiles one toy every 5 s at most. The case `doctors_eyes` failed before.
